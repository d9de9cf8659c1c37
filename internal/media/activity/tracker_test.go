package activity

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Speech from 100 to 300 ms is delayed by an outage, so the time until 700 ms has been reported as a pause.
func TestLateSpeechRevokesItsPartOfAReportedPause(t *testing.T) {
	getTime := func(millis int) eventloop.Time {
		return eventloop.Time(time.Hour + time.Duration(millis)*time.Millisecond)
	}
	for name, missingMillis := range map[string]int{"all repaired": 0, "first missing": 100, "later one missing": 200} {
		var tracker Tracker
		tracker.AddFrame(Frame{Start: getTime(80), End: getTime(100)})
		tracker.ExtendPeriod(getTime(900), getTime(700))
		for millis := 100; millis < 300; millis += 20 {
			if millis != missingMillis {
				tracker.AddFrame(Frame{Start: getTime(millis), End: getTime(millis + 20), FollowsLoss: millis-20 == missingMillis})
			}
		}
		tracker.AddFrame(Frame{Start: getTime(900), End: getTime(920)})
		periods := tracker.ListPeriods(getTime(950))
		for millis := 90; millis < 920; millis += 20 {
			isRevoked := slices.ContainsFunc(periods, func(period Period) bool {
				return period.IsLost && period.Start < getTime(millis) && getTime(millis) < period.End
			})
			if expected := millis > 100 && millis < 300; isRevoked != expected {
				t.Errorf("%s: at %d ms, expected a revocation %t, actual %t", name, millis, expected, isRevoked)
			}
		}
	}
}
