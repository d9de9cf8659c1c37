package channel

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	routeWindow = time.Second
	// A raised delay is a route's once it has been steady for minRouteDuration. One that has fallen under a certain Limit
	// must stay within maxDrainedDeviation for minDrainedRouteDuration, since other rooms can keep a queue nearly full.
	minRouteDuration, minDrainedRouteDuration = 2 * time.Second, 10 * time.Second
	maxDrainedDeviation                       = 2 * time.Millisecond
)

// routeDetector distinguishes a longer route from a full queue. A queue drains when the rooms on its path withhold their
// lowest layers, which each does under a certain Limit. A route's delay does not change.
type routeDetector struct {
	// windowDelays are the lowest of the window that began at windowTime, and of the previous one. windowTime is 0 while
	// the delay is within minShallowDelay of the base.
	windowDelays [2]time.Duration
	windowTime   eventloop.Time
	// The lowest delay of each window since steadyTime has been near steadyDelay.
	steadyDelay time.Duration
	steadyTime  eventloop.Time
	// hasDrained means that the delay has fallen since the Limit became certain.
	wasCertain, hasDrained bool
}

// addDelay returns the delay of a longer route. While isSevere, it returns none until the Limit is certain.
func (d *routeDetector) addDelay(now eventloop.Time, delay, baseDelay time.Duration, isSevere, isCertain bool) (routeDelay time.Duration, isLonger bool) {
	if delay-baseDelay <= minShallowDelay {
		*d = routeDetector{wasCertain: isCertain, hasDrained: isCertain}
		return 0, false
	}
	if d.windowTime == 0 {
		d.windowDelays, d.windowTime = [2]time.Duration{delay, delay}, now
		d.steadyDelay, d.steadyTime = delay, now
	}
	d.windowDelays[0] = min(d.windowDelays[0], delay)
	if isCertain != d.wasCertain || isSevere && !isCertain {
		d.steadyDelay, d.steadyTime = min(d.windowDelays[0], d.windowDelays[1]), now
	}
	if isCertain != d.wasCertain {
		d.windowDelays[0], d.windowTime, d.wasCertain, d.hasDrained = delay, now, isCertain, false
	}
	if now.Sub(d.windowTime) < routeWindow {
		return 0, false
	}
	growth, maxDeviation, minDuration := d.windowDelays[0]-d.steadyDelay, minQueueGrowth, minRouteDuration
	if d.hasDrained = d.hasDrained || isCertain && growth <= -minQueueGrowth; d.hasDrained {
		maxDeviation, minDuration = maxDrainedDeviation, minDrainedRouteDuration
	}
	if growth.Abs() >= maxDeviation {
		d.steadyDelay, d.steadyTime = d.windowDelays[0], d.windowTime
	}
	d.windowDelays, d.windowTime = [2]time.Duration{math.MaxInt64, d.windowDelays[0]}, now
	return d.steadyDelay, now.Sub(d.steadyTime) >= minDuration
}
