package frames

import (
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/codec/dependency"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// graphSize is the span of frame numbers within which a reference is found. A
// sender's layers share the numbers, so this is about 3 s of three layers.
const graphSize = 256

// frameGraph resolves the references that a stream's dependency descriptors state.
type frameGraph struct {
	parser  dependency.Parser
	numbers rtppacket.Unwrapper
	nodes   [graphSize]graphNode
	// references is the storage of findReferences.
	references [dependency.MaxReferences]graphNode
}

// graphNode is a decodable frame that has been committed.
type graphNode struct {
	number int64
	id     ID
	// PictureID and spatial are VP9's.
	pictureID uint16
	spatial   uint8
}

// getGraph creates the graph on first use, since most streams have no descriptors.
func (c *baseCodec) getGraph() *frameGraph {
	if c.graph == nil {
		c.graph = &frameGraph{}
	}
	return c.graph
}

// findReferences sets the number and temporal layer of f, which has a
// descriptor. It returns the frames that f references, valid until the next
// call, and reports whether all of them have been committed. The descriptor is
// read only now, because it needs the templates of a keyframe that may arrive later.
func (g *frameGraph) findReferences(f *Frame) (references []graphNode, isComplete bool) {
	descriptor, err := g.parser.Parse(f.DependencyDescriptor)
	if err != nil {
		return nil, false
	}
	f.number = g.numbers.UnwrapSequence(descriptor.FrameNumber)
	if !f.IsKey {
		f.Temporal = min(int(descriptor.TemporalLayer), allocator.TemporalCount-1)
	}
	references = g.references[:0]
	for _, difference := range descriptor.ReferenceDiffs {
		if difference == 0 {
			break
		}
		number := f.number - int64(difference)
		if g.nodes[number%graphSize].number != number {
			return nil, false
		}
		references = append(references, g.nodes[number%graphSize])
	}
	return references, true
}

// recordFrame makes a committed frame available as a reference, if it is decodable and has a descriptor.
func (c *baseCodec) recordFrame(f *Frame) {
	if f.ID != 0 && f.number != 0 {
		c.graph.nodes[f.number%graphSize] = graphNode{f.number, f.ID, f.vp9.PictureID, f.vp9.SpatialLayer}
	}
}
