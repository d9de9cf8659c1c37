package capture

import (
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Mapping turns the timestamps of source into outgoing ones, by adding offset.
type Mapping struct {
	Source *Clock
	Offset int64
}

// Timeline numbers one outgoing stream's timestamps. They are linear in
// capture time across sources, so that a receiver's clock fit survives a switch.
type Timeline struct {
	Mapping

	// Latest is the highest timestamp sent.
	Latest      int64
	PacketCount uint32
	byteCount   uint32
	SendTime    eventloop.Time
}

// BindSource starts forwarding source at its frame with the given timestamp.
// origin is the capture time that has timestamp 0.
func (t *Timeline) BindSource(source *Clock, timestamp int64, origin, now eventloop.Time) {
	getTicks := func(instant eventloop.Time) int64 {
		return rtppacket.ConvertToTicks(instant.Sub(origin)+time.Hour, source.Rate)
	}
	// A source that was bound before its first report shifted the timeline by its
	// delay. The receiver has learned that shift, so the next source keeps it.
	var shift int64
	if t.Source != nil && t.Source.HasReport {
		if shift = t.GetTimestamp(now) - getTicks(now); max(shift, -shift) > source.Rate {
			shift = 0
		}
	}
	t.Source = source
	t.Offset = getTicks(min(source.GetCaptureTime(timestamp), now)) + shift - timestamp
}

// GetTimestamp returns the timestamp of media that the source captures at now.
func (m *Mapping) GetTimestamp(now eventloop.Time) int64 {
	return m.Source.GetTimestamp(now) + m.Offset
}

// CountPacket adds a sent packet to the counts of the sender reports.
func (t *Timeline) CountPacket(now eventloop.Time, payloadSize int) {
	t.PacketCount++
	t.byteCount += uint32(payloadSize)
	t.SendTime = now
}

// AppendSenderReport translates the source's own report, if the stream is in use.
func (t *Timeline) AppendSenderReport(compound []byte, now eventloop.Time, ssrc uint32) []byte {
	source := t.Source
	if source == nil || !source.HasReport || now.Sub(t.SendTime) > 2*time.Second {
		return compound
	}
	return rtppacket.AppendSenderReport(compound, ssrc, rtppacket.SenderInfo{
		NTPTime: rtppacket.ConvertToNTP(now), Timestamp: uint32(t.GetTimestamp(now)),
		PacketCount: t.PacketCount, OctetCount: t.byteCount,
	})
}
