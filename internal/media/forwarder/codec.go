package forwarder

import (
	videocodec "github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// codec maps one incoming video stream onto the frame model, and frames back onto packets.
type codec interface {
	// parsePacket returns the part of the payload that belongs in frame.data,
	// valid until the next call. A packet with none belongs to no frame.
	parsePacket(packet *rtppacket.Packet, info *packetInfo) (data []byte, err error)
	// resolveFrame sets the references of a complete frame. isContiguous means
	// that no sequence number is missing since the last committed frame of its layer.
	resolveFrame(f *frame, isContiguous bool) resolution
	// commitFrame moves past f and every earlier frame of its layer. If f is forwardable it
	// has an id, and commitFrame sets its packetEnds.
	commitFrame(f *frame, result resolution)
	// numberFrame advances a slot's numbering to its next frame, f.
	numberFrame(f *frame, numbering *frameNumbering)
	// appendHeader completes header, but for its marker, for one packet of f and appends it, then
	// prefix, then the payload descriptor.
	appendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *frame, packetIndex int, numbering frameNumbering) []byte
	// getPayloadTypes returns the payload types of the codec and of its retransmissions.
	getPayloadTypes() (media, rtx uint8)
	// isSupported reports whether a receiver negotiated the codec.
	isSupported(capabilities profile.Capabilities) bool
	// needsEveryPacket reports whether a receiver waits for a lost packet even
	// if no later frame depends on it, because the format does not number frames.
	needsEveryPacket() bool
}

// packetInfo is what a codec reads from one packet. frameInfo need only be
// complete in a frame's first packet.
type packetInfo struct {
	frameInfo

	isFirst bool
	isLast  bool
	// dependencyDescriptor aliases the packet, and is empty if that has none.
	dependencyDescriptor []byte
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
	// pictureOffset is pictureID less the sender's, for VP9.
	pictureOffset uint16
	tl0Index      uint8
}

// baseCodec is the part that all codecs share.
type baseCodec struct {
	kind videocodec.Video
	pool *framePool
	// graph is nil until a frame has a dependency descriptor.
	graph *frameGraph
}

func newCodec(kind videocodec.Video, pool *framePool) codec {
	switch base := (baseCodec{kind: kind, pool: pool}); kind {
	case videocodec.VP9:
		return &vp9Codec{baseCodec: base}
	case videocodec.H264:
		return &h264Codec{baseCodec: base}
	default:
		return &vp8Codec{baseCodec: base}
	}
}

func (c *baseCodec) getPayloadTypes() (media, rtx uint8) {
	return c.kind.GetPayloadType(), videocodec.GetRTXPayloadType(c.kind.GetPayloadType())
}

func (c *baseCodec) isSupported(capabilities profile.Capabilities) bool {
	return c.kind.IsSupported(capabilities)
}

func (c *baseCodec) needsEveryPacket() bool { return c.kind == videocodec.H264 }

// isRTXPayloadType reports whether payloadType carries retransmissions of video.
func isRTXPayloadType(payloadType uint8) bool {
	original := videocodec.GetOriginalPayloadType(payloadType)
	_, isVideo := videocodec.ParsePayloadType(original)
	return isVideo || original == profile.PayloadTypeVideoRED
}
