package uplink

import (
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// maxHeaderSize covers the extension block with transport sequence number, absolute send time, MID and RID.
const maxHeaderSize = rtppacket.FixedHeaderSize + 16

// frameSplitter cuts a frame into fragments whose sizes differ by at most one byte.
type frameSplitter struct {
	data, sharedData []byte
	remainingCount   int
}

func newFrameSplitter(data, sharedData []byte, maxFragmentSize int) frameSplitter {
	return frameSplitter{data, sharedData, (len(data) + len(sharedData) + maxFragmentSize - 1) / maxFragmentSize}
}

// moveFragment appends the next fragment to the packet's payload.
func (f *frameSplitter) moveFragment(packet *storedPacket) {
	size := (len(f.data) + len(f.sharedData)) / f.remainingCount
	copiedSize := min(size, len(f.data))
	packet.head, f.data = append(packet.head, f.data[:copiedSize]...), f.data[copiedSize:]
	packet.tail, f.sharedData = f.sharedData[:size-copiedSize], f.sharedData[size-copiedSize:]
	f.remainingCount--
}

// getPayloadCapacity returns the payload size that keeps a packet, its
// retransmission and its FEC packets within maxPacketSize.
func (s *Sender) getPayloadCapacity() int {
	capacity := maxPacketSize - maxHeaderSize - rtppacket.RTXHeaderSize
	if s.config.HasULPFEC {
		capacity -= red.PrimaryHeaderSize + fec.MaxHeaderSize + maxHeaderSize - rtppacket.FixedHeaderSize
	}
	return capacity
}

// beginVideoPacket pushes a packet of frame that lacks only its codec payload.
func (s *Sender) beginVideoPacket(stream *stream, frame *VideoFrame) *storedPacket {
	packet := s.pushPacket(stream, s.getTimestamp(stream, frame.CaptureTime))
	packet.payloadType, packet.isKeyframe = stream.source.Codec.GetPayloadType(), frame.IsKeyframe
	if s.config.HasULPFEC {
		packet.head = red.AppendPrefix(packet.head, packet.payloadType)
		packet.payloadType, packet.isProtected = profile.PayloadTypeVideoRED, frame.TemporalLayer == 0
	}
	return packet
}

func (s *Sender) packetizeVP8(stream *stream, frame *VideoFrame) {
	if frame.TemporalLayer == 0 {
		stream.tl0Index++
	}
	stream.pictureID++
	descriptor := vp8.Descriptor{
		IsFrameStart: true, IsNonReference: frame.IsNonReference,
		HasPictureID: true, PictureID: stream.pictureID & vp8.PictureIDMask,
		HasTL0Index: true, TL0Index: stream.tl0Index,
		HasTemporalLayer: true, TemporalLayer: uint8(frame.TemporalLayer), IsLayerSync: frame.IsLayerSync || frame.IsKeyframe,
	}
	splitter := newFrameSplitter(frame.Data, frame.SharedData, s.getPayloadCapacity()-vp8.MaxDescriptorSize)
	for splitter.remainingCount > 0 {
		packet := s.beginVideoPacket(stream, frame)
		packet.head = descriptor.Append(packet.head)
		splitter.moveFragment(packet)
		packet.marker, descriptor.IsFrameStart = splitter.remainingCount == 0, false
		s.pacer.countQueued(packet, 1)
	}
}
