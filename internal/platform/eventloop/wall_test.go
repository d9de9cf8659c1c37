package eventloop

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestRunnerFollowsStepsOfTheWallClock(t *testing.T) {
	var step atomic.Int64
	runner := NewRunner()
	runner.readWallClock = func() Time { return ReadClock().Add(time.Duration(step.Load())) }
	go runner.Run(t.Context())
	for _, expected := range []time.Duration{0, 6 * time.Hour, -3 * time.Hour} {
		step.Store(int64(expected))
		offsets := make(chan time.Duration)
		runner.Post(func() { offsets <- runner.Loop.GetWallTime().Sub(WallTime(runner.Loop.Now())) })
		if actual := <-offsets; actual.Round(time.Hour) != expected {
			t.Errorf("GetWallTime is %s ahead of Now, expected %s", actual, expected)
		}
	}
}
