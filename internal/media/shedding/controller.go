package shedding

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// loadInterval is the period of the controller. A longer one lets the socket overflow, which loses audio.
	loadInterval = 100 * time.Millisecond
	// utilizationSmoothing is the weight of each interval. A higher one takes a garbage collection for an overload.
	utilizationSmoothing = 0.15
	// The level rises above highUtilization and falls below lowUtilization. A
	// narrower band gives more quality, and switches layers more often.
	highUtilization = 0.92
	lowUtilization  = 0.84
	// The rates are in steps a second: at a utilization of 1 and of 0, and after backlogRampTime of backlog.
	riseRate        = 1
	fallRate        = 2.5
	backlogRiseRate = 6
	backlogRampTime = 500 * time.Millisecond
	// maxStandingDelay is a wait in the socket buffer that only a backlog imposes on every packet of an interval.
	maxStandingDelay = 10 * time.Millisecond
	// Sharp streams stop just above maxUnpausedLevel, and each needs a keyframe to resume. So the level passes it only
	// after pauseDelay, in which the senders stop their upper layers, and at pauseRateShare of the rate.
	maxUnpausedLevel = 5
	pauseDelay       = 3 * time.Second
	pauseRateShare   = 0.15
	maxLevel         = float64(len(steps) - 1)
	// A backlog drains if an interval takes it below drainingRatio of its length.
	drainingRatio = 0.8
	// One that does not drain threatens audio, so the level follows it at once: in proportion up to maxUnpausedLevel at
	// unpausedBacklog. Over pauseBacklog it adds a step for each pauseStepBacklog, and at least one for each interval.
	// Lower values take more video in a garbage collection, and higher ones let the socket overflow.
	minBacklog       = 30 * time.Millisecond
	unpausedBacklog  = 80 * time.Millisecond
	pauseBacklog     = 100 * time.Millisecond
	pauseStepBacklog = 50 * time.Millisecond
)

// Takeovers and bursts of joins add load faster than any measurement can follow, so their cost is predicted.
const (
	// nominalSessionCost is the utilization of one session, on a loop with too few of them to measure it.
	nominalSessionCost = 0.002
	minMeasuredCount   = 100
	// A loop with a fraction of a core measures it from minBusyCount sessions that cause minMeasuredUtilization.
	minBusyCount           = 10
	minMeasuredUtilization = 0.3
	// Each further utilization of 1 above takeoverUtilization adds takeoverGain steps. The
	// gap to highUtilization is for the keyframes. Lower values risk audio, and higher ones cost a few seconds of quality.
	takeoverUtilization = 0.6
	takeoverGain        = 10
	// A join costs joinCostFactor sessions at first: a handshake, every layer, probes and keyframes.
	joinCostFactor = 5
)

// Controller holds a loop just under saturation. Its level is fractional:
// at 2.5, about half of the receivers are at step 2 and the others at step 3.
// journal/overload.md has the measurements.
type Controller struct {
	readBusyTime func() time.Duration
	level        float64
	sampleTime   eventloop.Time
	busyTime     time.Duration
	utilization  float64
	// standingDelay is the least time that a packet of this interval waited for the loop, or -1 before the first.
	standingDelay, previousDelay time.Duration
	// delaySum and delayCount describe the waits of this interval's packets. meanDelays has the means of the
	// last three, oldest first. A garbage collection can span two.
	delaySum   time.Duration
	delayCount int
	meanDelays [3]time.Duration
	// measuredCount is SessionCount, smoothed as utilization is.
	SessionCount  int
	measuredCount float64
	// pendingUtilization is the predicted cost of the sessions that utilization does not include yet.
	pendingUtilization float64
	// backlogTime is how long the standing delay has exceeded maxStandingDelay.
	backlogTime time.Duration
	// belowPauseTime is when the level was last below maxUnpausedLevel.
	belowPauseTime eventloop.Time
}

// Enable starts the control. readBusyTime returns the time that the loop has spent not waiting.
func (c *Controller) Enable(readBusyTime func() time.Duration) { c.readBusyTime = readBusyTime }

// HasBacklog reports whether packets wait for the loop.
func (c *Controller) HasBacklog() bool { return c.backlogTime > 0 }

// GetBacklog returns the least mean wait of the packets in the last three intervals.
func (c *Controller) GetBacklog() time.Duration {
	return min(c.meanDelays[0], c.meanDelays[1], c.meanDelays[2])
}

// UpdateLevel returns the shedding level: 0 at full quality, and 8 with audio only.
func (c *Controller) UpdateLevel(now eventloop.Time) float64 {
	elapsed := now.Sub(c.sampleTime)
	if elapsed < loadInterval || c.readBusyTime == nil {
		return c.level
	}
	busyTime := c.readBusyTime()
	// It exceeds 1 only where work takes no time, as in the simulator, and then stands for a backlog.
	utilization := (busyTime - c.busyTime).Seconds() / elapsed.Seconds()
	// One long pause of the process is no evidence of a lasting shortage.
	step := min(elapsed, 2*loadInterval)
	smoothing := utilizationSmoothing * float64(step) / float64(loadInterval)
	c.utilization += smoothing * (utilization - c.utilization)
	if c.backlogTime += step; c.standingDelay <= maxStandingDelay {
		c.backlogTime = 0
	}
	// A thread that waits for a core empties its socket in each pass, so only the mean shows its delay.
	c.meanDelays = [...]time.Duration{c.meanDelays[1], c.meanDelays[2], c.delaySum / time.Duration(max(c.delayCount, 1))}
	c.delaySum, c.delayCount = 0, 0
	if c.level < maxUnpausedLevel {
		c.belowPauseTime = now
	}
	limit := maxLevel
	if now.Sub(c.belowPauseTime) < pauseDelay {
		limit = max(maxUnpausedLevel, c.level)
	}
	c.level = max(min(c.level+c.getRate()*step.Seconds(), limit), c.getMinLevel())
	c.previousDelay = c.standingDelay
	// The prediction fades as the smoothed utilization takes the new sessions in.
	c.pendingUtilization *= 1 - smoothing
	c.measuredCount += smoothing * (float64(c.SessionCount) - c.measuredCount)
	c.sampleTime, c.busyTime, c.standingDelay = now, busyTime, -1
	return c.level
}

func isDraining(delay, previousDelay time.Duration) bool {
	return float64(delay) <= drainingRatio*float64(previousDelay)
}

// getMinLevel returns the level that the backlog requires.
func (c *Controller) getMinLevel() float64 {
	backlog, latest := c.GetBacklog(), c.meanDelays[2]
	if backlog <= minBacklog || isDraining(latest, c.meanDelays[1]) {
		return 0
	}
	// The least of three waits tells a backlog from a garbage collection, but trails one that grows by two intervals.
	if min(c.meanDelays[1], latest) > pauseBacklog {
		return min(max(c.level+1, maxUnpausedLevel+float64(latest-pauseBacklog)/float64(pauseStepBacklog)), maxLevel)
	}
	return maxUnpausedLevel * min(1, float64(backlog)/float64(unpausedBacklog))
}

// getRate returns the change of the level, in steps a second.
func (c *Controller) getRate() float64 {
	var rate float64
	switch {
	case c.backlogTime > 0 && !isDraining(c.standingDelay, c.previousDelay):
		rate = backlogRiseRate * min(float64(c.backlogTime)/float64(backlogRampTime), 1)
	case c.backlogTime > 0:
	case c.utilization > highUtilization:
		rate = riseRate * (c.utilization - highUtilization) / (1 - highUtilization)
	case c.utilization+c.pendingUtilization < lowUtilization:
		return -fallRate * (lowUtilization - c.utilization - c.pendingUtilization) / lowUtilization
	}
	if c.level >= maxUnpausedLevel {
		return rate * pauseRateShare
	}
	return rate
}

func (c *Controller) getSessionCost() float64 {
	if c.measuredCount < minMeasuredCount && (c.measuredCount < minBusyCount || c.utilization < minMeasuredUtilization) {
		return nominalSessionCost
	}
	return c.utilization / c.measuredCount
}

// addInheritedSession raises the level in advance, for all receivers alike.
func (c *Controller) addInheritedSession() {
	cost := c.getSessionCost()
	c.SessionCount++
	if c.pendingUtilization += cost; c.utilization+c.pendingUtilization > takeoverUtilization {
		c.level = max(c.level, min(c.level+takeoverGain*cost, maxUnpausedLevel))
	}
}

// addNewSession reports whether the session can start at full quality without disturbing the running calls.
func (c *Controller) addNewSession() (isAffordable bool) {
	c.SessionCount++
	c.pendingUtilization += joinCostFactor * c.getSessionCost()
	return c.readBusyTime == nil || c.utilization+c.pendingUtilization < lowUtilization
}

// HandleInputDelay takes the time that a packet has waited for the loop.
func (c *Controller) HandleInputDelay(delay time.Duration) {
	c.delaySum, c.delayCount = c.delaySum+delay, c.delayCount+1
	if c.standingDelay < 0 || delay < c.standingDelay {
		c.standingDelay = delay
	}
}
