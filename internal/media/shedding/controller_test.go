package shedding

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestLevelFollowsABacklogThatDoesNotDrain(t *testing.T) {
	for name, test := range map[string]struct {
		// delayMillis is the wait of a packet in each interval.
		delayMillis        []int
		minLevel, maxLevel float64
	}{
		"no backlog":         {[]int{5, 5, 5, 5, 5}, 0, 0},
		"garbage collection": {[]int{0, 80, 80, 0}, 0, 0.5},
		"short collection":   {[]int{0, 80, 0, 0}, 0, 0.2},
		"pause that drains":  {[]int{0, 400, 250, 100, 0}, 0, 0.2},
		"small backlog":      {[]int{0, 32, 32, 32}, 2, 2},
		"growing backlog":    {[]int{0, 80, 90, 100}, 5, 5},
		"steep backlog":      {[]int{0, 31, 123, 200}, 7, 7},
		"audio is in danger": {[]int{0, 80, 120, 160, 200, 220, 240}, 8, 8},
	} {
		var controller Controller
		controller.Enable(func() time.Duration { return 0 })
		now, peakLevel := eventloop.Time(time.Hour), 0.0
		for _, delay := range test.delayMillis {
			controller.HandleInputDelay(time.Duration(delay) * time.Millisecond)
			now = now.Add(loadInterval)
			peakLevel = max(peakLevel, controller.UpdateLevel(now))
		}
		if peakLevel < test.minLevel || peakLevel > test.maxLevel {
			t.Errorf("%s: expected a peak level of %g to %g, actual %g", name, test.minLevel, test.maxLevel, peakLevel)
		}
	}
}
