package eventloop

import "time"

const (
	// StepSize items take about a millisecond, at a few microseconds each. A larger step ends a long job a little
	// sooner, and delays the loop's other work for longer.
	StepSize = 256
	// StepDelay puts a timer into a later pass, behind the input that has arrived meanwhile.
	StepDelay = time.Microsecond
)

// VisitInSteps calls visit for each of items, and then done unless it is nil. It lets loop do other work after each
// StepSize items, so visit must check that its item still exists. Up to that many are visited before it returns.
func VisitInSteps[T any](loop *Loop, items []T, visit func(T), done func()) {
	count := min(len(items), StepSize)
	for _, item := range items[:count] {
		visit(item)
	}
	if count < len(items) {
		loop.RunAfter(StepDelay, func() { VisitInSteps(loop, items[count:], visit, done) })
	} else if done != nil {
		done()
	}
}
