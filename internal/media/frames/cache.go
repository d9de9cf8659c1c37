package frames

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// MaxChainBytes bounds a camera's cached chain. A longer one would take longer to
	// send and decode than a new keyframe takes to arrive.
	MaxChainBytes = 96 << 10
	// An idle screen may answer no keyframe request, so its chain is kept up to these limits, and renewed at half of either.
	// Lower limits cost more keyframes. Higher ones cost memory, and a longer replay.
	maxScreenChainBytes  = 4 << 20
	maxScreenChainLength = 4096
	// maxTailLength covers the references of an upper temporal layer's frame, back to a frame that depends on base frames only.
	maxTailLength = 12
)

// Chain is a layer's latest keyframe and every base temporal layer
// frame since. Replaying it starts a picture without asking the sender.
type Chain struct {
	Frames     []*Frame
	ChainBytes int
	// ChainDelay is the time from the capture of the chain's latest frame to its arrival.
	ChainDelay time.Duration
}

// Cache owns the decodable frames of one track.
type Cache struct {
	// Chain is that of the lowest layer.
	Chain

	// Recent frames are kept for queues and retransmission, in order of expiry.
	Recent   []*Frame
	Pool     *Pool
	IsScreen bool

	// Upper is the chain of a screen's upper layer. It is not renewed, since that would cost every viewer a keyframe each 14 s.
	Upper Chain
	// Tails holds, for each layer of a screen, the latest frames of upper temporal layers since its keyframe.
	Tails [allocator.LayerCount][]*Frame
}

// GetChain returns nil for a layer that has no chain.
func (c *Cache) GetChain(layer int) *Chain {
	switch {
	case layer == 0:
		return &c.Chain
	case layer == 1 && c.IsScreen:
		return &c.Upper
	default:
		return nil
	}
}

// ExceedsChainLimit reports whether the chain of layer is beyond share of its limits.
func (c *Cache) ExceedsChainLimit(layer int, share float64) bool {
	cached := c.GetChain(layer)
	if c.IsScreen {
		return float64(cached.ChainBytes) > share*maxScreenChainBytes || float64(len(cached.Frames)) > share*maxScreenChainLength
	}
	return float64(cached.ChainBytes) > share*MaxChainBytes
}

// AddFrame takes ownership of a decodable frame.
func (c *Cache) AddFrame(now eventloop.Time, f *Frame) {
	if tail := &c.Tails[f.Layer]; c.IsScreen {
		if f.IsKey {
			c.releaseFrames(now, tail, len(*tail))
		} else if f.Temporal > 0 {
			*tail = append(*tail, f)
			c.releaseFrames(now, tail, max(len(*tail)-maxTailLength, 0))
			return
		}
	}
	cached := c.GetChain(f.Layer)
	isChained := cached != nil && f.Temporal == 0
	if isChained && (f.IsKey || c.ExceedsChainLimit(f.Layer, 1)) {
		c.dropChain(now, cached)
	}
	if isChained && (f.IsKey || len(cached.Frames) > 0) {
		cached.Frames = append(cached.Frames, f)
		cached.ChainBytes += len(f.Data) + PacketHeaderSize*len(f.PacketEnds)
		cached.ChainDelay = now.Sub(f.CaptureTime)
		return
	}
	f.ExpiryTime = now.Add(FrameLifetime)
	c.Recent = append(c.Recent, f)
}

// DiscardIfUnused recycles the frame that was just added if no tile took it, while its
// buffer is still in the CPU's cache. A VP9 frame stays, as part of the layers above it.
func (c *Cache) DiscardIfUnused(f *Frame) {
	if last := len(c.Recent) - 1; !f.WasQueued && len(f.vp9Parts) == 0 && last >= 0 && c.Recent[last] == f {
		c.Recent = c.Recent[:last]
		c.Pool.PutFrame(f)
	}
}

func (c *Cache) dropChain(now eventloop.Time, cached *Chain) {
	c.releaseFrames(now, &cached.Frames, len(cached.Frames))
	cached.ChainBytes = 0
}

// releaseFrames removes the first count of frames and lets them expire; a replay may still be in a queue.
func (c *Cache) releaseFrames(now eventloop.Time, frames *[]*Frame, count int) {
	for _, f := range (*frames)[:count] {
		f.ExpiryTime = now.Add(FrameLifetime)
	}
	c.Recent = append(c.Recent, (*frames)[:count]...)
	*frames = slices.Delete(*frames, 0, count)
}

// DropChains keeps the frames only for the queues that hold them.
func (c *Cache) DropChains(now eventloop.Time) {
	c.dropChain(now, &c.Chain)
	c.dropChain(now, &c.Upper)
	for index := range c.Tails {
		c.releaseFrames(now, &c.Tails[index], len(c.Tails[index]))
	}
}

// RecycleFrames returns every frame to the pool.
func (c *Cache) RecycleFrames(now eventloop.Time) {
	c.DropChains(now)
	c.ExpireFrames(eventloop.Never)
}

// ExpireFrames recycles the frames whose lifetime has ended.
func (c *Cache) ExpireFrames(now eventloop.Time) {
	count := 0
	for ; count < len(c.Recent) && c.Recent[count].ExpiryTime <= now; count++ {
		c.Pool.PutFrame(c.Recent[count])
	}
	c.Recent = slices.Delete(c.Recent, 0, count)
}

// ListDecodableFrames returns the chain of layer and those frames of its tail whose references are cached, in decode order.
func (c *Cache) ListDecodableFrames(layer int) []*Frame {
	listed := slices.Clone(c.GetChain(layer).Frames)
	isMissing := func(id ID) bool {
		return !slices.ContainsFunc(listed, func(other *Frame) bool { return other.ID == id })
	}
	for _, f := range c.Tails[layer] {
		if !slices.ContainsFunc(f.References[:f.ReferenceCount], isMissing) {
			listed = append(listed, f)
		}
	}
	slices.SortFunc(listed, CompareIDs)
	return listed
}

// CompareIDs orders the frames of one track by their arrival.
func CompareIDs(first, second *Frame) int { return cmp.Compare(first.ID, second.ID) }
