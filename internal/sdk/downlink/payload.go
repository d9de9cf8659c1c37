package downlink

import (
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// payloadHeader is what one packet's RTP header and payload descriptor say about its frame.
type payloadHeader struct {
	timestamp uint32
	csrc      uint32
	codec     codec.Video
	// isEmpty marks padding and FEC, which belong to no frame.
	isEmpty                  bool
	isFrameStart, isFrameEnd bool
	// isKeyframe is set on the packet that starts a keyframe.
	isKeyframe bool

	// hasLayerIndices means that pictureID, tl0Index and temporalLayer are all valid.
	hasLayerIndices bool
	isLayerSync     bool
	temporalLayer   uint8
	tl0Index        uint8
	pictureID       uint16
}

// parse fills the zero header h from packet and returns the packet's part of the frame.
func (h *payloadHeader) parse(packet *rtppacket.Packet, _ *profile.Capabilities) (data []byte, isValid bool) {
	h.timestamp, h.csrc = packet.Timestamp, packet.CSRC
	if len(packet.Payload) == 0 {
		h.isEmpty = true
		return nil, true
	}
	if packet.PayloadType != profile.PayloadTypeVP8 {
		return nil, false
	}
	var descriptor vp8.Descriptor
	data, err := descriptor.Parse(packet.Payload)
	h.codec = codec.VP8
	h.isFrameStart, h.isFrameEnd = descriptor.IsFrameStart, packet.Marker
	h.isKeyframe = descriptor.IsFrameStart && vp8.IsKeyframe(data)
	h.hasLayerIndices = descriptor.HasPictureID && descriptor.HasTL0Index && descriptor.HasTemporalLayer
	h.isLayerSync, h.temporalLayer = descriptor.IsLayerSync, descriptor.TemporalLayer
	h.tl0Index, h.pictureID = descriptor.TL0Index, descriptor.PictureID
	return data, err == nil
}
