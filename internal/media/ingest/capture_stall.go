package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// minCaptureStall exceeds the jitter with which a browser sends audio.
const minCaptureStall = 150 * time.Millisecond

// captureStall notices that a browser's track has delivered no samples for a while. Its RTP timestamps count samples,
// so they omit that time, and only its next sender report would correct the clock, up to 5 s later.
type captureStall struct {
	// The fields describe the newest packet. arrivalTime is 0 before the first.
	arrivalTime eventloop.Time
	sendTime    uint32
	timestamp   int64
}

// followCaptureStall takes each newest packet, with its unwrapped timestamp. The sender's own send times show a stall,
// which a delay in the network therefore cannot resemble.
func (m *Microphone) followCaptureStall(now eventloop.Time, packet *rtppacket.Packet, timestamp int64) {
	// The Go SDK dates its frames itself, and may send them late.
	if u := m.uplink; u.isMirror || u.client.Config.Capabilities.HasCapture || !packet.HasExtension(profile.ExtensionAbsoluteSendTime) {
		return
	}
	s := &m.stall
	sendInterval := rtppacket.ConvertToDuration(int64(packet.AbsoluteSendTime-s.sendTime), sendTimeRate)
	sendInterval += (now.Sub(s.arrivalTime) - sendInterval).Round(sendTimePeriod)
	step, isFirst := sendInterval-rtppacket.ConvertToDuration(timestamp-s.timestamp, profile.AudioClockRate), s.arrivalTime == 0
	s.arrivalTime, s.sendTime, s.timestamp = now, packet.AbsoluteSendTime, timestamp
	if isFirst || step < minCaptureStall && m.Clock.AnchorShift == 0 {
		return
	}
	// No frame is captured after it is sent. That undoes the shift if the sender had only held its frames back.
	lateness := m.uplink.GetSendTime(now).Sub(m.Clock.GetCaptureTime(timestamp))
	if step < minCaptureStall {
		step = 0
	}
	if step = max(min(step, lateness), -m.Clock.AnchorShift); step.Abs() > time.Millisecond {
		m.Clock.ShiftAnchor(step)
		m.uplink.observer.HandleClockChange()
	}
}
