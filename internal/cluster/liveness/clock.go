package liveness

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxClockDrift is how fast the clocks of two processes may diverge, as a fraction.
	maxClockDrift = 0.0005
	// offsetResolution is the least change of a ClockOffset. Each change is passed to media workers.
	offsetResolution = 2 * time.Millisecond
)

// ClockOffset estimates this process's time less that of a peer. A reply was
// written between its heartbeat's departure and its own arrival, which bounds the offset from both sides.
type ClockOffset struct {
	// Value is valid if IsKnown.
	Value   time.Duration
	IsKnown bool

	lowerBound, upperBound time.Duration
	updateTime             eventloop.Time
}

// addSample takes one heartbeat. replyTime is on the peer's clock.
func (c *ClockOffset) addSample(sendTime, replyTime, arrivalTime eventloop.Time) {
	lower, upper := sendTime.Sub(replyTime), arrivalTime.Sub(replyTime)
	drift := time.Duration(maxClockDrift * float64(arrivalTime.Sub(c.updateTime)))
	// Bounds that contradict the sample are from before a step, as when a virtual machine was suspended.
	if c.IsKnown && lower <= c.upperBound+drift && upper >= c.lowerBound-drift {
		lower, upper = max(lower, c.lowerBound-drift), min(upper, c.upperBound+drift)
	}
	c.lowerBound, c.upperBound, c.updateTime = lower, upper, arrivalTime
	if middle := lower + (upper-lower)/2; !c.IsKnown || (middle-c.Value).Abs() >= offsetResolution {
		c.Value, c.IsKnown = middle, true
	}
}
