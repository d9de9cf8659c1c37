package udp

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestPackRunnersBalancesFewestThreads(t *testing.T) {
	for _, testCase := range []struct {
		loads    []float64
		expected [][]float64
	}{
		{[]float64{0, 0, 0}, [][]float64{{0, 0, 0}}},
		{[]float64{0.1, 0.3, 0.2}, [][]float64{{0.3, 0.2, 0.1}}},
		{[]float64{0.2, 0.2, 0.2, 0.2}, [][]float64{{0.2, 0.2}, {0.2, 0.2}}},
		{[]float64{0.1, 0.9, 0.2, 0.4, 0, 0.15}, [][]float64{{0.9}, {0.4, 0}, {0.2, 0.15, 0.1}}},
		{[]float64{1, 0, 1}, [][]float64{{1}, {1}, {0}}},
	} {
		var runners []*Runner
		for _, load := range testCase.loads {
			runners = append(runners, &Runner{load: load})
		}
		var actual [][]float64
		for _, assigned := range packRunners(runners) {
			var loads []float64
			for _, r := range assigned {
				loads = append(loads, r.load)
			}
			actual = append(actual, loads)
		}
		if !slices.EqualFunc(testCase.expected, actual, slices.Equal) {
			t.Errorf("loads %v: expected %v, actual %v", testCase.loads, testCase.expected, actual)
		}
	}
}

func TestThreadPollsIdleSocketsLessOften(t *testing.T) {
	runner := newTestRunner(t)
	defer runner.close()
	for range 2 {
		if _, err := runner.Listen(Config{Address: loopback}, nil); err != nil {
			t.Fatal(err)
		}
	}
	now := runner.sockets[1].activeTime.Add(2 * socketIdleTime)
	runner.sockets[1].activeTime = now
	polling := &thread{runners: []*Runner{runner}}
	for _, step := range []struct {
		elapsed  time.Duration
		expected []*Socket
	}{{0, runner.sockets}, {idlePollInterval / 2, runner.sockets[1:]}, {idlePollInterval, runner.sockets}} {
		if actual := polling.pollSockets(now.Add(step.elapsed)); !slices.Equal(step.expected, actual) {
			t.Errorf("after %v: expected sockets %v, actual %v", step.elapsed, step.expected, actual)
		}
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

	RunGroup(ctx, runners)
	if !didOverlap.Load() {
		t.Error("two saturated Runners never ran in parallel")
	}
}
