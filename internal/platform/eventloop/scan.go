package eventloop

// ScanStepSize items take about a millisecond, at a few cache misses each. A smaller
// step delays the end of a scan by more passes of a busy loop.
const ScanStepSize = 2048

// Scanner runs a periodic scan in steps. Unlike VisitInSteps, it has at most one in progress, so
// a busy loop delays the end of a scan by at most its period. The zero value is idle.
type Scanner[T any] struct {
	timer     *Timer
	remaining []T
	visit     func(T)
	// done is nil while the Scanner is idle.
	done func()
}

// StartScan finishes the previous scan, and then calls visit for each of items, and done. Up to ScanStepSize items are
// visited before it returns, so visit must allow for a later item's removal. Neither callback may call the Scanner.
func (s *Scanner[T]) StartScan(loop *Loop, items []T, visit func(T), done func()) {
	s.FinishScan()
	if s.timer == nil {
		s.timer = loop.NewTimer(func() { s.visitItems(ScanStepSize) })
	}
	s.remaining, s.visit, s.done = items, visit, done
	s.visitItems(ScanStepSize)
}

// FinishScan runs the rest of the scan in progress, if there is one.
func (s *Scanner[T]) FinishScan() {
	if s.done != nil {
		s.timer.Stop()
		s.visitItems(len(s.remaining))
	}
}

func (s *Scanner[T]) visitItems(maxCount int) {
	count := min(maxCount, len(s.remaining))
	for _, item := range s.remaining[:count] {
		s.visit(item)
	}
	if s.remaining = s.remaining[count:]; len(s.remaining) > 0 {
		s.timer.SetAfter(StepDelay)
		return
	}
	done := s.done
	*s = Scanner[T]{timer: s.timer}
	done()
}
