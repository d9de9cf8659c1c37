package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// clockMapping turns the timestamps of source into outgoing ones, by adding offset.
type clockMapping struct {
	source *ingest.StreamClock
	offset int64
}

// slotTimeline numbers one outgoing stream's timestamps. They are linear in
// capture time across sources, so that a receiver's clock fit survives a switch.
type slotTimeline struct {
	clockMapping

	// latest is the highest timestamp sent.
	latest      int64
	packetCount uint32
	byteCount   uint32
	sendTime    eventloop.Time
}

// bindSource starts forwarding source at its frame with the given timestamp.
// origin is the capture time that has timestamp 0.
func (t *slotTimeline) bindSource(source *ingest.StreamClock, timestamp int64, origin, now eventloop.Time) {
	getTicks := func(instant eventloop.Time) int64 {
		return rtppacket.ConvertToTicks(instant.Sub(origin)+time.Hour, source.Rate)
	}
	// A source that was bound before its first report shifted the timeline by its
	// delay. The receiver has learned that shift, so the next source keeps it.
	var shift int64
	if t.source != nil && t.source.HasReport {
		shift = t.getTimestamp(now) - getTicks(now)
		if max(shift, -shift) > source.Rate {
			shift = 0
		}
	}
	t.source = source
	t.offset = getTicks(min(source.GetCaptureTime(timestamp), now)) + shift - timestamp
}

// getTimestamp returns the timestamp of media that the source captures at now.
func (m *clockMapping) getTimestamp(now eventloop.Time) int64 {
	return m.source.GetTimestamp(now) + m.offset
}

func (t *slotTimeline) countPacket(now eventloop.Time, payloadSize int) {
	t.packetCount++
	t.byteCount += uint32(payloadSize)
	t.sendTime = now
}

// appendSenderReport translates the source's own report, if the stream is in use.
func (t *slotTimeline) appendSenderReport(compound []byte, now eventloop.Time, ssrc uint32) []byte {
	source := t.source
	if source == nil || !source.HasReport || now.Sub(t.sendTime) > 2*time.Second {
		return compound
	}
	return rtppacket.AppendSenderReport(compound, ssrc, rtppacket.SenderInfo{
		NTPTime: rtppacket.ConvertToNTP(now), Timestamp: uint32(t.getTimestamp(now)),
		PacketCount: t.packetCount, OctetCount: t.byteCount,
	})
}

// bindTimeline maps the stream of f onto the timeline that all streams and layers of the tile share.
func (t *tile) bindTimeline(now eventloop.Time, slot *slotTimeline, f *ingest.Frame) {
	switch clock := &f.Stream.Clock; t.timeline.source {
	case nil:
		slot.bindSource(clock, f.Timestamp, t.receiver.room.OpenTime, now)
		t.timeline = slot.clockMapping
	case clock:
		slot.clockMapping = t.timeline
	default:
		slot.clockMapping = clockMapping{clock, t.timeline.getTimestamp(clock.GetCaptureTime(f.Timestamp)) - f.Timestamp}
	}
}
