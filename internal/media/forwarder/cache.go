package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxChainBytes bounds a camera's cached chain. A longer one would take longer to
	// send and decode than a new keyframe takes to arrive.
	maxChainBytes = 96 << 10
	// An idle screen may answer no keyframe request, so its chain is kept up to these limits, and renewed at half of either.
	// Lower limits cost more keyframes. Higher ones cost memory, and a longer replay.
	maxScreenChainBytes  = 4 << 20
	maxScreenChainLength = 4096
	// maxTailLength covers the references of an upper temporal layer's frame, back to a frame that depends on base frames only.
	maxTailLength = 12
)

// frameChain is a layer's latest keyframe and every base temporal layer
// frame since. Replaying it starts a picture without asking the sender.
type frameChain struct {
	chain      []*frame
	chainBytes int
	// chainDelay is the time from the capture of the chain's latest frame to its arrival.
	chainDelay time.Duration
}

// frameCache owns the decodable frames of one track.
type frameCache struct {
	// frameChain is that of the lowest layer.
	frameChain

	pool     *framePool
	isScreen bool
	// recent frames are kept for queues and retransmission, in order of expiry.
	recent []*frame
	// upper is the chain of a screen's upper layer. It is not renewed, since that would cost every viewer a keyframe each 14 s.
	upper frameChain
	// tails holds, for each layer of a screen, the latest frames of upper temporal layers since its keyframe.
	tails [allocator.LayerCount][]*frame
}

// getChain returns nil for a layer that has no chain.
func (c *frameCache) getChain(layer int) *frameChain {
	switch {
	case layer == 0:
		return &c.frameChain
	case layer == 1 && c.isScreen:
		return &c.upper
	default:
		return nil
	}
}

// exceedsChainLimit reports whether the chain of layer is beyond share of its limits.
func (c *frameCache) exceedsChainLimit(layer int, share float64) bool {
	cached := c.getChain(layer)
	if c.isScreen {
		return float64(cached.chainBytes) > share*maxScreenChainBytes || float64(len(cached.chain)) > share*maxScreenChainLength
	}
	return float64(cached.chainBytes) > share*maxChainBytes
}

func (c *frameCache) addFrame(now eventloop.Time, f *frame) {
	if tail := &c.tails[f.layer]; c.isScreen {
		if f.isKey {
			c.releaseFrames(now, tail, len(*tail))
		} else if f.temporal > 0 {
			*tail = append(*tail, f)
			c.releaseFrames(now, tail, max(len(*tail)-maxTailLength, 0))
			return
		}
	}
	cached := c.getChain(f.layer)
	isChained := cached != nil && f.temporal == 0
	if isChained && (f.isKey || c.exceedsChainLimit(f.layer, 1)) {
		c.dropChain(now, cached)
	}
	if isChained && (f.isKey || len(cached.chain) > 0) {
		cached.chain = append(cached.chain, f)
		cached.chainBytes += len(f.data) + packetHeaderSize*len(f.packetEnds)
		cached.chainDelay = now.Sub(f.captureTime)
		return
	}
	f.expiryTime = now.Add(frameLifetime)
	c.recent = append(c.recent, f)
}

// discardIfUnused recycles the frame that was just added if no tile took it, while its
// buffer is still in the CPU's cache. A VP9 frame stays, as part of the layers above it.
func (c *frameCache) discardIfUnused(f *frame) {
	if last := len(c.recent) - 1; !f.wasQueued && len(f.vp9Parts) == 0 && last >= 0 && c.recent[last] == f {
		c.recent = c.recent[:last]
		c.pool.putFrame(f)
	}
}

func (c *frameCache) dropChain(now eventloop.Time, cached *frameChain) {
	c.releaseFrames(now, &cached.chain, len(cached.chain))
	cached.chainBytes = 0
}

// releaseFrames removes the first count of frames and lets them expire; a replay may still be in a queue.
func (c *frameCache) releaseFrames(now eventloop.Time, frames *[]*frame, count int) {
	for _, f := range (*frames)[:count] {
		f.expiryTime = now.Add(frameLifetime)
	}
	c.recent = append(c.recent, (*frames)[:count]...)
	*frames = slices.Delete(*frames, 0, count)
}

// recycleFrames returns every frame to the pool.
func (c *frameCache) recycleFrames(now eventloop.Time) {
	c.dropChain(now, &c.frameChain)
	c.dropChain(now, &c.upper)
	for index := range c.tails {
		c.releaseFrames(now, &c.tails[index], len(c.tails[index]))
	}
	c.expireFrames(eventloop.Never)
}

func (c *frameCache) expireFrames(now eventloop.Time) {
	count := 0
	for ; count < len(c.recent) && c.recent[count].expiryTime <= now; count++ {
		c.pool.putFrame(c.recent[count])
	}
	c.recent = slices.Delete(c.recent, 0, count)
}
