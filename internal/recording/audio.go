package recording

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/codec/opus"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/recording/webm"
)

const (
	// reorderDelay is how long audio waits for earlier packets. A node repairs none after 400 ms.
	reorderDelay = 500 * time.Millisecond
	// maxAudioError is how far a packet can be from its capture time and still continue the previous one. A lower
	// value improves lip sync, and corrects more often by a silence or a dropped packet.
	maxAudioError = 15 * time.Millisecond
)

// These Opus packets are silent CELT frames of 20 and 10 ms. They fill every pause, because some players
// count samples and ignore the timestamps.
var longSilence, shortSilence = []byte{0xf8, 0xff, 0xfe}, []byte{0xf0, 0xff, 0xfe}

type audioPacket struct {
	*client.ReceivedAudio

	captureTime, arrivalTime time.Duration
}

type audioState struct {
	// pending is in the sender's order.
	pending []audioPacket
	// previous is the latest released packet.
	previous audioPacket
}

// follows reports whether p is a later packet of the same spell of sound as other.
func (p audioPacket) follows(other audioPacket) bool {
	tickCount := int32(p.Timestamp - other.Timestamp)
	return p.Slot == other.Slot && tickCount > 0 && tickCount < profile.AudioClockRate
}

func (t *track) queueAudio(packet audioPacket) {
	index := len(t.audio.pending)
	for index > 0 && t.audio.pending[index-1].follows(packet) {
		index--
	}
	t.audio.pending = slices.Insert(t.audio.pending, index, packet)
}

// releaseAudio writes the packets that have waited for reorderDelay.
func (t *track) releaseAudio(now time.Duration) error {
	for len(t.audio.pending) > 0 && now-t.audio.pending[0].arrivalTime >= reorderDelay {
		packet := t.audio.pending[0]
		t.audio.pending = t.audio.pending[1:]
		if err := t.writeAudio(packet); err != nil {
			t.audio.pending = nil
			return err
		}
	}
	return nil
}

func (t *track) writeAudio(packet audioPacket) error {
	previous, duration := t.audio.previous, opus.GetDuration(packet.Data)
	t.audio.previous = packet
	if duration < time.Millisecond || packet.captureTime < 0 {
		return nil
	}
	if t.writer == nil {
		return t.writeFrame(webm.Frame{Time: packet.captureTime.Truncate(time.Millisecond), Duration: duration, Data: packet.Data})
	}
	pause := packet.captureTime - t.endTime
	if pause < -maxAudioError {
		return nil
	}
	// In a silence the sender skips time and no sequence number.
	lostDuration := time.Duration(packet.Sequence-previous.Sequence-1) * duration
	if packet.Slot == previous.Slot && lostDuration > 0 && (pause-lostDuration).Abs() < duration {
		t.Gaps = addGap(t.Gaps, t.endTime, packet.captureTime, GapLost)
	}
	for pause > maxAudioError && packet.captureTime-t.endTime >= 5*time.Millisecond {
		silence := longSilence
		if packet.captureTime-t.endTime < maxAudioError {
			silence = shortSilence
		}
		if err := t.writeFrame(webm.Frame{Time: t.endTime, Duration: opus.GetDuration(silence), Data: silence}); err != nil {
			return err
		}
	}
	return t.writeFrame(webm.Frame{Time: t.endTime, Duration: duration, Data: packet.Data})
}
