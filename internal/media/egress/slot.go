package egress

import (
	"encoding/binary"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// slotHistorySize is the number of a slot's latest packets that a NACK can name.
	slotHistorySize = 512
	// minTimestampStep separates frames that were captured before one already sent.
	minTimestampStep = 8
	// playoutMargin covers the detection of a loss. Lip sync delays audio too, so maxPlayoutDelay keeps the call
	// conversational.
	playoutMargin   = 100 * time.Millisecond
	maxPlayoutDelay = 350 * time.Millisecond
	// playoutDelayCeiling leaves the receiver free to buffer more than the minimum.
	playoutDelayCeiling = 2 * time.Second
)

// videoSlot is one outgoing video SSRC with its RTX SSRC. Its sequence numbers
// are assigned as packets leave the pacer, so a dropped frame leaves no hole.
type videoSlot struct {
	index  int
	stream *stream

	timeline    slotTimeline
	numbering   ingest.FrameNumbering
	sequence    uint16
	rtxSequence uint16
	// generation changes when the packets sent so far stop being worth repair.
	generation   uint16
	keyframeTime eventloop.Time
	// keyframePacketCount is the packets of the latest keyframe that feedback has not acknowledged.
	keyframePacketCount int
	// playoutDelay is in rtppacket.PlayoutDelayUnit.
	playoutDelay    uint16
	hasPlayoutDelay bool
	protector       protector
	// transportSequences maps the slot's sequence numbers to the downlink's history.
	transportSequences [slotHistorySize]uint16
}

// beginFrame numbers the next frame of the slot's stream.
func (v *videoSlot) beginFrame(now eventloop.Time, f *ingest.Frame, isHidden bool) {
	r := v.stream.receiver
	if f.Temporal == 0 {
		v.stream.tile.bindTimeline(now, &v.timeline, f)
	}
	if f.IsKey {
		v.generation++
		v.keyframeTime = now
	}
	f.Codec.NumberFrame(f, &v.numbering)
	v.assignTimestamp(now, f, isHidden)
	v.stream.sentCaptureTime = max(v.stream.sentCaptureTime, f.CaptureTime)
	if f.Temporal == 0 && r.config.Capabilities.HasPlayoutDelay {
		v.playoutDelay = uint16(v.stream.tile.getPlayoutDelay() / rtppacket.PlayoutDelayUnit)
		v.hasPlayoutDelay = v.hasPlayoutDelay || v.playoutDelay > 0
	}
}

// assignTimestamp sets timeline.latest to the outgoing timestamp of f. One that is raised above the slot's previous
// timestamp would misorder f among the tile's fallback frames, so it gets HiddenTimestampBit.
func (v *videoSlot) assignTimestamp(now eventloop.Time, f *ingest.Frame, isHidden bool) {
	timestamp := f.Timestamp + v.timeline.offset
	earliest := v.timeline.latest&^profile.HiddenTimestampBit + minTimestampStep
	v.timeline.latest = max(timestamp, earliest) &^ profile.HiddenTimestampBit
	if v.stream.isFallback {
		v.timeline.latest = parity.LabelTimestamp(timestamp, earliest, getFrameKind(f), v.numbering.TL0Index)
	}
	if isHidden || (timestamp < earliest || f.CaptureTime < v.stream.tile.startTime) && v.stream.tile.isMerged(now) {
		v.timeline.latest |= profile.HiddenTimestampBit
		if v.stream.tile.fallback != nil {
			v.stream.tile.extendCover(now)
		}
	}
}

// handleKeyframeDelivery takes the first acknowledgement of a keyframe's packet.
func (v *videoSlot) handleKeyframeDelivery(generation uint16) {
	if generation != v.generation || v.stream == nil {
		return
	}
	v.keyframePacketCount--
	if v.keyframePacketCount == 0 {
		v.stream.hasDeliveredKeyframe = true
	}
}

// sendMedia sends the next packet of f, the first frame in the queue of s.
func (d *downlink) sendMedia(now eventloop.Time, s *stream, f *ingest.Frame) {
	cut := s.queue[0].cut
	if s.packetIndex == 0 {
		if f.IsKey && s.nextSlot != nil {
			s.view.completeMove(s)
		}
		s.slot.beginFrame(now, f, s.queue[0].isHidden || s.isFallback && f.PrecedesTakeover)
		if f.IsKey {
			s.slot.keyframePacketCount = f.GetPacketCount(cut)
		}
		d.planProtection(now, s.slot, f, cut)
	}
	slot := s.slot
	slot.sequence++
	slot.transportSequences[slot.sequence%slotHistorySize] = uint16(d.history.GetNextSequence())
	record := sentPacket{
		kind: sentVideo, isKey: f.IsKey, temporal: uint8(f.Temporal), cut: cut, slot: uint8(slot.index),
		sequence: slot.sequence, generation: slot.generation,
		frame: f.GetToken(), packetIndex: uint16(s.packetIndex), timestamp: uint32(slot.timeline.latest),
		numbering: slot.numbering,
		sendTime:  now, latestCopy: uint16(d.history.GetNextSequence()), isReplayed: s.replay.isReplaying,
	}
	payload := f.GetPayload(cut, s.packetIndex)
	slot.timeline.countPacket(now, len(payload))
	header := d.buildVideoHeader(now, &record, f, false)
	if slot.protector.repairCount > 0 {
		slot.protector.encoder.AddPacket(header, payload)
	} else if d.batch.isEnabled {
		payload = d.padToSegment(now, header, payload)
	}
	d.sendRTP(now, header, payload, &record)
	s.advancePacket(f, record.latestCopy)
	if s.packetIndex == 0 {
		d.sendProtection(now, slot)
	}
}

// buildVideoHeader returns everything that precedes the payload of a packet or of its retransmission.
func (d *downlink) buildVideoHeader(now eventloop.Time, record *sentPacket, f *ingest.Frame, isRTX bool) []byte {
	r := d.receiver
	slot, epoch, codec := r.view.slots[record.slot], r.room.epoch, f.Codec
	mediaType, rtxType := codec.GetPayloadTypes()
	header := &r.engine.videoHeader
	*header = rtppacket.Header{
		SSRC: epoch.GetVideoSSRC(slot.index), Sequence: record.sequence, Timestamp: record.timestamp, PayloadType: mediaType,
		Marker: int(record.packetIndex) == f.GetPacketCount(record.cut)-1,
	}
	if f.IsKey || f.FollowsKeyframe {
		header.HasCSRC, header.CSRC = true, uint32(f.Stream.Track.ID.MemberID)
	}
	d.addExtensions(now, header)
	if f.Temporal == 0 && slot.hasPlayoutDelay {
		header.MinPlayoutDelay, header.MaxPlayoutDelay = slot.playoutDelay,
			uint16(playoutDelayCeiling/rtppacket.PlayoutDelayUnit)
		header.AddExtension(profile.ExtensionPlayoutDelay)
	}
	var prefix []byte
	if isRTX {
		slot.rtxSequence++
		header.SSRC, header.Sequence, header.PayloadType = epoch.GetRTXSSRC(slot.index), slot.rtxSequence, rtxType
		prefix = binary.BigEndian.AppendUint16(r.engine.payloadPrefix[:0], record.sequence)
	} else if slot.protector.repairCount > 0 {
		header.PayloadType, prefix = profile.PayloadTypeVideoRED, red.AppendPrefix(r.engine.payloadPrefix[:0], mediaType)
	}
	r.engine.header = codec.AppendHeader(r.engine.header[:0], header, prefix, f, int(record.packetIndex), record.numbering)
	return r.engine.header
}

// maxPaddingSize is the most padding that one RTP packet can declare.
const maxPaddingSize = 255

var padding = rtppacket.AppendPadding(nil, maxPaddingSize)

// sendPadding sends a packet with no media, for a probe while no video is forwarded.
func (d *downlink) sendPadding(now eventloop.Time) {
	r := d.receiver
	slot := r.view.slots[0]
	slot.rtxSequence++
	header := rtppacket.Header{
		SSRC: r.room.epoch.GetRTXSSRC(0), Sequence: slot.rtxSequence, Timestamp: uint32(slot.timeline.latest),
		PayloadType: profile.PayloadTypeVP8RTX, PaddingSize: maxPaddingSize,
	}
	d.addExtensions(now, &header)
	r.engine.header = header.Append(r.engine.header[:0])
	d.sendRTP(now, r.engine.header, padding, &sentPacket{kind: sentPadding})
}
