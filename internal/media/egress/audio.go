package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// audioStreamBitrate is one speaker with packet headers, and redundancyBitrate one RED copy.
	audioStreamBitrate = 64 * bwe.Kbps
	redundancyBitrate  = 34 * bwe.Kbps
	// A speaker gets one RED copy from oneCopyEstimate of the link, and two from twoCopyEstimate if the tiles
	// leave room.
	oneCopyEstimate = 160 * bwe.Kbps
	twoCopyEstimate = 2000 * bwe.Kbps
	// The fallback streams' budget covers one speaker, so beside video each of several needs overlapCopyEstimate.
	overlapCopyEstimate = 260 * bwe.Kbps
	// Behind maxRedundantQueue, packets carry no copy, so that the queue drains sooner.
	maxRedundantQueue = 130 * time.Millisecond
	// maxActiveInterval is the longest time between the frames of continuous audio.
	maxActiveInterval = 100 * time.Millisecond
	// maxAudioGap is the most missing frames that keep their sequence numbers on the downlink.
	maxAudioGap = 16
	// audioRepairAge is the age beyond which a jitter buffer has given up on a frame.
	audioRepairAge = 400 * time.Millisecond
	// A slot stores packets of up to typicalAudioPacketSize in one allocation, and larger ones in their own.
	typicalAudioPacketSize = 320
	// maxRedundancyBytes keeps a RED packet within the path MTU.
	maxRedundancyBytes = 1100
)

// audioSlots forwards the loudest sources to one receiver.
type audioSlots struct {
	receiver *Receiver
	slots    [profile.AudioSlotCount]audioSlot
}

type audioSlot struct {
	source *ingest.Microphone
	// activeTime is when the slot last carried speech or continuous audio.
	activeTime eventloop.Time
	// speechTime is the capture time of the latest speech that was sent.
	speechTime eventloop.Time
	// age is the time from capture to this node of the newest frame.
	age time.Duration

	// The fields above are prefetched for every slot, and those below only for the speaker's.
	timeline slotTimeline
	// sequenceOffset maps the source's numbers, so that a frame lost on the
	// uplink leaves a gap which its repair fills.
	sequenceOffset int64
	// firstSequence is the lowest number that belongs to the present source.
	firstSequence   int64
	highestSequence int64
	packets         [ingest.AudioHistorySize]audioPacket
}

// audioPacket keeps a packet's exact bytes. Audio has no RTX stream, and
// different bytes under the same sequence number would reuse an SRTP nonce.
type audioPacket struct {
	sequence    int64
	data        []byte
	captureTime eventloop.Time
	resendTime  eventloop.Time
	copyCount   int
	isDelivered bool
}

func (a *audioSlots) removeSource(source *ingest.Microphone) {
	for index := range a.slots {
		if slot := &a.slots[index]; slot.source == source {
			slot.source, slot.timeline.source = nil, nil
		}
	}
}

func (a *audioSlots) findSlot(source *ingest.Microphone) int {
	for index := range a.slots {
		if a.slots[index].source == source {
			return index
		}
	}
	return -1
}

// countActive returns the number of slots that carry continuous audio, and not just comfort noise.
func (a *audioSlots) countActive(now eventloop.Time) int {
	count := 0
	for index := range a.slots {
		if a.slots[index].isActive(now) {
			count++
		}
	}
	return count
}

// getMaxAge returns how much of its deadline the slowest voice has used on its way to this node.
func (a *audioSlots) getMaxAge(now eventloop.Time) (age time.Duration) {
	for index := range a.slots {
		if slot := &a.slots[index]; slot.isActive(now) {
			age = max(age, slot.age)
		}
	}
	return age
}

func (s *audioSlot) isActive(now eventloop.Time) bool {
	return s.source != nil && now.Sub(s.activeTime) < 2*maxActiveInterval
}

// getBitrate returns the budget for audio, which always covers one speaker.
func (a *audioSlots) getBitrate(now eventloop.Time) bwe.Bitrate {
	streamCount := max(a.countActive(now), 1)
	return bwe.Bitrate(streamCount) * (audioStreamBitrate + bwe.Bitrate(a.getCopyCount(streamCount))*redundancyBitrate)
}

// getCopyCount returns the number of earlier frames that each packet repeats.
func (a *audioSlots) getCopyCount(streamCount int) int {
	link := &a.receiver.downlink
	switch share := link.estimate / bwe.Bitrate(max(streamCount, 1)); {
	case !a.receiver.config.Capabilities.HasAudioRED || !link.isLossy() || share < oneCopyEstimate:
		return 0
	case link.estimator.PredictQueueDelay(a.receiver.engine.loop.Now()) > maxRedundantQueue:
		return 0
	case streamCount > 1 && share < overlapCopyEstimate && a.receiver.view.allocation.videoCost > 0:
		return 0
	case share < twoCopyEstimate || link.isLimited():
		return 1
	default:
		return 2
	}
}

// chooseSlot returns a slot for a source that has none, or -1 if the others are louder.
func (a *audioSlots) chooseSlot(now eventloop.Time, source *ingest.Microphone) int {
	r := a.receiver
	isFull := a.countActive(now) >= min(max(int(r.downlink.estimate.Scale(0.85)/audioStreamBitrate), 1), len(a.slots))
	best, bestScore := -1, 0.0
	for index := range a.slots {
		slot := &a.slots[index]
		var score float64
		switch {
		case slot.source != nil && slot.source.IsAudible(now):
			score = source.GetLoudness(now) - slot.source.GetLoudness(now) - ingest.LoudnessMargin
		case isFull:
		case r.view.getSlotMember(index) == source.MemberID:
			return index
		default:
			// The slot that has been idle longest displaces the least recent speaker's tile.
			score = ingest.SilentLevel + now.Sub(slot.timeline.sendTime).Seconds()
		}
		if score > bestScore {
			best, bestScore = index, score
		}
	}
	return best
}

func (a *audioSlots) forwardFrame(now eventloop.Time, source *ingest.Microphone, f *ingest.AudioFrame) {
	// The audio that has waited through a stall is of no use, and would fill the link ahead of a new owner's.
	if now.Sub(f.CaptureTime) > audioRepairAge && a.receiver.Stalls.HasJustStalled(now, longStallThreshold) {
		return
	}
	index := a.findSlot(source)
	// A source moves to the slot that is paired with its video only after a silence.
	if index < 0 || now.Sub(a.slots[index].timeline.sendTime) > ingest.HangoverTime {
		a.removeSource(source)
		index = a.chooseSlot(now, source)
		if index < 0 {
			return
		}
		a.startSource(now, index, source, f)
	} else if slot := &a.slots[index]; f.Sequence+slot.sequenceOffset > slot.highestSequence+maxAudioGap {
		a.bindSource(now, slot, source, f)
	}
	a.sendFrame(now, index, f)
}

func (a *audioSlots) bindSource(now eventloop.Time, slot *audioSlot, source *ingest.Microphone, f *ingest.AudioFrame) {
	// The frames before f may have been lost on the uplink, and be repaired later.
	first := f.Sequence
	for first > f.Sequence-3 && source.GetFrame(first-1) == nil && source.HasMissingPackets() {
		first--
	}
	if slot.packets[0].data == nil {
		storage := new([ingest.AudioHistorySize][typicalAudioPacketSize]byte)
		for index := range slot.packets {
			slot.packets[index].data = storage[index][:0]
		}
	}
	slot.source, slot.firstSequence = source, slot.highestSequence+1
	slot.sequenceOffset = slot.firstSequence - first
	slot.timeline.bindSource(&source.Clock, f.Timestamp, a.receiver.room.OpenTime, now)
	const frameTicks = profile.AudioClockRate / 50
	slot.timeline.offset = max(slot.timeline.offset, slot.timeline.latest+(f.Sequence-first+1)*frameTicks-f.Timestamp)
}

func (a *audioSlots) sendFrame(now eventloop.Time, index int, f *ingest.AudioFrame) {
	r, slot := a.receiver, &a.slots[index]
	sequence := f.Sequence + slot.sequenceOffset
	if sequence < slot.firstSequence {
		return
	}
	stored := &slot.packets[sequence%ingest.AudioHistorySize]
	if sequence <= stored.sequence {
		return
	}
	if !slot.source.IsSilent {
		slot.speechTime = now.Add(-slot.source.SpeechDelay)
	}
	if slot.source.SpeechTime == now ||
		now > slot.timeline.sendTime && now.Sub(slot.timeline.sendTime) < maxActiveInterval {
		slot.activeTime = slot.source.AudibleTime
	}
	timestamp := f.Timestamp + slot.timeline.offset
	header := rtppacket.Header{
		SSRC: r.room.epoch.GetAudioSSRC(index), Sequence: uint16(sequence), Timestamp: uint32(timestamp),
		PayloadType: profile.PayloadTypeOpus, Marker: f.HasMarker || sequence == slot.firstSequence,
		HasCSRC: true, CSRC: uint32(slot.source.MemberID),
	}
	r.downlink.addExtensions(now, &header)
	var storage [2]red.Block
	var copies []red.Block
	if r.downlink.isLossy() {
		copies = slot.collectCopies(storage[:a.getCopyCount(a.countActive(now))], f)
	}
	if len(copies) > 0 {
		header.PayloadType = profile.PayloadTypeAudioRED
	}
	data := header.Append(stored.data[:0])
	if len(copies) > 0 {
		data = red.AppendPrefix(data, profile.PayloadTypeOpus, copies...)
	}
	data = append(data, f.Data...)
	if !r.downlink.hasHeadroom(now, len(data), controlReserve) {
		*stored = audioPacket{data: data[:0]}
		return
	}
	*stored = audioPacket{sequence: sequence, data: data, captureTime: f.CaptureTime, copyCount: len(copies)}
	if sequence > slot.highestSequence {
		slot.age = now.Sub(f.CaptureTime)
	}
	slot.highestSequence, slot.timeline.latest = max(slot.highestSequence, sequence), max(slot.timeline.latest, timestamp)
	slot.timeline.countPacket(now, len(f.Data))
	r.downlink.sendRTP(now, data, nil, &sentPacket{kind: sentAudio, slot: uint8(index), sequence: uint16(sequence)})
	// No later packet repeats a frame that was repaired on the uplink, and it has no time for another repair.
	if sequence < slot.highestSequence && r.downlink.isLossy() {
		r.downlink.requestAudio(now.Add(duplicateSpacing), uint8(index), uint16(sequence))
		r.downlink.requestAudio(now.Add(3*duplicateSpacing), uint8(index), uint16(sequence))
		r.downlink.timer.SetNoLaterThan(now.Add(duplicateSpacing))
	}
}

// collectCopies fills the end of storage with the frames just before f.
func (s *audioSlot) collectCopies(storage []red.Block, f *ingest.AudioFrame) []red.Block {
	start, byteCount := len(storage), len(f.Data)
	for sequence := f.Sequence - 1; start > 0 && sequence+s.sequenceOffset >= s.firstSequence; sequence-- {
		earlier := s.source.GetFrame(sequence)
		if earlier == nil || uint64(f.Timestamp-earlier.Timestamp) > red.MaxTimestampOffset {
			break
		}
		byteCount += len(earlier.Data)
		if byteCount > maxRedundancyBytes {
			break
		}
		start--
		storage[start] = red.Block{
			PayloadType: profile.PayloadTypeOpus, TimestampOffset: uint16(f.Timestamp - earlier.Timestamp), Data: earlier.Data,
		}
	}
	return storage[start:]
}

func (s *audioSlot) findPacket(sequence uint16) *audioPacket {
	if stored := &s.packets[sequence%ingest.AudioHistorySize]; stored.sequence ==
		rtppacket.UnwrapSequence(s.highestSequence, sequence) && stored.sequence > 0 {
		return stored
	}
	return nil
}

// handleDelivery marks a packet, and those that it repeats, as received.
func (s *audioSlot) handleDelivery(sequence uint16) {
	if stored := s.findPacket(sequence); stored != nil {
		for distance := range stored.copyCount + 1 {
			if covered := s.findPacket(sequence - uint16(distance)); covered != nil {
				covered.isDelivered = true
			}
		}
	}
}

// resendPacket repeats a lost packet if it can still be played.
func (a *audioSlots) resendPacket(now eventloop.Time, index int, sequence uint16) {
	r := a.receiver
	stored := a.slots[index].findPacket(sequence)
	if stored == nil || stored.isDelivered || now.Sub(stored.resendTime) < duplicateSpacing {
		return
	}
	// Under heavy loss, resends would otherwise use up the limiter, and new frames could not be sent.
	d := &r.downlink
	if d.getSlack(now, stored.captureTime) < 0 || d.pacer.GetBacklog(now) > audioRepairAge/2 ||
		!d.hasHeadroom(now, len(stored.data), 2*audioReserve) {
		return
	}
	stored.resendTime = now
	*r.engine.retransmissionCount++
	r.downlink.chargeUntracked(now, len(stored.data)+r.config.PacketOverhead)
	r.output.SendRTP(stored.data, nil)
}

func (a *audioSlots) appendSenderReports(compound []byte, now eventloop.Time) []byte {
	for index := range a.slots {
		compound = a.slots[index].timeline.appendSenderReport(compound, now, a.receiver.room.epoch.GetAudioSSRC(index))
	}
	return compound
}
