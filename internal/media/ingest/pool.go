package ingest

import (
	"math/bits"
	"slices"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// FrameToken is a FrameHandle without a pointer. Each receiver holds a thousand
// of them, and pointers there were most of the garbage collector's work.
type FrameToken struct{ poolIndex, generation uint32 }

// GetToken returns a reference that FindFrame resolves.
func (f *Frame) GetToken() FrameToken { return FrameToken{f.poolIndex, f.generation} }

// FindFrame returns nil if the frame has expired.
func (p *framePool) FindFrame(token FrameToken) *Frame {
	return FrameHandle{&p.slabs[token.poolIndex/slabSize][token.poolIndex%slabSize], token.generation}.GetFrame()
}

// framePool recycles frames, and their buffers by power-of-two size.
type framePool struct {
	// slabs holds every frame, and frames lists the unused ones. A pointer
	// to an array in place of each slice would cost a cache miss, for its nil check.
	slabs      [][]Frame
	frames     []*Frame
	assemblies []*assembly
	buffers    [sizeClassCount][][]byte
	// usedCounts holds the buffers of each size class that are not in the pool.
	usedCounts [sizeClassCount]int
}

const (
	// slabSize frames are one object to the garbage collector, whose work delays packets.
	slabSize       = 64
	sizeClassCount = 21
	// So are the buffers of up to maxSlabClass, in slabs of bufferSlabBytes. The pool keeps all of them.
	maxSlabClass    = 13
	bufferSlabBytes = 64 << 10
	// A larger size class keeps minPooledBytes, and one buffer for every pooledDivisor in use. That
	// absorbs the variation of steady traffic, and returns the memory of a keyframe storm.
	minPooledBytes = 512 << 10
	pooledDivisor  = 2
)

func (p *framePool) getFrame() *Frame {
	if len(p.frames) == 0 {
		slab := make([]Frame, slabSize)
		for index := range slab {
			f := &slab[index]
			f.poolIndex, f.packetEnds = uint32(len(p.slabs)*slabSize+index), f.packetEndStorage[:0]
			p.frames = append(p.frames, f)
		}
		p.slabs = append(p.slabs, slab)
	}
	last := len(p.frames) - 1
	f := p.frames[last]
	p.frames = p.frames[:last]
	if last > 0 {
		prefetch.Object(p.frames[last-1])
	}
	return f
}

func (p *framePool) putFrame(f *Frame) {
	p.putBuffer(f.Data)
	*f = Frame{
		generation: f.generation + 1, poolIndex: f.poolIndex, packetEnds: f.packetEndStorage[:0],
		dependencyDescriptor: f.dependencyDescriptor[:0], vp9Parts: f.vp9Parts[:0],
	}
	p.frames = append(p.frames, f)
}

// growBuffer returns buffer's contents with a capacity of at least size bytes.
func (p *framePool) growBuffer(buffer []byte, size int) []byte {
	if size <= cap(buffer) {
		return buffer
	}
	class := bits.Len(uint(max(size, 512) - 1))
	p.usedCounts[class]++
	unused := p.buffers[class]
	if len(unused) == 0 {
		unused = appendNewBuffers(unused, class)
	}
	last := len(unused) - 1
	grown := append(unused[last], buffer...) //nolint:gocritic // The buffer leaves the pool.
	unused[last], p.buffers[class] = nil, unused[:last]
	if last > 0 {
		prefetch.Spare(unused[last-1], MaxPayloadSize)
	}
	p.putBuffer(buffer)
	return grown
}

// appendNewBuffers appends at least one empty buffer of a size class.
func appendNewBuffers(buffers [][]byte, class int) [][]byte {
	if class > maxSlabClass {
		return append(buffers, make([]byte, 0, 1<<class))
	}
	for buffer := range slices.Chunk(make([]byte, bufferSlabBytes), 1<<class) {
		buffers = append(buffers, buffer[:0])
	}
	return buffers
}

func (p *framePool) putBuffer(buffer []byte) {
	if cap(buffer) == 0 {
		return
	}
	class := bits.Len(uint(cap(buffer))) - 1
	p.usedCounts[class]--
	if class <= maxSlabClass || len(p.buffers[class]) < (minPooledBytes-1)>>class+1+p.usedCounts[class]/pooledDivisor {
		p.buffers[class] = append(p.buffers[class], buffer[:0])
	}
}
