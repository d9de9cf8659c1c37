package channel

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The fastest round trip counts as slower by 1/sampleAgingDivisor of its age, which exceeds the drift of two clocks.
const sampleAgingDivisor = 1000

// clockEstimate relates the peer's clock to this node's, by the fastest recent round trip.
type clockEstimate struct {
	// offset is this node's time less the peer's.
	offset, rtt time.Duration
	// sampleTime is 0 before the first sample.
	sampleTime eventloop.Time
}

// addSample takes a round trip whose response left the peer at peerTime.
func (e *clockEstimate) addSample(arrivalTime, peerTime eventloop.Time, rtt time.Duration) {
	if e.sampleTime == 0 || rtt <= e.rtt+arrivalTime.Sub(e.sampleTime)/sampleAgingDivisor {
		*e = clockEstimate{offset: arrivalTime.Sub(peerTime) - rtt/2, rtt: rtt, sampleTime: arrivalTime}
	}
}
