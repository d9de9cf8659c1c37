package forwarder

import (
	"math/bits"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// frameToken is a frameHandle without a pointer. Each receiver holds a thousand
// of them, and pointers there were most of the garbage collector's work.
type frameToken struct{ poolIndex, generation uint32 }

func (f *frame) getToken() frameToken { return frameToken{f.poolIndex, f.generation} }

// findFrame returns nil if the frame has expired.
func (p *framePool) findFrame(token frameToken) *frame {
	return frameHandle{&p.slabs[token.poolIndex/slabSize][token.poolIndex%slabSize], token.generation}.getFrame()
}

// framePool recycles frames, and their buffers by power-of-two size.
type framePool struct {
	// slabs holds every frame, and frames lists the unused ones.
	slabs      []*[slabSize]frame
	frames     []*frame
	assemblies []*assembly
	buffers    [sizeClassCount][][]byte
	// usedCounts holds the buffers of each size class that are not in the pool.
	usedCounts [sizeClassCount]int
}

const (
	// slabSize frames are one object to the garbage collector, whose work delays packets.
	slabSize       = 64
	sizeClassCount = 21
	// A size class keeps minPooledBytes, and one buffer for every pooledDivisor in use. That
	// absorbs the variation of steady traffic, and returns the memory of a keyframe storm.
	minPooledBytes = 128 << 10
	pooledDivisor  = 8
)

func (p *framePool) getFrame() *frame {
	if len(p.frames) == 0 {
		slab := new([slabSize]frame)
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
	return f
}

func (p *framePool) putFrame(f *frame) {
	p.putBuffer(f.data)
	prefetch.Spare(f.data[:0], maxPayloadSize)
	*f = frame{
		generation: f.generation + 1, poolIndex: f.poolIndex,
		packetEnds: f.packetEnds[:0], dependencyDescriptor: f.dependencyDescriptor[:0], vp9Parts: f.vp9Parts[:0],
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
	var grown []byte
	if last := len(p.buffers[class]) - 1; last >= 0 {
		grown, p.buffers[class][last] = p.buffers[class][last], nil
		p.buffers[class] = p.buffers[class][:last]
		if last > 0 {
			prefetch.Spare(p.buffers[class][last-1], maxPayloadSize)
		}
	} else {
		grown = make([]byte, 0, 1<<class)
	}
	grown = append(grown, buffer...)
	p.putBuffer(buffer)
	return grown
}

func (p *framePool) putBuffer(buffer []byte) {
	if cap(buffer) == 0 {
		return
	}
	class := bits.Len(uint(cap(buffer))) - 1
	p.usedCounts[class]--
	if len(p.buffers[class]) < (minPooledBytes-1)>>class+1+p.usedCounts[class]/pooledDivisor {
		p.buffers[class] = append(p.buffers[class], buffer[:0])
	}
}
