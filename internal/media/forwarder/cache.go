package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
)

// maxChainBytes bounds the cached chain. A longer one would take longer to
// send and decode than a new keyframe takes to arrive.
const maxChainBytes = 96 << 10

// frameCache owns the decodable frames of one track.
type frameCache struct {
	pool *framePool
	// recent frames are kept for queues and retransmission, in order of expiry.
	recent []*frame
	// chain is the lowest layer's latest keyframe and every base temporal layer
	// frame since. Replaying it starts a picture without asking the sender.
	chain      []*frame
	chainBytes int
}

func (c *frameCache) addFrame(now eventloop.Time, f *frame) {
	isChained := f.layer == 0 && f.temporal == 0
	if isChained && (f.isKey || c.chainBytes > maxChainBytes) {
		c.dropChain(now)
	}
	if isChained && (f.isKey || len(c.chain) > 0) {
		c.chain = append(c.chain, f)
		c.chainBytes += len(f.data) + packetHeaderSize*len(f.packetEnds)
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

// dropChain lets the chain expire; a replay may still be in a queue.
func (c *frameCache) dropChain(now eventloop.Time) {
	for _, f := range c.chain {
		f.expiryTime = now.Add(frameLifetime)
	}
	c.recent = append(c.recent, c.chain...)
	c.chain, c.chainBytes = c.chain[:0], 0
}

func (c *frameCache) expireFrames(now eventloop.Time) {
	count := 0
	for ; count < len(c.recent) && c.recent[count].expiryTime <= now; count++ {
		c.pool.putFrame(c.recent[count])
	}
	c.recent = slices.Delete(c.recent, 0, count)
}
