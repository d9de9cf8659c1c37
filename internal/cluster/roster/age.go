package roster

import (
	"maps"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// AgeTracker measures how long stored headers stay unchanged. A header's
// WriteTime cannot tell that, because it is on the clock of another host.
type AgeTracker struct {
	loop         *eventloop.Loop
	observations map[string]observation
}

// observation is the period in which a room's header had writeTime.
type observation struct {
	writeTime, firstTime, lastTime eventloop.Time
}

// NewAgeTracker returns an AgeTracker that forgets a room which it has not observed for Retention.
func NewAgeTracker(loop *eventloop.Loop) *AgeTracker {
	tracker := &AgeTracker{loop: loop, observations: map[string]observation{}}
	loop.RunEvery(Retention, func() {
		maps.DeleteFunc(tracker.observations, func(_ string, observed observation) bool {
			return loop.Now().Sub(observed.lastTime) > Retention
		})
	})
	return tracker
}

// ObserveHeader returns the time since the first call with an equal header.
func (t *AgeTracker) ObserveHeader(header Header) time.Duration {
	observed, isKnown := t.observations[header.Room]
	if !isKnown || observed.writeTime != header.WriteTime {
		observed = observation{writeTime: header.WriteTime, firstTime: t.loop.Now()}
	}
	observed.lastTime = t.loop.Now()
	t.observations[header.Room] = observed
	return observed.lastTime.Sub(observed.firstTime)
}
