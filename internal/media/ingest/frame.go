package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// FrameLifetime is how long a frame can be sent or repaired.
	FrameLifetime = 1500 * time.Millisecond
	// maxFrameSize bounds one encoded frame, in bytes.
	maxFrameSize = 1 << 20
	// MaxPayloadSize leaves room, within a 1,200-byte RTP packet, for the
	// header with its extensions, the payload descriptor and the RTX header.
	MaxPayloadSize = 1152
	maxReferences  = 4
	// maxRecutPackets excludes frames whose packet size one more packet barely changes.
	maxRecutPackets = 8
)

// FrameID numbers the decodable frames of one track, from 1.
type FrameID uint32

// Frame is the codec-independent model of one encoded frame. One copy serves
// every receiver and every retransmission.
type Frame struct {
	frameInfo

	ID FrameID
	// References are the frames that must have been forwarded before this one.
	References     [maxReferences]FrameID
	ReferenceCount int

	Stream *VideoStream
	Codec  codec
	// Timestamp is the sender's unwrapped RTP timestamp.
	Timestamp int64
	// CaptureTime is on the node's clock.
	CaptureTime eventloop.Time
	expiryTime  eventloop.Time
	// PrefetchTime is when data was last prefetched.
	PrefetchTime eventloop.Time

	Data []byte
	// packetEnds are the offsets in data at which the outgoing payloads end.
	packetEnds []int32
	// packetEndStorage is the memory of packetEnds, except for a large frame.
	packetEndStorage [10]int32
	// generation changes when the frame is recycled, which invalidates each FrameHandle.
	generation uint32
	// poolIndex is the frame's index in framePool.slabs.
	poolIndex uint32
	// IsCutFreely means that a packet may end at any byte of data.
	IsCutFreely bool
	// FollowsKeyframe marks the first base-layer frames after a keyframe. They repeat its
	// CSRC, because a browser reports none of a frame that it decodes but does not display.
	FollowsKeyframe bool
	// WasQueued means that some tile has accepted the frame.
	WasQueued bool
	// PrecedesTakeover means that the previous owner may have forwarded this frame or a newer one.
	PrecedesTakeover bool

	// dependencyDescriptor is from the first packet, and number is the frame number in it, or 0.
	dependencyDescriptor []byte
	number               int64
	// vp9Picture is the unwrapped picture ID, and vp9Parts lists the spatial layers in data, lowest first.
	vp9Picture int64
	vp9Parts   []vp9Part
}

// frameInfo is what a codec reads from a frame's packets.
type frameInfo struct {
	IsKey bool
	// Layer is the simulcast or spatial layer, and temporal the temporal layer.
	Layer    int
	Temporal int
	// spatial is the index of layer within its stream, which is 0 for simulcast.
	spatial int
	// height is in pixels, or 0 if the frame does not state it.
	height int
	vp8    vp8.Descriptor
	vp9    vp9.Descriptor
}

// IsLayerSync reports whether a VP8 frame references the base layer only.
func (f *Frame) IsLayerSync() bool { return f.vp8.IsLayerSync }

// addReference reports false if id would exceed maxReferences.
func (f *Frame) addReference(id FrameID) bool {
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

// FrameCut is one way of dividing a frame into packets.
type FrameCut uint8

const (
	// CutFewest follows packetEnds.
	CutFewest FrameCut = iota
	// CutFiner has one more packet. It needs IsCutFreely.
	CutFiner
)

// GetPacketCount returns the number of outgoing packets.
func (f *Frame) GetPacketCount(cut FrameCut) int { return len(f.packetEnds) + int(cut) }

// GetPayload returns the payload of the outgoing packet with the given index.
func (f *Frame) GetPayload(cut FrameCut, index int) []byte {
	if cut == CutFiner {
		size := (len(f.Data) + len(f.packetEnds)) / (len(f.packetEnds) + 1)
		return f.Data[index*size : min((index+1)*size, len(f.Data))]
	}
	start := int32(0)
	if index > 0 {
		start = f.packetEnds[index-1]
	}
	return f.Data[start:f.packetEnds[index]]
}

// AppendPackets cuts data[start:] into the fewest payloads of at most maxSize bytes,
// all of one size but the last, so that the kernel can send them as one segmented datagram.
func (f *Frame) AppendPackets(start, maxSize int) {
	packetCount := (len(f.Data) - start + maxSize - 1) / maxSize
	size := (len(f.Data) - start + packetCount - 1) / packetCount
	for end := start + size; end < len(f.Data)+size; end += size {
		f.packetEnds = append(f.packetEnds, int32(min(end, len(f.Data))))
	}
}

// FrameHandle refers to a frame without keeping it from being recycled.
type FrameHandle struct {
	Frame      *Frame
	generation uint32
}

// GetHandle returns a reference that may outlive the frame.
func (f *Frame) GetHandle() FrameHandle { return FrameHandle{f, f.generation} }

// GetFrame returns nil if the frame has expired.
func (h FrameHandle) GetFrame() *Frame {
	if h.Frame == nil || h.Frame.generation != h.generation {
		return nil
	}
	return h.Frame
}
