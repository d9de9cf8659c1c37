package downlink

import (
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/codec/h264"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const maxSpatialLayers = 4

// payloadHeader is what one packet's RTP header and payload descriptor say about its frame.
type payloadHeader struct {
	timestamp uint32
	csrc      uint32
	codec     codec.Video
	// isEmpty marks padding and FEC, which belong to no frame.
	isEmpty                          bool
	isFrameStart, isFrameEnd, marker bool
	// isKeyframe is set on the packet that starts a keyframe.
	isKeyframe bool
	// isScreen is valid in a keyframe with profile.ExtensionCapture.
	isScreen      bool
	pictureID     uint16
	temporalLayer uint8

	// For VP8, hasLayerIndices means that pictureID, tl0Index and temporalLayer are all valid.
	hasLayerIndices bool
	isLayerSync     bool
	tl0Index        uint8

	// These are VP9's.
	spatialLayer           uint8
	hasInterLayerReference bool
	referenceDiffs         vp9.ReferenceDiffs
}

// payloadParser holds the scratch space of the payload formats.
type payloadParser struct {
	structure vp9.Structure
	annexB    []byte
}

// parsePayload fills the zero value header and returns the packet's part of the frame, valid until the next call.
func (p *payloadParser) parsePayload(packet *rtppacket.Packet, capabilities *profile.Capabilities, header *payloadHeader) (data []byte, isValid bool) {
	header.timestamp, header.csrc, header.isScreen = packet.Timestamp, packet.CSRC, packet.IsScreen
	header.marker, header.isFrameEnd = packet.Marker, packet.Marker
	switch {
	case len(packet.Payload) == 0:
		header.isEmpty = true
		return nil, true
	case packet.PayloadType == profile.PayloadTypeVP8:
		return parseVP8(packet.Payload, header)
	case packet.PayloadType == profile.PayloadTypeVP9 && capabilities.HasVP9:
		return p.parseVP9(packet.Payload, header)
	case packet.PayloadType == profile.PayloadTypeH264 && capabilities.HasH264:
		return p.parseH264(packet.Payload, header)
	default:
		return nil, false
	}
}

func parseVP8(payload []byte, header *payloadHeader) (data []byte, isValid bool) {
	var descriptor vp8.Descriptor
	data, err := descriptor.Parse(payload)
	header.codec, header.isFrameStart = codec.VP8, descriptor.IsFrameStart
	header.isKeyframe = descriptor.IsFrameStart && vp8.IsKeyframe(data)
	header.hasLayerIndices = descriptor.HasPictureID && descriptor.HasTL0Index && descriptor.HasTemporalLayer
	header.isLayerSync, header.temporalLayer = descriptor.IsLayerSync, descriptor.TemporalLayer
	header.tl0Index, header.pictureID = descriptor.TL0Index, descriptor.PictureID
	return data, err == nil
}

// parseVP9 accepts flexible mode, the only one that a node sends.
func (p *payloadParser) parseVP9(payload []byte, header *payloadHeader) (data []byte, isValid bool) {
	var descriptor vp9.Descriptor
	data, err := descriptor.Parse(payload, &p.structure)
	header.codec, header.isFrameStart, header.isFrameEnd = codec.VP9, descriptor.IsFrameStart, descriptor.IsFrameEnd
	header.isKeyframe = descriptor.IsFrameStart && !descriptor.IsInterPicture && !descriptor.HasInterLayerReference
	header.pictureID, header.temporalLayer, header.spatialLayer = descriptor.PictureID, descriptor.TemporalLayer, descriptor.SpatialLayer
	header.hasInterLayerReference, header.referenceDiffs = descriptor.HasInterLayerReference, descriptor.ReferenceDiffs
	return data, err == nil && descriptor.IsFlexible && descriptor.SpatialLayer < maxSpatialLayers
}

func (p *payloadParser) parseH264(payload []byte, header *payloadHeader) (data []byte, isValid bool) {
	data, summary, err := h264.Depacketize(p.annexB[:0], payload)
	p.annexB = data
	header.codec, header.isFrameStart, header.isKeyframe = codec.H264, summary.IsFrameStart, summary.HasSPS
	header.isEmpty = !summary.HasEssentialUnit && !header.marker
	return data, err == nil
}
