package frames

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// PrefetchFields loads the fields that sending the frame reads.
func (f *Frame) PrefetchFields() { prefetch.Prefix(f, unsafe.Offsetof(f.DependencyDescriptor)) }

// PrefetchFrame is PrefetchFields for the frame of token, which may have expired.
func (p *Pool) PrefetchFrame(token Token) { p.getFrameAt(token.poolIndex).PrefetchFields() }

// PrefetchUnused runs one stage, of 0 to 1, for the next count calls of GetFrame, and for GrowBuffer.
func (p *Pool) PrefetchUnused(stage, count int) {
	// maxClass covers the first buffer of a frame.
	const maxClass = 12
	unused := p.frames[max(len(p.frames)-count, 0):]
	if stage == 0 {
		prefetch.Slice(p.slabs)
		prefetch.Slice(unused)
		for _, buffers := range p.buffers[minSizeClass : maxClass+1] {
			prefetch.Slice(buffers[max(len(buffers)-4, 0):])
		}
		return
	}
	for _, f := range unused {
		prefetch.Object(f)
	}
}
