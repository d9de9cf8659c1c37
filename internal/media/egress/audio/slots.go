package audio

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// StreamBitrate is one speaker with packet headers.
	StreamBitrate = 64 * bwe.Kbps
	// RedundancyBitrate is one RED copy.
	RedundancyBitrate = 34 * bwe.Kbps
	// screenExtraBitrate is what the stereo sound of a screen needs beyond a speaker, for each copy.
	screenExtraBitrate = profile.ScreenAudioBitrate - StreamBitrate
	// The sound of a screen gets a slot from screenStartEstimate, and keeps it down to screenStopEstimate,
	// which leaves room for a speaker and some video. No speaker displaces it.
	screenStartEstimate = 320 * bwe.Kbps
	screenStopEstimate  = 240 * bwe.Kbps
	// A speaker gets one RED copy from oneCopyEstimate of the link, and two from twoCopyEstimate if the tiles leave room.
	oneCopyEstimate = 160 * bwe.Kbps
	twoCopyEstimate = 2000 * bwe.Kbps
	// The fallback streams' budget covers one speaker, so beside video each of several needs overlapCopyEstimate.
	overlapCopyEstimate = 260 * bwe.Kbps
	// Behind maxRedundantQueue, packets carry no copy, so that the queue drains sooner.
	maxRedundantQueue = 130 * time.Millisecond
	// maxAudioGap is the most missing frames that keep their sequence numbers on the downlink.
	maxAudioGap = 16
	// audioRepairAge is the age beyond which a jitter buffer has given up on a frame.
	audioRepairAge = 400 * time.Millisecond
	// A slot stores packets of up to typicalAudioPacketSize in one allocation, and larger ones in their own.
	typicalAudioPacketSize = 128
	// maxRedundancyBytes keeps a RED packet within the path MTU.
	maxRedundancyBytes = 1100
)

// Slots forwards the loudest sources to one receiver.
type Slots struct {
	client  *connection.State
	link    *transmit.Link
	video   pairedVideo
	resends []resendRequest
	// slots is storage, except with Capabilities.HasAllAudio.
	slots   []slotState
	storage [profile.AudioSlotCount]slotState
}

// pairedVideo is the video slots, each of which a browser synchronizes with the audio slot of the same index.
type pairedVideo interface {
	// GetSlotMember returns the member whose camera the slot with index carries, or 0.
	GetSlotMember(index int) protocol.MemberID
}

// Initialize prepares empty slots that send on link.
func (a *Slots) Initialize(client *connection.State, link *transmit.Link, video pairedVideo) {
	a.client, a.link, a.video, a.slots = client, link, video, a.storage[:]
	if client.Config.Capabilities.HasAllAudio {
		a.slots = make([]slotState, profile.MaxAudioSlotCount)
	}
}

// hasAllAudio reports whether no source is left out. A link that is too slow then loses packets, which the client can count.
func (a *Slots) hasAllAudio() bool { return len(a.slots) > len(a.storage) }

type slotState struct {
	source   *ingest.Microphone
	timeline capture.Timeline
	// sequenceOffset maps the source's numbers, so that a frame lost on the
	// uplink leaves a gap which its repair fills.
	sequenceOffset int64
	// firstSequence is the lowest number that belongs to the present source.
	firstSequence   int64
	highestSequence int64
	// speechTime is the capture time of the latest speech sent.
	speechTime eventloop.Time
	// age is the time from capture to this node of the newest frame.
	age     time.Duration
	packets [ingest.AudioHistorySize]audioPacket
}

// audioPacket keeps a packet's exact bytes. Audio has no RTX stream, and
// different bytes under the same sequence number would reuse an SRTP nonce.
type audioPacket struct {
	sequence          int64
	data              []byte
	captureTime       eventloop.Time
	resendTime        eventloop.Time
	copyCount         int
	isDelivered       bool
	transportSequence uint16
}

// RemoveSource frees the slot of source, if it has one.
func (a *Slots) RemoveSource(source *ingest.Microphone) {
	for index := range a.slots {
		if slot := &a.slots[index]; slot.source == source {
			slot.source, slot.timeline.Source = nil, nil
		}
	}
}

// FindSlot returns the index of the slot of source, or -1.
func (a *Slots) FindSlot(source *ingest.Microphone) int {
	for index := range a.slots {
		if a.slots[index].source == source {
			return index
		}
	}
	return -1
}

func (a *Slots) countActive(now eventloop.Time) int {
	count := 0
	for index := range a.slots {
		if source := a.slots[index].source; source != nil && source.IsActive(now) {
			count++
		}
	}
	return count
}

// GetMaxAge returns how much of its deadline the slowest voice has used on its way to this node.
func (a *Slots) GetMaxAge(now eventloop.Time) (age time.Duration) {
	for index := range a.slots {
		if slot := &a.slots[index]; slot.source != nil && slot.source.IsActive(now) {
			age = max(age, slot.age)
		}
	}
	return age
}

// GetBitrate returns the budget for audio, which always covers one speaker.
func (a *Slots) GetBitrate(now eventloop.Time) bwe.Bitrate {
	streamCount := max(a.countActive(now), 1)
	if a.hasAllAudio() {
		streamCount = len(a.slots)
	}
	var extraBitrate bwe.Bitrate
	for index := range a.slots {
		if source := a.slots[index].source; source != nil && source.IsScreen && source.IsActive(now) {
			streamCount, extraBitrate = max(streamCount, 2), screenExtraBitrate
		}
	}
	copyCount := bwe.Bitrate(a.getCopyCount(streamCount))
	return bwe.Bitrate(streamCount)*(StreamBitrate+copyCount*RedundancyBitrate) + (1+copyCount)*extraBitrate
}

// getCopyCount returns the number of earlier frames that each packet repeats.
func (a *Slots) getCopyCount(streamCount int) int {
	link := a.link
	switch share := link.Estimate / bwe.Bitrate(max(streamCount, 1)); {
	case !a.client.Config.Capabilities.HasAudioRED || !link.IsLossy() || share < oneCopyEstimate:
		return 0
	case link.Estimator.PredictQueueDelay(a.client.Worker.Loop.Now()) > maxRedundantQueue:
		return 0
	case streamCount > 1 && share < overlapCopyEstimate && link.VideoCost > 0:
		return 0
	case share < twoCopyEstimate || link.IsLimited():
		return 1
	default:
		return 2
	}
}

// screenPriority exceeds that of every voice by more than ingest.LoudnessMargin.
const screenPriority = 3 * ingest.VoicePriority

func getPriority(now eventloop.Time, source *ingest.Microphone) float64 {
	if source.IsScreen {
		return screenPriority
	}
	return source.GetPriority(now)
}

// chooseSlot returns a slot for a source that has none, or -1 if the others are louder.
func (a *Slots) chooseSlot(now eventloop.Time, source *ingest.Microphone) int {
	isFull := !a.hasAllAudio() && a.countActive(now) >= min(max(int(a.link.Estimate.Scale(0.85)/StreamBitrate), 1), len(a.slots))
	best, bestScore := -1, 0.0
	for index := range a.slots {
		slot := &a.slots[index]
		var score float64
		switch {
		case slot.source != nil && slot.source.IsAudible(now):
			score = getPriority(now, source) - getPriority(now, slot.source) - ingest.LoudnessMargin
		case isFull:
		case a.video.GetSlotMember(index) == source.GetMemberID() && !source.IsScreen:
			return index
		default:
			// The slot that has been idle longest displaces the least recent speaker's tile.
			score = screenPriority + now.Sub(slot.timeline.SendTime).Seconds()
		}
		if score > bestScore {
			best, bestScore = index, score
		}
	}
	return best
}

// exceedsLink reports whether the active sources do not fit the estimate, and source has the lowest priority of them.
// Its threshold is above that of chooseSlot, so that a source does not come and go.
func (a *Slots) exceedsLink(now eventloop.Time, source *ingest.Microphone) bool {
	if source.IsScreen {
		return a.link.Estimate < screenStopEstimate || a.link.Estimate < screenStartEstimate && a.FindSlot(source) < 0
	}
	maxCount := max(int(a.link.Estimate/StreamBitrate), 1)
	if maxCount >= len(a.slots) {
		return false
	}
	higherCount := 0
	for index := range a.slots {
		if other := a.slots[index].source; other != nil && other != source && other.IsActive(now) && other.GetPriority(now) >= source.GetPriority(now) {
			higherCount++
		}
	}
	return higherCount >= maxCount
}

// ForwardFrame sends f if its source has or gets a slot.
func (a *Slots) ForwardFrame(now eventloop.Time, source *ingest.Microphone, f *ingest.AudioFrame) {
	// The audio that has waited through a stall is of no use, and would fill the link ahead of a new owner's.
	if now.Sub(f.CaptureTime) > audioRepairAge && a.client.HasJustStalled(now, connection.LongStallThreshold) {
		return
	}
	if !a.hasAllAudio() && a.exceedsLink(now, source) {
		a.RemoveSource(source)
		return
	}
	index := a.FindSlot(source)
	// A source moves to the slot that is paired with its video only after a silence.
	if index < 0 || now.Sub(a.slots[index].timeline.SendTime) > ingest.HangoverTime {
		a.RemoveSource(source)
		if index = a.chooseSlot(now, source); index < 0 {
			return
		}
		a.bindSource(now, &a.slots[index], source, f)
	} else if slot := &a.slots[index]; f.Sequence+slot.sequenceOffset > slot.highestSequence+maxAudioGap {
		a.bindSource(now, slot, source, f)
	}
	a.sendFrame(now, index, f)
}

// ForwardRecentFrames sends the stored frames of source that can still be played, oldest first. It omits those that
// were due here before the takeover, which the previous owner may have forwarded.
func (a *Slots) ForwardRecentFrames(now eventloop.Time, source *ingest.Microphone) {
	if !source.IsPublished || !source.IsAudible(now) {
		return
	}
	last, startTime := source.GetHighestSequence(), a.client.TakeoverTime.Add(-source.GetPresentDelay())
	for sequence := max(last-maxAudioGap, 0) + 1; sequence <= last; sequence++ {
		if f := source.GetFrame(sequence); f != nil && f.CaptureTime >= startTime && a.link.GetSlack(now, f.CaptureTime) > 0 {
			a.ForwardFrame(now, source, f)
		}
	}
}

func (a *Slots) bindSource(now eventloop.Time, slot *slotState, source *ingest.Microphone, f *ingest.AudioFrame) {
	// The frames before f may have been lost on the uplink, and be repaired later.
	first := f.Sequence
	for first > f.Sequence-3 && source.GetFrame(first-1) == nil && source.HasMissingFrames() {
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
	slot.timeline.BindSource(&source.Clock, f.Timestamp, a.client.Config.RoomOpenTime, now)
	const frameTicks = profile.AudioClockRate / 50
	slot.timeline.Offset = max(slot.timeline.Offset, slot.timeline.Latest+(f.Sequence-first+1)*frameTicks-f.Timestamp)
}

func (a *Slots) sendFrame(now eventloop.Time, index int, f *ingest.AudioFrame) {
	slot := &a.slots[index]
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
	timestamp := f.Timestamp + slot.timeline.Offset
	header := rtppacket.Header{
		SSRC: a.client.Config.Epoch.GetAudioSSRC(index), Sequence: uint16(sequence), Timestamp: uint32(timestamp),
		PayloadType: profile.PayloadTypeOpus, Marker: f.HasMarker || sequence == slot.firstSequence,
		HasCSRC: true, CSRC: uint32(slot.source.GetMemberID()), IsScreenAudio: slot.source.IsScreen,
	}
	a.link.AddExtensions(now, &header)
	a.link.AddCaptureExtension(now, &header, &slot.timeline)
	var storage [2]red.Block
	var copies []red.Block
	if a.link.IsLossy() {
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
	if !a.link.HasHeadroom(now, len(data), transmit.ControlReserve) {
		*stored = audioPacket{data: data[:0]}
		return
	}
	*stored = audioPacket{sequence: sequence, data: data, captureTime: f.CaptureTime, copyCount: len(copies)}
	if sequence > slot.highestSequence {
		slot.age = now.Sub(f.CaptureTime)
	}
	slot.highestSequence, slot.timeline.Latest = max(slot.highestSequence, sequence), max(slot.timeline.Latest, timestamp)
	slot.timeline.CountPacket(now, len(f.Data))
	stored.transportSequence = uint16(a.link.History.GetNextSequence())
	a.link.SendRTP(now, data, nil, &transmit.Record{Kind: transmit.KindAudio, Slot: uint8(index), Sequence: uint16(sequence)})
	// No later packet repeats a frame that was repaired on the uplink, and it has no time for another repair.
	if sequence < slot.highestSequence && a.link.IsLossy() {
		a.requestResend(now.Add(transmit.DuplicateSpacing), uint8(index), uint16(sequence))
		a.requestResend(now.Add(3*transmit.DuplicateSpacing), uint8(index), uint16(sequence))
		a.link.Timer.SetNoLaterThan(now.Add(transmit.DuplicateSpacing))
	}
}

// collectCopies fills the end of storage with the frames just before f.
func (s *slotState) collectCopies(storage []red.Block, f *ingest.AudioFrame) []red.Block {
	start, byteCount := len(storage), len(f.Data)
	for sequence := f.Sequence - 1; start > 0 && sequence+s.sequenceOffset >= s.firstSequence; sequence-- {
		earlier := s.source.GetFrame(sequence)
		if earlier == nil || uint64(f.Timestamp-earlier.Timestamp) > red.MaxTimestampOffset {
			break
		}
		if byteCount += len(earlier.Data); byteCount > maxRedundancyBytes {
			break
		}
		start--
		storage[start] = red.Block{PayloadType: profile.PayloadTypeOpus, TimestampOffset: uint16(f.Timestamp - earlier.Timestamp), Data: earlier.Data}
	}
	return storage[start:]
}

// AppendSenderReports appends a report for each slot that is in use.
func (a *Slots) AppendSenderReports(compound []byte, now eventloop.Time) []byte {
	for index := range a.slots {
		compound = a.slots[index].timeline.AppendSenderReport(compound, now, a.client.Config.Epoch.GetAudioSSRC(index))
	}
	return compound
}
