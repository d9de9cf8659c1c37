package transmit

import (
	"encoding/binary"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

const (
	// slotHistorySize is the number of a slot's latest packets that a NACK can name.
	slotHistorySize = 512
	// playoutDelayCeiling leaves the receiver free to buffer more than the minimum.
	playoutDelayCeiling = 2 * time.Second
)

// MaxPaddingSize is the most padding that one RTP packet can declare.
const MaxPaddingSize = 255

var padding = rtppacket.AppendPadding(nil, MaxPaddingSize)

// VideoStream is one video SSRC with its RTX SSRC. Its sequence numbers
// are assigned as packets leave the pacer, so a dropped frame leaves no hole.
type VideoStream struct {
	Index       int
	Timeline    capture.Timeline
	Numbering   frames.Numbering
	sequence    uint16
	rtxSequence uint16
	// Generation changes when the packets sent so far stop being worth repair.
	Generation uint16
	// playoutDelay is in rtppacket.PlayoutDelayUnit.
	playoutDelay    uint16
	hasPlayoutDelay bool
	// transportSequences maps the stream's sequence numbers to the link's history. It is nil until the first
	// video packet, since most slots carry none.
	transportSequences *[slotHistorySize]uint16
	protector          protector
}

// SetPlayoutDelay applies to the base frames from the next one.
func (s *VideoStream) SetPlayoutDelay(delay time.Duration) {
	s.playoutDelay = uint16(delay / rtppacket.PlayoutDelayUnit)
	s.hasPlayoutDelay = s.hasPlayoutDelay || s.playoutDelay > 0
}

// PrefetchNext loads what the stream's next packet writes in transportSequences.
func (s *VideoStream) PrefetchNext() {
	if s.transportSequences != nil {
		prefetch.Object(&s.transportSequences[(s.sequence+1)%slotHistorySize])
	}
}

// FindVideoPacket returns the record and transport sequence number of the packet of stream with sequence, or nil.
func (l *Link) FindVideoPacket(stream *VideoStream, sequence uint16) (*Record, uint16) {
	if stream.transportSequences == nil {
		return nil, 0
	}
	transportSequence := stream.transportSequences[sequence%slotHistorySize]
	record := l.FindPacket(transportSequence)
	if record == nil || record.Kind != KindVideo || int(record.Slot) != stream.Index || record.Sequence != sequence {
		return nil, 0
	}
	return record, transportSequence
}

// SendVideo sends one packet of f for the first time, and returns its transport sequence number. isBatched pads it
// to the size of the packet before it.
func (l *Link) SendVideo(now eventloop.Time, stream *VideoStream, f *frames.Frame, cut frames.Cut, packetIndex int, isBatched bool) uint16 {
	transportSequence := uint16(l.History.GetNextSequence())
	stream.sequence++
	if stream.transportSequences == nil {
		stream.transportSequences = new([slotHistorySize]uint16)
	}
	stream.transportSequences[stream.sequence%slotHistorySize] = transportSequence
	record := Record{
		Kind: KindVideo, IsKey: f.IsKey, Temporal: uint8(f.Temporal), Cut: cut, Slot: uint8(stream.Index),
		Sequence: stream.sequence, Generation: stream.Generation, Frame: f.GetToken(), PacketIndex: uint16(packetIndex),
		Timestamp: uint32(stream.Timeline.Latest), Numbering: stream.Numbering, SendTime: now, LatestCopy: transportSequence,
	}
	payload := f.GetPayload(cut, packetIndex)
	stream.Timeline.CountPacket(now, len(payload))
	header := l.buildVideoHeader(now, stream, &record, f, false)
	if stream.protector.repairCount > 0 {
		stream.protector.encoder.AddPacket(header, payload)
	} else if isBatched {
		payload = l.padToSegment(now, header, payload)
	}
	l.SendRTP(now, header, payload, &record)
	return transportSequence
}

// ResendVideo sends the packet of f with the given transport sequence number again, as RTX.
func (l *Link) ResendVideo(now eventloop.Time, stream *VideoStream, transportSequence uint16, f *frames.Frame) {
	record := l.FindPacket(transportSequence)
	record.CopyCount++
	record.DuplicateCount++
	record.SendTime, record.LatestCopy = now, uint16(l.History.GetNextSequence())
	header, payload := l.buildVideoHeader(now, stream, record, f, true), f.GetPayload(record.Cut, int(record.PacketIndex))
	l.SendRTP(now, header, payload, &Record{Kind: KindCopy, Sequence: transportSequence})
}

// buildVideoHeader returns everything that precedes the payload of a packet or of its retransmission.
func (l *Link) buildVideoHeader(now eventloop.Time, stream *VideoStream, record *Record, f *frames.Frame, isRTX bool) []byte {
	worker, epoch := l.client.Worker, l.client.Config.Epoch
	mediaType, rtxType := f.Codec.GetPayloadTypes()
	header := &worker.VideoHeader
	*header = rtppacket.Header{
		SSRC: epoch.GetVideoSSRC(stream.Index), Sequence: record.Sequence, Timestamp: record.Timestamp, PayloadType: mediaType,
		Marker: int(record.PacketIndex) == f.GetPacketCount(record.Cut)-1,
	}
	if f.IsKey {
		header.HasCSRC, header.CSRC, header.IsScreen = true, uint32(f.MemberID), f.IsScreen
		// The capture extension marks a screen too, and a packet has no room for both.
		if f.IsScreen && !l.client.Config.Capabilities.HasCapture {
			header.SecondCSRC = profile.ScreenCSRC
		}
	}
	l.AddExtensions(now, header)
	l.AddCaptureExtension(now, header, &stream.Timeline)
	if f.Temporal == 0 && stream.hasPlayoutDelay {
		header.MinPlayoutDelay, header.MaxPlayoutDelay = stream.playoutDelay, uint16(playoutDelayCeiling/rtppacket.PlayoutDelayUnit)
		header.AddExtension(profile.ExtensionPlayoutDelay)
	}
	var prefix []byte
	if isRTX {
		stream.rtxSequence++
		header.SSRC, header.Sequence, header.PayloadType = epoch.GetRTXSSRC(stream.Index), stream.rtxSequence, rtxType
		prefix = binary.BigEndian.AppendUint16(worker.PayloadPrefix[:0], record.Sequence)
	} else if stream.protector.repairCount > 0 {
		header.PayloadType, prefix = profile.PayloadTypeVideoRED, red.AppendPrefix(worker.PayloadPrefix[:0], mediaType)
	}
	worker.Header = f.Codec.AppendHeader(worker.Header[:0], header, prefix, f, int(record.PacketIndex), record.Numbering)
	return worker.Header
}

// padToSegment returns the payload with the padding that makes the packet as
// large as the one before it, if that is possible, and marks the header.
func (l *Link) padToSegment(now eventloop.Time, header, payload []byte) []byte {
	const paddingFlag = 0x20
	size := len(header) + len(payload)
	paddingSize := l.segmentSize - size
	if l.segmentTime != now || paddingSize <= 0 || paddingSize > MaxPaddingSize {
		l.segmentSize, l.segmentTime = size, now
		return payload
	}
	header[0] |= paddingFlag
	worker := l.client.Worker
	worker.PaddedPayload = rtppacket.AppendPadding(append(worker.PaddedPayload[:0], payload...), uint8(paddingSize))
	return worker.PaddedPayload
}

// SendPadding sends a packet with no media on the RTX SSRC of stream, for a probe while no video is forwarded.
func (l *Link) SendPadding(now eventloop.Time, stream *VideoStream) {
	stream.rtxSequence++
	header := rtppacket.Header{
		SSRC: l.client.Config.Epoch.GetRTXSSRC(stream.Index), Sequence: stream.rtxSequence, Timestamp: uint32(stream.Timeline.Latest),
		PayloadType: profile.PayloadTypeVP8RTX, PaddingSize: MaxPaddingSize,
	}
	l.AddExtensions(now, &header)
	worker := l.client.Worker
	worker.Header = header.Append(worker.Header[:0])
	l.SendRTP(now, worker.Header, padding, &Record{Kind: KindPadding})
}
