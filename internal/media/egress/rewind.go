package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A shown picture must never go back in capture time. Two things could make it: the replay of a cached chain, and
// the keyframe of another layer, which is large and so completes after later frames of the present one. In a
// fallback stream, the client hides the frames that are marked. A sharp stream never carries such frames, because a
// client that has not yet heard of the tile's fallback slot shows every frame.
const (
	// captureTolerance is the error of two capture times of one picture.
	captureTolerance = 12 * time.Millisecond
	// Frames wait this long for the keyframe of the next layer. Each time stays under that of a visible stall.
	maxKeyframeWait        = 90 * time.Millisecond
	maxCoveredKeyframeWait = 400 * time.Millisecond
	maxScreenKeyframeWait  = time.Second
)

// wouldRewind reports whether the client would show keyframe f after a newer picture.
func (s *stream) wouldRewind(f *ingest.Frame) bool {
	// The sender's clock offset falls as faster packets arrive, so a cached frame can be older than its CaptureTime.
	captureTime := min(f.CaptureTime, f.Stream.Clock.GetCaptureTime(f.Timestamp))
	return max(s.sentCaptureTime, s.tile.startTime).Sub(captureTime) > captureTolerance && !s.isFallback
}

// awaitsKeyframe reports whether f, the first queued frame, would overtake an arriving keyframe of the target layer.
func (s *stream) awaitsKeyframe(now eventloop.Time, f *ingest.Frame) bool {
	if s.target.Layer < 0 || s.target.Layer == s.layer || s.isFallback {
		return false
	}
	maxWait := maxKeyframeWait
	if s.track.IsScreen() {
		maxWait = maxScreenKeyframeWait
	} else if s.isCovered() {
		maxWait = maxCoveredKeyframeWait
	}
	keyTime := s.track.Layers[s.target.Layer].PendingKeyframeTime
	lead := f.CaptureTime.Sub(keyTime)
	return keyTime != 0 && lead > captureTolerance && lead+now.Sub(s.queue[0].queueTime) < maxWait+ingest.TickInterval
}

// canShowChain reports whether replaying the cached chain would show no stale picture.
// An idle screen may answer no keyframe request, so a new tile gets its chain anyway.
func (s *stream) canShowChain(now eventloop.Time) bool {
	chain := s.track.Cache.Chain
	if s.track.IsScreen() && now.Sub(max(chain[len(chain)-1].CaptureTime, s.stopTime, s.pauseTime)) > resumeWait {
		return s.layer < 0 && s.sentCaptureTime == 0 && !s.track.IsSilent(now)
	}
	return s.isFallback || chain[0].CaptureTime > max(s.tile.startTime, now.Add(-2*maxRecentAge)) &&
		!s.wouldRewind(chain[0])
}
