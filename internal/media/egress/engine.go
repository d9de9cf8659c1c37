package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// inputTimeout exceeds the interval of a receiver's feedback, except on the slowest uplinks.
const inputTimeout = 150 * time.Millisecond

// Engine holds what the receivers of one event loop share.
type Engine struct {
	// InputTime is that of the latest packet from any client.
	InputTime eventloop.Time
	// ReceiverLimit is each receiver's fair share of the egress limit.
	ReceiverLimit bwe.Bitrate
	// HasSpareEgress permits padding.
	HasSpareEgress bool

	loop                *eventloop.Loop
	ingest              *ingest.Engine
	ready               readyList
	retransmissionCount *uint64

	// Scratch space, valid within one call.
	header        []byte
	parityFrames  []parity.Frame
	videoHeader   rtppacket.Header
	payloadPrefix [rtppacket.RTXHeaderSize]byte
	paddedPayload []byte
	sequences     []uint16
	delivery      deliveryMonitor
}

// NewEngine returns an engine that sends the frames of source, and adds its retransmissions to *retransmissionCount.
func NewEngine(source *ingest.Engine, retransmissionCount *uint64) *Engine {
	e := &Engine{
		ReceiverLimit: bwe.MaxEstimate, HasSpareEgress: true,
		loop: source.Loop, ingest: source, retransmissionCount: retransmissionCount,
	}
	e.ready.timer = e.loop.NewTimer(e.ready.sendPackets)
	return e
}

// hasNoInput reports whether the worker receives nothing. What video it still has is stale.
func (e *Engine) hasNoInput(now eventloop.Time) bool {
	return now.Sub(e.InputTime) > inputTimeout
}
