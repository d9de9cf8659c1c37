package worker

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/pacer"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxSenderBitrate bounds the work that one client can cause. A camera and a
	// screen share with every layer need about a third of it.
	maxSenderBitrate = 10 * bwe.Mbps
	// maxSenderBurst admits keyframes, probes and the backlog of a stalled link.
	maxSenderBurst = time.Second
	// minChargedSize makes small packets count for their processing cost.
	minChargedSize = 200
)

// senderLimiter polices a session's authenticated packets.
type senderLimiter struct{ bucket pacer.Pacer }

func (l *senderLimiter) isExhausted(now eventloop.Time) bool {
	return l.bucket.GetBacklog(now) >= maxSenderBurst
}

func (l *senderLimiter) admitPacket(now eventloop.Time, size int) bool {
	if l.isExhausted(now) {
		return false
	}
	l.bucket.Charge(now, max(size, minChargedSize), maxSenderBitrate)
	return true
}
