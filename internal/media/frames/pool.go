package frames

import (
	"math/bits"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// Token is a Handle without a pointer. Each receiver holds a thousand
// of them, and pointers there were most of the garbage collector's work.
type Token struct{ poolIndex, generation uint32 }

// GetToken returns a token that is valid until the frame is recycled.
func (f *Frame) GetToken() Token { return Token{f.poolIndex, f.generation} }

// FindFrame returns nil if the frame has expired.
func (p *Pool) FindFrame(token Token) *Frame {
	return Handle{&p.slabs[token.poolIndex/slabSize][token.poolIndex%slabSize], token.generation}.GetFrame()
}

// Pool recycles frames, and their buffers by power-of-two size.
type Pool struct {
	// slabs holds every frame, and frames lists the unused ones.
	slabs   []*[slabSize]Frame
	frames  []*Frame
	buffers [sizeClassCount][][]byte
	// usedCounts holds the buffers of each size class that are not in the pool.
	usedCounts [sizeClassCount]int
}

const (
	// slabSize frames are one object to the garbage collector, whose work delays packets. With fewer, Pool.slabs is a cache miss.
	slabSize       = 512
	sizeClassCount = 21
	// minBufferSize holds most frames of a fallback stream, whose cached chain can have hundreds.
	minBufferSize = 128
	// A size class keeps minPooledBytes, and one buffer for every pooledDivisor in use. That
	// absorbs the variation of steady traffic, and returns the memory of a keyframe storm.
	minPooledBytes = 128 << 10
	pooledDivisor  = 8
)

// GetFrame returns an empty frame.
func (p *Pool) GetFrame() *Frame {
	if len(p.frames) == 0 {
		slab := new([slabSize]Frame)
		for index := range slab {
			f := &slab[index]
			f.poolIndex, f.PacketEnds = uint32(len(p.slabs)*slabSize+index), f.packetEndStorage[:0]
			p.frames = append(p.frames, f)
		}
		p.slabs = append(p.slabs, slab)
	}
	last := len(p.frames) - 1
	f := p.frames[last]
	p.frames = p.frames[:last]
	return f
}

// PutFrame recycles f and its buffer.
func (p *Pool) PutFrame(f *Frame) {
	p.PutBuffer(f.Data)
	*f = Frame{
		generation: f.generation + 1, poolIndex: f.poolIndex,
		PacketEnds: f.PacketEnds[:0], DependencyDescriptor: f.DependencyDescriptor[:0], vp9Parts: f.vp9Parts[:0],
	}
	p.frames = append(p.frames, f)
}

// GrowBuffer returns buffer's contents with a capacity of at least size bytes.
func (p *Pool) GrowBuffer(buffer []byte, size int) []byte {
	if size <= cap(buffer) {
		return buffer
	}
	class := bits.Len(uint(max(size, minBufferSize) - 1))
	p.usedCounts[class]++
	var grown []byte
	if last := len(p.buffers[class]) - 1; last >= 0 {
		grown, p.buffers[class][last] = p.buffers[class][last], nil
		p.buffers[class] = p.buffers[class][:last]
		if last > 0 {
			prefetch.Spare(p.buffers[class][last-1], MaxPayloadSize)
		}
	} else {
		grown = make([]byte, 0, 1<<class)
	}
	grown = append(grown, buffer...)
	p.PutBuffer(buffer)
	return grown
}

// PutBuffer recycles a buffer from GrowBuffer.
func (p *Pool) PutBuffer(buffer []byte) {
	if cap(buffer) == 0 {
		return
	}
	class := bits.Len(uint(cap(buffer))) - 1
	p.usedCounts[class]--
	if len(p.buffers[class]) < (minPooledBytes-1)>>class+1+p.usedCounts[class]/pooledDivisor {
		p.buffers[class] = append(p.buffers[class], buffer[:0])
	}
}
