package eventloop

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimersFireInDeadlineThenSettingOrder(t *testing.T) {
	type firing struct {
		deadline Time
		order    int
	}
	random := rand.New(rand.NewPCG(1, 2))
	loop := New(0)
	var actual []firing
	pending := make([]firing, 200)
	timers := make([]*Timer, len(pending))
	for index := range timers {
		timers[index] = loop.NewTimer(func() { actual = append(actual, firing{loop.Now(), pending[index].order}) })
	}
	for order := 1; order <= 2000; order++ {
		index := random.IntN(len(timers))
		if pending[index] = (firing{Time(random.IntN(50)), order}); random.IntN(4) == 0 {
			pending[index] = firing{}
			timers[index].Stop()
		} else {
			timers[index].SetAt(pending[index].deadline)
		}
	}
	expected := slices.DeleteFunc(slices.Clone(pending), func(f firing) bool { return f.order == 0 })
	slices.SortFunc(expected, func(a, b firing) int { return int(a.deadline-b.deadline)*10000 + a.order - b.order })
	loop.RunUntil(100)
	if !slices.Equal(actual, expected) {
		t.Errorf("firings: expected %v, actual %v", expected, actual)
	}
}

func TestRunDueMergesIntervalsOfStalledLoop(t *testing.T) {
	loop := New(0)
	var actual []Time
	loop.RunEvery(10, func() { actual = append(actual, loop.Now()) })
	loop.RunDue(95)
	loop.RunFor(20)
	if expected := []Time{95, 105, 115}; !slices.Equal(actual, expected) {
		t.Errorf("firing times: expected %v, actual %v", expected, actual)
	}
}

func TestSetNoLaterThanKeepsEarlierDeadline(t *testing.T) {
	loop := New(0)
	timer := loop.NewTimer(func() {})
	for _, step := range []struct{ deadline, expected Time }{{Never, Never}, {20, 20}, {30, 20}, {10, 10}} {
		if timer.SetNoLaterThan(step.deadline); loop.GetDeadline() != step.expected {
			t.Errorf("SetNoLaterThan(%d): expected deadline %d, actual %d", step.deadline, step.expected, loop.GetDeadline())
		}
	}
}

func TestRunnerRunsPostedFunctionsBeforeDueTimers(t *testing.T) {
	runner := NewRunner()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var actual []string
	runner.Loop.RunAfter(0, func() {
		actual = append(actual, "timer")
		runner.Loop.RunAfter(time.Millisecond, cancel)
	})
	runner.Post(func() { actual = append(actual, "posted") })
	runner.Run(ctx)
	if expected := []string{"posted", "timer"}; !slices.Equal(actual, expected) {
		t.Errorf("order: expected %v, actual %v", expected, actual)
	}
}
