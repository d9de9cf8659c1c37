package downlink

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// driftDivisor lets a node's clock run slower than the client's by 1 part in 2,000, which exceeds any quartz's error.
// A lower value follows a longer path sooner, and takes more of a standing queue for the path.
const driftDivisor = 2000

// nodeClock relates the send times of one node to the client's clock. It needs no synchronization of the two.
type nodeClock struct {
	// arrivalTime is when the latest packet, sent at sendMillis, would have arrived without a queue, or 0.
	arrivalTime eventloop.Time
	sendMillis  uint16
}

// removeQueueDelay returns when a packet would have arrived if it had been as fast as the fastest so far.
func (c *nodeClock) removeQueueDelay(arrivalTime eventloop.Time, sendMillis uint16) eventloop.Time {
	if c.arrivalTime != 0 {
		// The send time wraps, so the interval is the one nearest to that of the arrivals.
		elapsedMillis := arrivalTime.Sub(c.arrivalTime).Milliseconds()
		intervalMillis := elapsedMillis + int64(int16(sendMillis-c.sendMillis-uint16(elapsedMillis)))
		interval := time.Duration(intervalMillis) * time.Millisecond
		arrivalTime = min(arrivalTime, c.arrivalTime.Add(interval+interval/driftDivisor))
	}
	c.arrivalTime, c.sendMillis = arrivalTime, sendMillis
	return arrivalTime
}
