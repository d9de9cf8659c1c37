package frames

import (
	videocodec "github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// Codec maps one incoming video stream onto the frame model, and frames back onto packets.
type Codec interface {
	// ParsePacket returns the part of the payload that belongs in frame.data,
	// valid until the next call. A packet with none belongs to no frame.
	ParsePacket(packet *rtppacket.Packet, info *PacketInfo) (data []byte, err error)
	// ResolveFrame sets the references of a complete frame. isContiguous means
	// that no sequence number is missing since the last committed frame of its layer.
	ResolveFrame(f *Frame, isContiguous bool) resolution
	// CommitFrame moves past f and every earlier frame of its layer. If f is forwardable it
	// has an id, and CommitFrame sets its PacketEnds.
	CommitFrame(f *Frame, result resolution)
	// NumberFrame advances a slot's numbering to its next frame, f.
	NumberFrame(f *Frame, numbering *Numbering)
	// AppendHeader completes header, but for its marker, for one packet of f and appends it, then
	// prefix, then the payload descriptor.
	AppendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *Frame, packetIndex int, numbering Numbering) []byte
	// GetPayloadTypes returns the payload types of the codec and of its retransmissions.
	GetPayloadTypes() (media, rtx uint8)
	// IsSupported reports whether a receiver negotiated the codec.
	IsSupported(capabilities profile.Capabilities) bool
	// NeedsEveryPacket reports whether a receiver waits for a lost packet even
	// if no later frame depends on it, because the format does not number frames.
	NeedsEveryPacket() bool
}

// PacketInfo is what a codec reads from one packet. Info need only be
// complete in a frame's first packet.
type PacketInfo struct {
	Info

	IsFirst bool
	IsLast  bool
	// DependencyDescriptor aliases the packet, and is empty if that has none.
	DependencyDescriptor []byte
}

// resolution describes a complete frame against those committed before it.
type resolution struct {
	// IsNext means that no frame is missing before this one.
	IsNext bool
	// IsDecodable means that the frame depends on no missing or skipped frame.
	IsDecodable bool
}

// Numbering is the codec-level numbering of one outgoing frame. It is
// continuous within a slot, across layers and sources.
type Numbering struct {
	PictureID uint16
	// pictureOffset is PictureID less the sender's, for VP9.
	pictureOffset uint16
	Tl0Index      uint8
}

// baseCodec is the part that all codecs share.
type baseCodec struct {
	kind videocodec.Video
	pool *Pool
	// graph is nil until a frame has a dependency descriptor.
	graph *frameGraph
}

// NewCodec returns the state of one incoming stream of the given kind.
func NewCodec(kind videocodec.Video, pool *Pool) Codec {
	switch base := (baseCodec{kind: kind, pool: pool}); kind {
	case videocodec.VP9:
		return &vp9Codec{baseCodec: base}
	case videocodec.H264:
		return &h264Codec{baseCodec: base}
	default:
		return &vp8Codec{baseCodec: base}
	}
}

func (c *baseCodec) GetPayloadTypes() (media, rtx uint8) {
	return c.kind.GetPayloadType(), videocodec.GetRTXPayloadType(c.kind.GetPayloadType())
}

func (c *baseCodec) IsSupported(capabilities profile.Capabilities) bool {
	return c.kind.IsSupported(capabilities)
}

func (c *baseCodec) NeedsEveryPacket() bool { return c.kind == videocodec.H264 }
