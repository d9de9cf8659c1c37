package checker

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// uplinkTap derives the state of a participant's uplink from the clear headers
// of the packets that enter it. It explains stalls and checks no promise.
type uplinkTap struct {
	// drainedAt is when a drop-tail queue at the true rate would be empty.
	drainedAt time.Duration
	streams   map[uint32]*uplinkStream
}

type uplinkStream struct {
	timestamp uint32
	// captureAt is the capture time of timestamp, taking the promptest packet to have left at once.
	captureAt time.Duration
}

// HandleUplinkEntry takes each datagram that the participant sends, with its estimate of the uplink.
func (r *Recorder) HandleUplinkEntry(payload []byte, estimate bwe.Bitrate) {
	const ipOverhead = 28
	now, link, tap := r.getElapsed(), &r.config.Member.Up, &r.uplink
	sample, size := &r.getSample(now).Uplink, len(payload)+ipOverhead
	tap.drainedAt = min(max(tap.drainedAt, now)+link.Rate.GetRate(now).GetDuration(size), now+link.Queue)
	sample.Bytes += uint32(size)
	sample.EstimateKbps = uint16(min(estimate/bwe.Kbps, math.MaxUint16))
	raiseMillis(&sample.QueueDelayMillis, tap.drainedAt-now)

	if secure.ClassifyPacket(payload) != secure.PacketRTP {
		return
	}
	switch payload[1] & 0x7f {
	case profile.PayloadTypeVP8, profile.PayloadTypeVP9, profile.PayloadTypeVideoRED:
		timestamp, ssrc := binary.BigEndian.Uint32(payload[4:]), binary.BigEndian.Uint32(payload[8:])
		stream := tap.streams[ssrc]
		if stream == nil {
			stream = &uplinkStream{timestamp, now}
			tap.streams[ssrc] = stream
		}
		// Padding repeats the timestamp of the last frame, so only a frame's first packet counts.
		if step := int32(timestamp - stream.timestamp); step > 0 {
			stream.timestamp, stream.captureAt = timestamp, min(now, stream.captureAt+time.Duration(step)*time.Second/profile.VideoClockRate)
			raiseMillis(&sample.PacerDelayMillis, now-stream.captureAt)
		}
	}
}

func raiseMillis(millis *uint16, duration time.Duration) {
	*millis = max(*millis, uint16(max(0, min(duration.Milliseconds(), math.MaxUint16))))
}
