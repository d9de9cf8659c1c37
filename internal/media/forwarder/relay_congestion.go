package forwarder

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// sheddingFlushInterval spaces the batches of a worker that sheds load, since each costs a write to every other node
	// of the room. That saves up to a fifth of the room's CPU, and adds half the interval to the mean delay.
	sheddingFlushInterval = ingest.TickInterval / 2
	// The relay is congested if every batch from one partition has queued for over maxRelayQueueDelay during
	// minCongestionTime. Higher values delay heartbeats. Lower ones also react to the short queue of a full network
	// interface, which larger bursts then overflow.
	maxRelayQueueDelay = 50 * time.Millisecond
	minCongestionTime  = 100 * time.Millisecond
	// For congestionHoldTime after that, batches leave only at ticks. A shorter time lets the queue return more often.
	congestionHoldTime = 10 * time.Second
	// maxTransitDrift is how fast the least transit time from a peer may rise, as a fraction.
	maxTransitDrift = 0.002
)

// relayQueueMeter notices a standing queue in the batches from one partition. Heartbeats wait in the same queue, so
// a node that cannot keep up with the relay would be taken over, and its sections would overload the next node.
type relayQueueMeter struct {
	minTransitTime time.Duration
	// queueStartTime is since when every batch has queued, or 0. A stall ends in one burst, and does not last.
	arrivalTime, queueStartTime eventloop.Time
}

func (m *relayQueueMeter) addBatch(now, sendTime eventloop.Time) (isCongested bool) {
	transitTime, drift := now.Sub(sendTime), time.Duration(maxTransitDrift*float64(now.Sub(m.arrivalTime)))
	m.minTransitTime = min(m.minTransitTime+drift, transitTime)
	if m.arrivalTime == 0 {
		m.minTransitTime = transitTime
	}
	m.arrivalTime, m.queueStartTime = now, cmp.Or(m.queueStartTime, now)
	if transitTime-m.minTransitTime <= maxRelayQueueDelay {
		m.queueStartTime = 0
	}
	return m.queueStartTime != 0 && now.Sub(m.queueStartTime) >= minCongestionTime
}

// getRelayFlushTime returns when a batch for other sections is due. The times are on a grid, so
// that the batches of all the Engine's rooms share one write to each node.
func (e *Engine) getRelayFlushTime() eventloop.Time {
	switch now := e.loop.Now(); {
	case now < e.relayCongestionEndTime:
		return now.RoundUp(ingest.TickInterval)
	case e.load.level > 0:
		return now.RoundUp(sheddingFlushInterval)
	default:
		return now
	}
}
