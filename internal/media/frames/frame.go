package frames

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// FrameLifetime is how long a frame can be sent or repaired.
	FrameLifetime = 1500 * time.Millisecond
	// MaxFrameSize bounds one encoded frame, in bytes.
	MaxFrameSize = 1 << 20
	// MaxPayloadSize leaves room, within a 1,200-byte RTP packet, for the
	// header with its extensions, the payload descriptor and the RTX header.
	MaxPayloadSize = 1152
	maxReferences  = 4
	// maxRecutPackets excludes frames whose packet size one more packet barely changes.
	maxRecutPackets = 8
)

// PacketHeaderSize is the typical overhead of a forwarded packet, from IP to payload descriptor.
const PacketHeaderSize = 74

// ID numbers the decodable frames of one track, from 1.
type ID uint32

// Frame is the codec-independent model of one encoded frame. One copy serves
// every receiver and every retransmission.
type Frame struct {
	// generation changes when the frame is recycled, which invalidates each Handle.
	generation uint32
	// poolIndex is the frame's index in Pool.slabs.
	poolIndex uint32
	Codec     Codec
	// CaptureTime is on the node's clock.
	CaptureTime eventloop.Time
	ExpiryTime  eventloop.Time
	Data        []byte

	Info

	ID ID
	// References are the frames that must have been forwarded before this one.
	References     [maxReferences]ID
	ReferenceCount int
	// Clock is that of the stream that carried the frame, and identifies that stream.
	Clock *capture.Clock
	// Timestamp is the sender's unwrapped RTP timestamp.
	Timestamp int64
	// PrefetchTime is when data was last prefetched.
	PrefetchTime eventloop.Time
	// PacketEnds are the offsets in data at which the outgoing payloads end.
	PacketEnds []int32
	// packetEndStorage is the initial memory of PacketEnds.
	packetEndStorage [4]int32
	// IsCutFreely means that a packet may end at any byte of data.
	IsCutFreely bool
	// WasQueued means that some tile has accepted the frame.
	WasQueued bool
	// IsScreen and MemberID name the source.
	IsScreen bool
	MemberID protocol.MemberID

	// DependencyDescriptor is from the first packet, and number is the frame number in it, or 0.
	DependencyDescriptor []byte
	number               int64
	// vp9Picture is the unwrapped picture ID, and vp9Parts lists the spatial layers in data, lowest first.
	vp9Picture int64
	vp9Parts   []vp9Part
}

// Info is what a codec reads from a frame's packets.
type Info struct {
	IsKey bool
	// IsCached is for a frame with profile.ExtensionCached. It fills the cache, and is offered to no tile.
	IsCached bool
	// Layer is the simulcast or spatial layer, and temporal the temporal layer.
	Layer    int
	Temporal int
	// Spatial is the index of layer within its stream, which is 0 for simulcast.
	Spatial int
	// Height is in pixels, or 0 if the frame does not state it.
	Height int
	Vp8    vp8.Descriptor
	vp9    vp9.Descriptor
}

// addReference reports false if id would exceed maxReferences.
func (f *Frame) addReference(id ID) bool {
	if slices.Contains(f.References[:f.ReferenceCount], id) {
		return true
	}
	if f.ReferenceCount == maxReferences {
		return false
	}
	f.References[f.ReferenceCount] = id
	f.ReferenceCount++
	return true
}

// Cut is one way of dividing a frame into packets.
type Cut uint8

const (
	// CutFewest follows PacketEnds.
	CutFewest Cut = iota
	// CutFiner has one more packet. It needs IsCutFreely.
	CutFiner
)

// GetPacketCount returns the number of payloads that cut yields.
func (f *Frame) GetPacketCount(cut Cut) int { return len(f.PacketEnds) + int(cut) }

// GetPayload returns one of those payloads, which aliases Data.
func (f *Frame) GetPayload(cut Cut, index int) []byte {
	if cut == CutFiner {
		size := (len(f.Data) + len(f.PacketEnds)) / (len(f.PacketEnds) + 1)
		return f.Data[index*size : min((index+1)*size, len(f.Data))]
	}
	start := int32(0)
	if index > 0 {
		start = f.PacketEnds[index-1]
	}
	return f.Data[start:f.PacketEnds[index]]
}

// AppendPackets cuts data[start:] into the fewest payloads of at most maxSize bytes,
// all of one size but the last, so that the kernel can send them as one segmented datagram.
func (f *Frame) AppendPackets(start, maxSize int) {
	packetCount := (len(f.Data) - start + maxSize - 1) / maxSize
	size := (len(f.Data) - start + packetCount - 1) / packetCount
	for end := start + size; end < len(f.Data)+size; end += size {
		f.PacketEnds = append(f.PacketEnds, int32(min(end, len(f.Data))))
	}
}

// Handle refers to a frame without keeping it from being recycled.
type Handle struct {
	Frame      *Frame
	generation uint32
}

// GetHandle returns a handle that is valid until the frame is recycled.
func (f *Frame) GetHandle() Handle { return Handle{f, f.generation} }

// GetFrame returns nil if the frame has expired.
func (h Handle) GetFrame() *Frame {
	if h.Frame == nil || h.Frame.generation != h.generation {
		return nil
	}
	return h.Frame
}
