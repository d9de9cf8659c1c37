package detector_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

func TestOwnerGetsLongerForAClientThatWasSlowToReachAStandby(t *testing.T) {
	const step = 100 * time.Millisecond
	for standbyDelay, expected := range map[time.Duration]time.Duration{step: 1600 * time.Millisecond, 4 * time.Second: 12 * time.Second} {
		var attempt detector.ConnectionAttempt
		var elapsed time.Duration
		for attempt.Advance(eventloop.RunningTime(time.Hour+elapsed), detector.AttemptObservation{
			ListsStandbys: true, IsReachedByStandby: elapsed >= standbyDelay,
		}) == detector.AttemptPending {
			elapsed += step
		}
		if elapsed != expected {
			t.Errorf("standby reached after %s: the attempt failed after %s, expected %s", standbyDelay, elapsed, expected)
		}
	}
}
