package forwarder

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// codec maps one incoming video stream onto the frame model, and frames back onto packets.
type codec interface {
	// parsePacket returns the part of the payload that belongs in frame.data.
	parsePacket(packet *rtppacket.Packet, info *packetInfo) (data []byte, err error)
	// resolveFrame sets the references of a complete frame. isContiguous means
	// that no sequence number is missing since the last committed frame.
	resolveFrame(f *frame, isContiguous bool) resolution
	// commitFrame moves past f and every earlier frame. If f is forwardable it
	// has an id, and commitFrame sets its packetEnds.
	commitFrame(f *frame, result resolution)
	// numberFrame advances a slot's numbering to its next frame, f.
	numberFrame(f *frame, numbering *frameNumbering)
	// appendHeader completes header for one packet of f and appends it, then
	// prefix, then the payload descriptor.
	appendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *frame, packetIndex int, numbering frameNumbering) []byte
	// getPayloadTypes returns the payload types of the codec and of its retransmissions.
	getPayloadTypes() (media, rtx uint8)
	// isSupported reports whether a receiver negotiated the codec.
	isSupported(capabilities profile.Capabilities) bool
}

// packetInfo is what a codec reads from one packet. frameInfo need only be
// complete in a frame's first packet.
type packetInfo struct {
	frameInfo

	isFirst bool
	isLast  bool
}

// resolution describes a complete frame against those committed before it.
type resolution struct {
	// isNext means that no frame is missing before this one.
	isNext bool
	// isDecodable means that the frame depends on no missing or skipped frame.
	isDecodable bool
}

// frameNumbering is the codec-level numbering of one outgoing frame. It is
// continuous within a slot, across layers and sources.
type frameNumbering struct {
	pictureID uint16
	tl0Index  uint8
}

// newCodec returns nil for a payload type that is not a video codec.
func newCodec(payloadType uint8) codec {
	if payloadType == profile.PayloadTypeVP8 {
		return &vp8Codec{}
	}
	return nil
}

// getRepairedPayloadType returns the payload type that an RTX payload type carries.
func getRepairedPayloadType(rtxPayloadType uint8) uint8 { return rtxPayloadType - 1 }
