package connection

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/shedding"
	"github.com/curvato/steadycall/internal/media/sizelimit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Counters are cumulative totals of one Engine.
type Counters struct {
	MalformedPackets    uint64
	UnknownSSRCPackets  uint64
	UnauthorizedPackets uint64
	KeyframeRequests    uint64
	Retransmissions     uint64
	// FeedbackPackets counts the transport-wide feedback received.
	FeedbackPackets uint64
	// ReportedPackets counts the sent packets that it has covered, and LostPackets those that had not arrived.
	ReportedPackets uint64
	LostPackets     uint64
	// OverdueSectionReports rises at each tick for each other section of a room that has not been heard for seconds.
	OverdueSectionReports uint64
}

// Worker is what the sessions of one event loop share.
type Worker struct {
	Loop *eventloop.Loop
	// InputTime is that of the latest packet from any client.
	InputTime eventloop.Time
	// RelayInputTime is that of the latest packet that another node has relayed.
	RelayInputTime eventloop.Time
	Counters       *Counters
	// ReceiverLimit is each receiver's fair share of the egress limit.
	ReceiverLimit bwe.Bitrate
	// HasSpareEgress permits padding.
	HasSpareEgress   bool
	Load             shedding.Controller
	LargePacketTimes [sizelimit.DirectionCount]eventloop.Time

	// Scratch space, valid within one call.
	Rtcp          []byte
	Header        []byte
	VideoHeader   rtppacket.Header
	PayloadPrefix [rtppacket.RTXHeaderSize]byte
	PaddedPayload []byte
	Sequences     []uint16
	PacketResults []bwe.PacketResult
}

// HasNoInput reports whether the worker receives nothing. What video it still has is stale, and would delay the
// clients' watchdogs.
func (w *Worker) HasNoInput(now eventloop.Time) bool {
	return now.Sub(max(w.InputTime, w.RelayInputTime)) > InputTimeout
}
