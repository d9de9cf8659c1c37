package udp

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestPackRunnersUsesFewestThreads(t *testing.T) {
	var runners []*Runner
	for _, load := range []float64{0.1, 0.9, 0.3, 0.4, 0, 0.2} {
		runners = append(runners, &Runner{load: load})
	}
	expected := [][]*Runner{{runners[0], runners[2], runners[4], runners[5]}, {runners[1]}, {runners[3]}}
	if actual := packRunners(runners); !slices.EqualFunc(expected, actual, slices.Equal) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestRunGroupAddsThreadUnderLoad(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var activeCount atomic.Int32
	var didOverlap atomic.Bool
	runners := []*Runner{newTestRunner(t), newTestRunner(t)}
	for _, runner := range runners {
		runner.tick = time.Millisecond
		runner.Loop.RunEvery(time.Millisecond, func() {
			if activeCount.Add(1) > 1 {
				didOverlap.Store(true)
				cancel()
			}
			time.Sleep(5 * time.Millisecond)
			activeCount.Add(-1)
		})
	}

	if RunGroup(ctx, runners); !didOverlap.Load() {
		t.Error("two saturated Runners never ran in parallel")
	}
}
