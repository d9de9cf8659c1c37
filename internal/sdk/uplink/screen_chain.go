package uplink

import (
	"bytes"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// An application may answer no keyframe request while its screen is idle. A node that lacks the present picture, as
// after a takeover or in a new session, then asks for the frames since the last keyframe, and the Sender repeats them.
const (
	// minChainIdleTime without a frame precedes a repetition. It doubles with each repetition of the same chain.
	minChainIdleTime = time.Second
	// A repetition takes chainEstimateShare of the estimate.
	chainEstimateShare = 0.5
	// maxUpperChainTime is the longest time of the estimate for which an upper layer is repeated too.
	maxUpperChainTime = 2 * time.Second
	// cachedExtensionSize is what profile.ExtensionCached adds to a header.
	cachedExtensionSize = 4
)

// maxChainBytes bounds each layer. A node requests a keyframe once the lowest layer's base frames have 2 MiB.
var maxChainBytes = [MaxLayerCount]int{8 << 20, 2 << 20}

// ScreenChain holds a screen's frames since each layer's keyframe, in the order of sending. The zero value is empty.
type ScreenChain struct {
	frames []VideoFrame
	codec  codec.Video
	// layerBytes is 0 for a layer whose keyframe is not in frames.
	layerBytes [MaxLayerCount]int
	// captureTimes are those of each layer's latest frame.
	captureTimes [MaxLayerCount]eventloop.Time
}

func (c *ScreenChain) addFrame(video codec.Video, frame *VideoFrame) {
	if video != c.codec {
		*c = ScreenChain{codec: video}
	}
	layerBytes, size := &c.layerBytes[frame.Layer], len(frame.Data)+len(frame.SharedData)
	if *layerBytes > 0 && (frame.IsKeyframe || *layerBytes+size > maxChainBytes[frame.Layer]) {
		c.frames, *layerBytes = slices.DeleteFunc(c.frames, func(stored VideoFrame) bool { return stored.Layer == frame.Layer }), 0
	}
	// The upper spatial layers of VP9 depend on a keyframe of the lowest, which they can outlast.
	if (frame.IsKeyframe || *layerBytes > 0) && (frame.Layer == 0 || video != codec.VP9) {
		c.captureTimes[frame.Layer] = frame.CaptureTime
		stored := *frame
		stored.Data = bytes.Clone(frame.Data)
		c.frames, *layerBytes = append(c.frames, stored), *layerBytes+size
	}
}

// chainRepeater sends a ScreenChain again.
type chainRepeater struct {
	chain *ScreenChain
	// pending holds the frames of the present repetition that are not in the pacer yet, and creditBytes paces them.
	pending     []VideoFrame
	creditBytes int
	// frameTime is when the latest frame of the screen, new or repeated, entered the pacer.
	frameTime eventloop.Time
	// repetitionCount is the number of repetitions since the latest new frame.
	repetitionCount int
	isPacketizing   bool
}

// recordScreenFrame precedes the packetization of a new frame.
func (s *Sender) recordScreenFrame(frame *VideoFrame) {
	r := &s.chainRepeater
	if frame.IsKeyframe {
		r.pending = slices.DeleteFunc(r.pending, func(stored VideoFrame) bool { return stored.Layer == frame.Layer })
	}
	// A delta frame refers to the end of the chain.
	for !frame.IsKeyframe && len(r.pending) > 0 {
		s.repeatNextFrame()
	}
	r.chain.addFrame(s.screen.Codec, frame)
	r.frameTime, r.repetitionCount = s.loop.Now(), 0
}

func (s *Sender) handleChainRequest() {
	const maxDoublingCount = 8
	r, chain := &s.chainRepeater, s.chainRepeater.chain
	if !s.screen.isPublished || chain.layerBytes[0] == 0 || chain.codec != s.screen.Codec || len(r.pending) > 0 ||
		s.loop.Now().Sub(r.frameTime) < minChainIdleTime<<min(r.repetitionCount, maxDoublingCount) {
		return
	}
	r.pending = slices.DeleteFunc(slices.Clone(chain.frames), func(frame VideoFrame) bool {
		isOutdated := chain.captureTimes[frame.Layer] < chain.captureTimes[0]
		return frame.Layer > 0 && (isOutdated || s.GetEstimate().GetDuration(chain.layerBytes[frame.Layer]) > maxUpperChainTime)
	})
	r.repetitionCount, r.creditBytes, s.screen.needsKeyframe = r.repetitionCount+1, 0, true
}

// repeatChain runs every processInterval.
func (s *Sender) repeatChain() {
	r := &s.chainRepeater
	if len(r.pending) == 0 {
		return
	}
	if !s.screen.isPublished || r.chain.codec != s.screen.Codec {
		r.pending = nil
	}
	r.creditBytes += s.GetEstimate().Scale(chainEstimateShare).GetBytes(processInterval)
	for r.creditBytes > 0 && len(r.pending) > 0 {
		s.repeatNextFrame()
	}
}

func (s *Sender) repeatNextFrame() {
	r := &s.chainRepeater
	frame := &r.pending[0]
	r.isPacketizing = true
	s.packetizeFrame(&s.screen, frame)
	r.creditBytes -= len(frame.Data) + len(frame.SharedData) + maxHeaderSize + s.config.PacketOverhead
	r.isPacketizing, r.frameTime, r.pending = false, s.loop.Now(), r.pending[1:]
}
