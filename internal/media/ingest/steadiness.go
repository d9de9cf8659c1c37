package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// UnsteadyTime is how long a link counts as unsteady after a queue. Its tiles carry the fallback stream meanwhile.
	UnsteadyTime = 30 * time.Second
	// An uplink's first queue counts only for spikeUnsteadyTime if it drains within maxSpikeDuration. A short pause
	// of the sender causes such a spike, and its fallback stream would add half to the room's datagrams.
	maxSpikeDuration  = 150 * time.Millisecond
	spikeUnsteadyTime = time.Second
)

// steadiness remembers the queues and losses of an uplink.
type steadiness struct {
	// spikeTime is when the queue first exceeded activatingQueueDelay, or 0.
	spikeTime eventloop.Time
	// isConfirmed means that the uplink has had much loss, a lasting queue or a second one.
	isConfirmed bool
	// queueTime is when the uplink last had any queue or much loss.
	queueTime eventloop.Time
}

func (s *steadiness) addSample(now eventloop.Time, queueDelay time.Duration, hasLoss bool) {
	isDeep := queueDelay > activatingQueueDelay
	if isDeep {
		s.spikeTime = cmp.Or(s.spikeTime, now)
	}
	s.isConfirmed = s.isConfirmed || hasLoss || isDeep && now.Sub(s.spikeTime) > maxSpikeDuration
	if hasLoss || queueDelay >= congestedQueueDelay {
		s.queueTime = now
	}
}

// IsUnsteady reports whether the uplink loses packets or has lately been congested.
func (u *Uplink) IsUnsteady(now eventloop.Time) bool {
	s := &u.steering.steadiness
	return u.steering.isLossy() || s.isConfirmed && now.Sub(s.queueTime) < UnsteadyTime || now.Sub(s.spikeTime) < spikeUnsteadyTime
}
