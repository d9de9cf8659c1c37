package ingest

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These bound the cached chain. A longer one would take longer to
// send and decode than a new keyframe takes to arrive.
const (
	maxCameraChainBytes = 96 << 10
	maxScreenChainBytes = 512 << 10
)

// frameCache owns the decodable frames of one track.
type frameCache struct {
	pool          *framePool
	maxChainBytes int
	// recent frames are kept for queues and retransmission, in order of expiry.
	recent []*Frame
	// Chain is the lowest layer's latest keyframe and every base temporal layer
	// frame since. Replaying it starts a picture without asking the sender.
	Chain      []*Frame
	ChainBytes int
}

func (c *frameCache) addFrame(now eventloop.Time, f *Frame) {
	isChained := f.Layer == 0 && f.Temporal == 0
	if isChained && (f.IsKey || c.ChainBytes > c.maxChainBytes) {
		c.dropChain(now)
	}
	if isChained && (f.IsKey || len(c.Chain) > 0) {
		c.Chain = append(c.Chain, f)
		c.ChainBytes += len(f.Data) + packetHeaderSize*len(f.packetEnds)
		return
	}
	f.expiryTime = now.Add(FrameLifetime)
	c.recent = append(c.recent, f)
}

// discardIfUnused recycles the frame that was just added if no tile took it, while its
// buffer is still in the CPU's cache. A VP9 frame stays, as part of the layers above it.
func (c *frameCache) discardIfUnused(f *Frame) {
	if last := len(c.recent) - 1; !f.WasQueued && len(f.vp9Parts) == 0 && last >= 0 && c.recent[last] == f {
		c.recent = c.recent[:last]
		c.pool.putFrame(f)
	}
}

// dropChain lets the chain expire; a replay may still be in a queue.
func (c *frameCache) dropChain(now eventloop.Time) {
	for _, f := range c.Chain {
		f.expiryTime = now.Add(FrameLifetime)
	}
	c.recent = append(c.recent, c.Chain...)
	c.Chain, c.ChainBytes = c.Chain[:0], 0
}

func (c *frameCache) expireFrames(now eventloop.Time) {
	count := 0
	for ; count < len(c.recent) && c.recent[count].expiryTime <= now; count++ {
		c.pool.putFrame(c.recent[count])
	}
	c.recent = slices.Delete(c.recent, 0, count)
}
