package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A tile never goes back in capture time. Three things could make it: the replay of a cached chain, a snapshot,
// and the keyframe of another layer, which may complete after later frames of the present one.
const (
	// These bound how long a tile's frames wait for the keyframe of their next layer, while its packets keep arriving.
	// A camera's frames must outlive the wait, so it is shorter than frames.FrameLifetime.
	maxCameraKeyframeWait = 1200 * time.Millisecond
	maxScreenKeyframeWait = 3 * time.Second
)

// wouldRewind reports whether the cached keyframe f is older than what the receiver has been sent of the track.
// A new tile of an idle screen has no picture, and may get no other keyframe, so it ignores the receiver's earlier tile.
func (t *tile) wouldRewind(now eventloop.Time, f *frames.Frame) bool {
	sent := t.sent
	if sent.Clock == nil && (!t.track.IsScreen() || now.Sub(max(t.track.FrameTime, t.pauseTime)) <= ingest.ResumeWait) {
		sent = t.track.detachedPositions[t.receiver.Config.MemberID]
	}
	return sent.IsAfterCached(f) || t.track.IsCachedKeyframeBefore(now, f, sent)
}

// awaitsKeyframe reports whether f, the first queued frame, would overtake an arriving keyframe of the target layer.
func (t *tile) awaitsKeyframe(now eventloop.Time, f *frames.Frame) bool {
	if t.target.Layer < 0 || t.target.Layer == t.layer || t.packetIndex > 0 {
		return false
	}
	next, waitTime := &t.track.Layers[t.target.Layer], now.Sub(t.queue[0].queueTime)
	isArriving := waitTime < maxCameraKeyframeWait && now.Sub(next.KeyframeGrowthTime) < ingest.LayerBlockTime
	if t.track.IsScreen() {
		isArriving = waitTime < maxScreenKeyframeWait && now.Sub(next.PacketTime) < ingest.LayerBlockTime
	}
	if !next.HasStream() || waitTime >= ingest.LayerBlockTime && !isArriving {
		return false
	}
	return t.track.IsKeyframeArrivingBetween(now, t.target.Layer, t.sent, f.GetPosition())
}

// dropFramesAfter removes the queued frames of other layers that were captured after the keyframe f.
func (t *tile) dropFramesAfter(now eventloop.Time, f *frames.Frame) {
	index := slices.IndexFunc(t.queue, func(queued queuedFrame) bool {
		other := queued.GetFrame()
		return other != nil && t.track.IsKeyframeBefore(now, f.Clock, f.Layer, f.Timestamp, other.GetPosition())
	})
	if index >= 0 {
		t.dropFrameRange(index, len(t.queue))
	}
}
