package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// costWindow is the capture time over which a layer's bitrate is measured.
	costWindow = 500 * time.Millisecond
	// A frame counts for at most maxFrameCost of its layer's bitrate.
	maxFrameCost = 400 * time.Millisecond
)

// layer is what a track has learned about one simulcast or spatial layer.
type layer struct {
	stream      *VideoStream
	Height      int
	IsAvailable bool
	// IsBroken means that only a keyframe can continue the layer.
	IsBroken bool
	// PacketTime is the arrival of the latest packet that was still needed.
	PacketTime eventloop.Time
	// blockedTime is the first packet since the latest decodable frame, or 0.
	blockedTime   eventloop.Time
	frameInterval time.Duration
	// Costs includes packet headers and excludes keyframes.
	Costs [allocator.TemporalCount]bwe.Bitrate

	// position is that of the latest decodable frame.
	position    frames.Position
	captureTime eventloop.Time
	windowStart eventloop.Time
	windowBytes [allocator.TemporalCount]int

	// KeyframeSize is that of the latest keyframe, in bytes.
	KeyframeSize int

	// KeyframeGrowthTime is when an arriving keyframe of a camera's upper layer last grew.
	KeyframeGrowthTime eventloop.Time
	// For a screen, overtakenTime is the first packet of another layer since this one's latest, or 0.
	// Until skipEndTime the encoder may skip frames, to pay for a large one.
	overtakenTime, skipEndTime eventloop.Time
	// overtakenCount is the other layers' frames since overtakenTime.
	overtakenCount int

	// keyframePositions holds the latest keyframes, newest first.
	keyframePositions [keyframeHistoryLength]frames.Position
}

func newLayer(defaults profile.DefaultLayer) layer {
	cost := defaults.Bitrate.Scale(1.1)
	return layer{
		Height: defaults.Height, frameInterval: 33 * time.Millisecond,
		Costs: [...]bwe.Bitrate{cost.Scale(0.4), cost.Scale(0.6), cost},
	}
}

// measureFrame updates the layer's size, frame rate and bitrate. A pause of
// over maxGap means that the layer was off, not that it is cheap.
func (l *layer) measureFrame(f *frames.Frame, maxGap time.Duration) {
	if f.Height > 0 {
		l.Height = f.Height
	}
	if f.IsKey {
		copy(l.keyframePositions[1:], l.keyframePositions[:])
		l.KeyframeSize, l.keyframePositions[0] = len(f.Data), f.GetPosition()
	}
	interval := f.CaptureTime.Sub(l.captureTime)
	l.position, l.captureTime = f.GetPosition(), f.CaptureTime
	if interval > maxGap || f.IsKey {
		l.windowStart = 0
	} else {
		l.frameInterval += (max(interval, 0) - l.frameInterval) / 16
	}
	if f.Temporal == 0 && !f.IsKey {
		span := f.CaptureTime.Sub(l.windowStart)
		if l.windowStart != 0 && span >= costWindow {
			byteCount := 0
			for temporal, layerBytes := range l.windowBytes {
				byteCount += layerBytes
				l.Costs[temporal] = (l.Costs[temporal] + max(bwe.ComputeBitrate(byteCount, span), 10*bwe.Kbps)) / 2
			}
		}
		if span >= costWindow {
			l.windowStart, l.windowBytes = f.CaptureTime, [allocator.TemporalCount]int{}
		}
	}
	// A change of scene costs as much as a keyframe, and says as little about the frames that follow.
	l.windowBytes[f.Temporal] += min(len(f.Data)+frames.PacketHeaderSize*len(f.PacketEnds), l.Costs[allocator.TemporalCount-1].GetBytes(maxFrameCost))
}

// handleKeyframeGrowth notes a new packet of an arriving keyframe. A layer is blocked only once that keyframe stops growing.
func (l *layer) handleKeyframeGrowth(now eventloop.Time) {
	l.KeyframeGrowthTime, l.blockedTime = now, now
}

// getBlockedDuration returns how long packets have arrived without yielding a decodable frame.
func (l *layer) getBlockedDuration(now eventloop.Time) time.Duration {
	if l.blockedTime == 0 {
		return 0
	}
	return now.Sub(l.blockedTime)
}
