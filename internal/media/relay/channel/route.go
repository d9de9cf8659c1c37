package channel

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// routeDetector distinguishes a longer route from a full queue. A route's delay rises in one step and then stays, while
// a queue passes through lower delays as it fills or drains. The effect of one channel's cuts shows nothing, since other
// rooms may keep the queue full.
type routeDetector struct {
	// minDelay is the lowest of the present run of delays that exceed the base by minShallowDelay.
	minDelay time.Duration
	// windowDelays are the lowest of the run's window that began at windowTime, and of the previous one. windowTime is 0 without a run.
	windowDelays [2]time.Duration
	windowTime   eventloop.Time
}

// addDelay returns the delay of a longer route once two windows have had it as their lowest. By the second, every room
// on a congested path withholds its lowest layers, which drains a queue.
func (d *routeDetector) addDelay(now eventloop.Time, delay, baseDelay time.Duration) (routeDelay time.Duration, isLonger bool) {
	if delay-baseDelay <= minShallowDelay {
		d.windowTime = 0
		return 0, false
	}
	if d.windowTime == 0 {
		*d = routeDetector{minDelay: delay, windowDelays: [2]time.Duration{delay, math.MaxInt64}, windowTime: now}
	}
	d.minDelay, d.windowDelays[0] = min(d.minDelay, delay), min(d.windowDelays[0], delay)
	if now.Sub(d.windowTime) < minSevereDuration {
		return 0, false
	}
	isLonger = max(d.windowDelays[0], d.windowDelays[1]) < d.minDelay+minQueueGrowth
	d.windowDelays, d.windowTime = [2]time.Duration{math.MaxInt64, d.windowDelays[0]}, now
	return d.minDelay, isLonger
}
