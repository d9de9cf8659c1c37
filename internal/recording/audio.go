package recording

import (
	"bytes"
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
	// maxReorderCount packets of 20 ms last for reorderDelay.
	maxReorderCount = 25
	// maxAudioError is how far a packet can be from its capture time and still continue the previous one. A lower
	// value improves lip sync, and corrects more often by a silence or a dropped packet.
	maxAudioError = 15 * time.Millisecond
	// maxAudioLag is how late a packet may be stored after the clock was set back. The next pause removes that lag.
	maxAudioLag = 35 * time.Millisecond
	// minDriftInterval is the least continuous sound that loses one packet to a fast clock, without a gap.
	minDriftInterval = 10 * time.Second
	// In a pause, Opus describes the background noise with frames of at most maxNoiseDuration in all, every 400 ms.
	minNoiseInterval, maxNoiseDuration = 300 * time.Millisecond, 40 * time.Millisecond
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
	// arrivalTime is that of the latest packet, or 0.
	arrivalTime time.Duration
	// noiseEndTime ends the latest comfort noise, which is not written.
	noiseEndTime time.Duration
	// alignmentTime is when a pause or a discarded packet last aligned the file with the capture times.
	alignmentTime time.Duration
	// isDiscarding means that the lag has exceeded maxAudioLag, and is not yet within maxAudioError again.
	isDiscarding bool
}

// follows reports whether p is a later packet of the same spell of sound as other. A correction of the clock can set
// the timestamps back, and a takeover the sequence numbers, so both must agree.
func (p audioPacket) follows(other audioPacket) bool {
	tickCount := int32(p.Timestamp - other.Timestamp)
	return p.Slot == other.Slot && tickCount > 0 && tickCount < profile.AudioClockRate && int16(p.Sequence-other.Sequence) > 0
}

// isNumberedAfter reports whether one node has sent p shortly after other.
func (p audioPacket) isNumberedAfter(other audioPacket) bool {
	return p.Slot == other.Slot && p.Sequence-other.Sequence-1 < maxReorderCount
}

// correctEarlierTimes applies a step of the clock before the last of packets to the earlier ones from its node, unless
// they continue the file. A node dates a stream by its arrival until its sender's first report.
func correctEarlierTimes(packets []audioPacket, released audioPacket) {
	last := len(packets) - 1
	first := last
	for first > 0 && packets[first].isNumberedAfter(packets[first-1]) {
		first--
	}
	if first == last || first == 0 && packets[0].continues(released) {
		return
	}
	packet, previous := packets[last], packets[last-1]
	interval := time.Duration(int32(packet.Timestamp-previous.Timestamp)) * time.Second / profile.AudioClockRate
	step := previous.captureTime + max(interval, opus.GetDuration(previous.Data)) - packet.captureTime
	for index := first; index < last && step > maxAudioError; index++ {
		packets[index].captureTime -= step
	}
}

// queueAudio discards what was captured before noticeTime.
func (t *track) queueAudio(packet audioPacket, noticeTime time.Duration) {
	index := len(t.audio.pending)
	for index > 0 && t.audio.pending[index-1].follows(packet) {
		index--
	}
	pending := slices.Insert(t.audio.pending, index, packet)
	correctEarlierTimes(pending[:index+1], t.audio.previous)
	t.audio.pending = slices.DeleteFunc(pending, func(held audioPacket) bool { return held.captureTime < noticeTime })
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

// findNoiseEnd returns the end of the comfort noise that starts with packet, which stands alone in a pause, or 0.
// A decoder would continue that noise until the next such packet, so that between silent frames it is a click.
func (t *track) findNoiseEnd(packet, previous audioPacket) time.Duration {
	if previous.ReceivedAudio == nil || packet.captureTime-previous.captureTime < minNoiseInterval {
		return 0
	}
	endTime := packet.captureTime + opus.GetDuration(packet.Data)
	// A sender that omits its silence can send a real sound of this length, so the encoder must confirm the pause.
	isInactive, endsWithDTX := opus.IsInactive(packet.Data), opus.IsDTX(packet.Data)
	for _, next := range t.audio.pending {
		if next.captureTime-endTime > maxNoiseDuration {
			break
		}
		endTime = max(endTime, next.captureTime+opus.GetDuration(next.Data))
		isInactive, endsWithDTX = isInactive && opus.IsInactive(next.Data), opus.IsDTX(next.Data)
	}
	if endTime-packet.captureTime > maxNoiseDuration+maxAudioError || !isInactive && !endsWithDTX {
		return 0
	}
	return endTime
}

// continues reports whether the sender has numbered and dated p as the direct successor of other.
func (p audioPacket) continues(other audioPacket) bool {
	return other.ReceivedAudio != nil && p.Slot == other.Slot && p.Sequence == other.Sequence+1 &&
		time.Duration(p.Timestamp-other.Timestamp)*time.Second/profile.AudioClockRate == opus.GetDuration(other.Data)
}

// discardOverlap reports whether the file already has other sound at the time of packet, and lists that loss.
func (t *track) discardOverlap(packet, previous audioPacket) bool {
	a, lag := &t.audio, t.endTime-packet.captureTime
	switch {
	case lag <= maxAudioError:
		if a.isDiscarding || lag < -maxAudioError {
			a.alignmentTime, a.isDiscarding = packet.captureTime, false
		}
		return false
	case !packet.continues(previous) && bytes.Equal(packet.Data, previous.Data):
		// A new owner can repeat the previous owner's last packet.
	case lag > maxAudioLag || a.isDiscarding:
		lost := period{packet.captureTime, packet.captureTime + opus.GetDuration(packet.Data)}
		t.written, a.isDiscarding = t.written.subtract(periodSet{lost}), true
		t.lost.addPeriod(lost.start, lost.end)
	case packet.captureTime-a.alignmentTime < minDriftInterval:
		return false
	default:
		a.alignmentTime = packet.captureTime
	}
	return true
}

func (t *track) writeAudio(packet audioPacket) error {
	previous, duration := t.audio.previous, opus.GetDuration(packet.Data)
	t.audio.previous = packet
	t.audio.noiseEndTime = max(t.audio.noiseEndTime, t.findNoiseEnd(packet, previous))
	if duration < time.Millisecond || packet.captureTime+duration/2 < t.audio.noiseEndTime {
		return nil
	}
	if t.writer == nil {
		t.audio.alignmentTime = packet.captureTime
		t.written.addPeriod(packet.captureTime.Truncate(time.Millisecond), packet.captureTime+duration)
		return t.writeFrame(webm.Frame{Time: packet.captureTime.Truncate(time.Millisecond), Duration: duration, Data: packet.Data})
	}
	pause, previousEnd := packet.captureTime-t.endTime, t.endTime
	if t.discardOverlap(packet, previous) {
		return nil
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
	var skipped period
	if packet.isNumberedAfter(previous) && packet.Sequence != previous.Sequence+1 {
		skipped = period{previousEnd, t.endTime}
		// A file that lags behind the capture times gets no silence for a lost packet.
		captureEnd := previous.captureTime + opus.GetDuration(previous.Data)
		if pause <= maxAudioError && packet.captureTime-captureEnd >= duration/2 {
			skipped = period{captureEnd, packet.captureTime}
		}
		t.edges.skips.addPeriod(skipped.start, skipped.end)
	}
	// A correction of the clock leaves a silence in which nothing is missing.
	if !packet.continues(previous) || pause > maxProofDelay {
		previousEnd = t.endTime
	}
	t.written.addPeriod(previousEnd, t.endTime+duration)
	if pause <= maxAudioError && skipped.end > skipped.start {
		t.written = t.written.subtract(periodSet{skipped})
	}
	return t.writeFrame(webm.Frame{Time: t.endTime, Duration: duration, Data: packet.Data})
}
