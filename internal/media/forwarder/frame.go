package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// frameLifetime is how long a frame can be sent or repaired.
	frameLifetime = 1500 * time.Millisecond
	// maxFrameSize bounds one encoded frame, in bytes.
	maxFrameSize = 1 << 20
	// maxPayloadSize leaves room, within a 1,200-byte RTP packet, for the
	// header with its extensions, the payload descriptor and the RTX header.
	maxPayloadSize = 1152
	maxReferences  = 4
	// maxRecutPackets excludes frames whose packet size one more packet barely changes.
	maxRecutPackets = 8
)

// frameID numbers the decodable frames of one track, from 1.
type frameID uint32

// frame is the codec-independent model of one encoded frame. One copy serves
// every receiver and every retransmission.
type frame struct {
	frameInfo

	id frameID
	// references are the frames that must have been forwarded before this one.
	references     [maxReferences]frameID
	referenceCount int

	stream *videoStream
	codec  codec
	// timestamp is the sender's unwrapped RTP timestamp.
	timestamp int64
	// captureTime is on the node's clock.
	captureTime eventloop.Time
	expiryTime  eventloop.Time
	// prefetchTime is when data was last prefetched.
	prefetchTime eventloop.Time

	data []byte
	// packetEnds are the offsets in data at which the outgoing payloads end.
	packetEnds []int32
	// packetEndStorage is the initial memory of packetEnds.
	packetEndStorage [4]int32
	// generation changes when the frame is recycled, which invalidates each frameHandle.
	generation uint32
	// poolIndex is the frame's index in framePool.slabs.
	poolIndex uint32
	// isCutFreely means that a packet may end at any byte of data.
	isCutFreely bool
	// wasQueued means that some tile has accepted the frame.
	wasQueued bool

	// dependencyDescriptor is from the first packet, and number is the frame number in it, or 0.
	dependencyDescriptor []byte
	number               int64
	// vp9Picture is the unwrapped picture ID, and vp9Parts lists the spatial layers in data, lowest first.
	vp9Picture int64
	vp9Parts   []vp9Part
}

// frameInfo is what a codec reads from a frame's packets.
type frameInfo struct {
	isKey bool
	// layer is the simulcast or spatial layer, and temporal the temporal layer.
	layer    int
	temporal int
	// spatial is the index of layer within its stream, which is 0 for simulcast.
	spatial int
	// height is in pixels, or 0 if the frame does not state it.
	height int
	vp8    vp8.Descriptor
	vp9    vp9.Descriptor
}

// addReference reports false if id would exceed maxReferences.
func (f *frame) addReference(id frameID) bool {
	if slices.Contains(f.references[:f.referenceCount], id) {
		return true
	}
	if f.referenceCount == maxReferences {
		return false
	}
	f.references[f.referenceCount] = id
	f.referenceCount++
	return true
}

// frameCut is one way of dividing a frame into packets.
type frameCut uint8

const (
	// cutFewest follows packetEnds.
	cutFewest frameCut = iota
	// cutFiner has one more packet. It needs isCutFreely.
	cutFiner
)

func (f *frame) getPacketCount(cut frameCut) int { return len(f.packetEnds) + int(cut) }

func (f *frame) getPayload(cut frameCut, index int) []byte {
	if cut == cutFiner {
		size := (len(f.data) + len(f.packetEnds)) / (len(f.packetEnds) + 1)
		return f.data[index*size : min((index+1)*size, len(f.data))]
	}
	start := int32(0)
	if index > 0 {
		start = f.packetEnds[index-1]
	}
	return f.data[start:f.packetEnds[index]]
}

// appendPackets cuts data[start:] into the fewest payloads of at most maxSize bytes,
// all of one size but the last, so that the kernel can send them as one segmented datagram.
func (f *frame) appendPackets(start, maxSize int) {
	packetCount := (len(f.data) - start + maxSize - 1) / maxSize
	size := (len(f.data) - start + packetCount - 1) / packetCount
	for end := start + size; end < len(f.data)+size; end += size {
		f.packetEnds = append(f.packetEnds, int32(min(end, len(f.data))))
	}
}

// frameHandle refers to a frame without keeping it from being recycled.
type frameHandle struct {
	frame      *frame
	generation uint32
}

func (f *frame) getHandle() frameHandle { return frameHandle{f, f.generation} }

// getFrame returns nil if the frame has expired.
func (h frameHandle) getFrame() *frame {
	if h.frame == nil || h.frame.generation != h.generation {
		return nil
	}
	return h.frame
}
