package uplink

import (
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/codec/dependency"
	"github.com/curvato/steadycall/internal/media/codec/h264"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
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
func (s *Sender) getPayloadCapacity(extraHeaderSize int) int {
	capacity := maxPacketSize - maxHeaderSize - extraHeaderSize - rtppacket.RTXHeaderSize
	if s.chainRepeater.isPacketizing {
		return capacity - cachedExtensionSize
	}
	if s.config.HasULPFEC {
		capacity -= red.PrimaryHeaderSize + fec.MaxHeaderSize + maxHeaderSize - rtppacket.FixedHeaderSize
	}
	return capacity
}

// beginVideoPacket pushes a packet of frame that lacks only its codec payload.
func (s *Sender) beginVideoPacket(stream *stream, frame *VideoFrame) *storedPacket {
	packet := s.pushPacket(stream, s.getTimestamp(stream, frame.CaptureTime))
	packet.payloadType, packet.isKeyframe = stream.source.Codec.GetPayloadType(), frame.IsKeyframe
	packet.isCached = s.chainRepeater.isPacketizing
	// Like libwebrtc, the sender does not combine FEC with NACK for H.264.
	if s.config.HasULPFEC && !packet.isCached && stream.source.Codec != codec.H264 {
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
	splitter := newFrameSplitter(frame.Data, frame.SharedData, s.getPayloadCapacity(0)-vp8.MaxDescriptorSize)
	for splitter.remainingCount > 0 {
		packet := s.beginVideoPacket(stream, frame)
		packet.head = descriptor.Append(packet.head)
		splitter.moveFragment(packet)
		packet.marker, descriptor.IsFrameStart = splitter.remainingCount == 0, false
		s.pacer.countQueued(packet, 1)
	}
}

// frameNumbering identifies a sent frame to the frames that reference it.
type frameNumbering struct{ frameNumber, pictureID uint16 }

// frameDependencies writes the dependency descriptors of one frame.
type frameDependencies struct {
	dependency.Descriptor
	spatialLayerCount int
	hasStructure      bool
	pictureDiffs      vp9.ReferenceDiffs
}

// numberFrame records a frame and translates its ReferenceOffsets.
func (v *videoSource) numberFrame(frame *VideoFrame, pictureID uint16) frameDependencies {
	layer := &v.layers[frame.Layer]
	v.frameNumber++
	result := frameDependencies{spatialLayerCount: 1, hasStructure: frame.IsKeyframe}
	result.FrameNumber, result.IsFrameStart = v.frameNumber, true
	result.TemporalLayer = uint8(min(frame.TemporalLayer, dependency.TemporalLayerCount-1))
	for index, offset := range frame.ReferenceOffsets {
		if offset != 0 && !frame.IsKeyframe {
			reference := layer.recentFrames[(layer.frameCount-uint(offset))%MaxReferenceOffset]
			result.ReferenceDiffs[index] = v.frameNumber - reference.frameNumber
			result.pictureDiffs[index] = uint8(pictureID - reference.pictureID)
		}
	}
	layer.recentFrames[layer.frameCount%MaxReferenceOffset] = frameNumbering{v.frameNumber, pictureID}
	layer.frameCount++
	return result
}

// getMaxSize returns the most that the descriptor adds to a header, in the two-byte extension format.
func (d *frameDependencies) getMaxSize() int {
	const formatOverhead = 8
	var scratch [64]byte
	return len(d.Append(scratch[:0], d.spatialLayerCount, d.hasStructure)) + formatOverhead
}

func (d *frameDependencies) describePacket(packet *storedPacket, isFrameEnd bool) {
	d.IsFrameEnd = isFrameEnd
	packet.dependencyDescriptor = d.Append(packet.dependencyDescriptor, d.spatialLayerCount, d.hasStructure)
	d.IsFrameStart, d.hasStructure = false, false
}

func (s *Sender) packetizeVP9(video *videoSource, frame *VideoFrame) {
	stream := video.layers[0].stream
	if frame.CaptureTime != video.captureTime {
		video.captureTime = frame.CaptureTime
		stream.pictureID++
	}
	dependencies := video.numberFrame(frame, stream.pictureID)
	dependencies.SpatialLayer, dependencies.spatialLayerCount = uint8(frame.Layer), len(video.layers)
	isTopLayer := frame.Layer == len(video.layers)-1 || !video.layers[frame.Layer+1].isEncoding
	descriptor := vp9.Descriptor{
		PictureID: stream.pictureID & vp9.PictureIDMask, IsFrameStart: true, ReferenceDiffs: dependencies.pictureDiffs,
		SpatialLayer: dependencies.SpatialLayer, TemporalLayer: dependencies.TemporalLayer, IsSwitchingUpPoint: true,
		HasInterLayerReference: frame.IsKeyframe && frame.Layer > 0, IsNotInterLayerReference: isTopLayer || !frame.IsKeyframe,
	}
	resolutions := make([]vp9.Resolution, 0, MaxLayerCount)
	if descriptor.HasInterLayerReference {
		dependencies.ReferenceDiffs[0], dependencies.hasStructure = 1, false
	} else if frame.IsKeyframe {
		for _, layer := range video.Layers {
			resolutions = append(resolutions, vp9.Resolution{Width: uint16(layer.Width), Height: uint16(layer.Height)})
		}
	}
	splitter := newFrameSplitter(frame.Data, frame.SharedData, s.getPayloadCapacity(dependencies.getMaxSize())-vp9.MaxDescriptorSize)
	for splitter.remainingCount > 0 {
		packet := s.beginVideoPacket(stream, frame)
		descriptor.IsFrameEnd = splitter.remainingCount == 1
		packet.head, packet.marker = descriptor.Append(packet.head, resolutions), descriptor.IsFrameEnd && isTopLayer
		splitter.moveFragment(packet)
		dependencies.describePacket(packet, descriptor.IsFrameEnd)
		descriptor.IsFrameStart, resolutions = false, nil
		s.pacer.countQueued(packet, 1)
	}
}

func (s *Sender) packetizeH264(video *videoSource, frame *VideoFrame) {
	dependencies := video.numberFrame(frame, 0)
	packetizer := h264.NewPacketizer(frame.Data, s.getPayloadCapacity(dependencies.getMaxSize()))
	for packetizer.HasPayload() {
		packet := s.beginVideoPacket(video.layers[frame.Layer].stream, frame)
		packet.head = packetizer.AppendPayload(packet.head)
		packet.marker = !packetizer.HasPayload()
		dependencies.describePacket(packet, packet.marker)
		s.pacer.countQueued(packet, 1)
	}
}
