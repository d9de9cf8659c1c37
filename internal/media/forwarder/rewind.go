package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A tile never goes back in capture time. Three things could make it: the replay of a cached chain, a snapshot,
// and the keyframe of another layer, which may complete after later frames of the present one.
const (
	// captureTolerance is the error of two layers' capture times for one picture, once both have a sender report.
	// Until then, the layers' keyframes are paired in order, and each pair is taken for one picture. An upper layer's may
	// seem up to sharedKeyframeSpan older than its partner, or up to maxKeyframeLateness newer, behind a slow uplink.
	captureTolerance    = 12 * time.Millisecond
	sharedKeyframeSpan  = 200 * time.Millisecond
	maxKeyframeLateness = time.Second
	// keyframeHistoryLength is the number of frames in sharedKeyframeSpan at 30 frames a second.
	keyframeHistoryLength = 6
	// These bound how long a tile's frames wait for the keyframe of their next layer, while its packets keep arriving.
	// A camera's frames must outlive the wait, so it is shorter than frameLifetime.
	maxCameraKeyframeWait = 1200 * time.Millisecond
	maxScreenKeyframeWait = 3 * time.Second
	// An arriving keyframe that seems older than maxKeyframeAge has a wrong clock, which must not block the tile for good.
	maxKeyframeAge = 5 * time.Second
)

// picturePosition identifies a picture after its frame has expired. The zero value precedes every picture.
type picturePosition struct {
	stream      *videoStream
	layer       int
	timestamp   int64
	captureTime eventloop.Time
}

func (f *frame) getPosition() picturePosition {
	return picturePosition{f.stream, f.layer, f.timestamp, f.captureTime}
}

// getCaptureTime follows the sender's clock offset, which falls as faster packets arrive.
func (p picturePosition) getCaptureTime() eventloop.Time {
	if p.stream == nil {
		return 0
	}
	clock := &p.stream.clock
	// A first report that has queued raises the offset of every later picture.
	if clock.hasReport && p.timestamp < clock.firstReportedTimestamp {
		return clock.getCaptureTime(p.timestamp)
	}
	return min(p.captureTime, clock.getCaptureTime(p.timestamp))
}

// isAfterCached reports whether the position is later than the cached frame f.
func (p picturePosition) isAfterCached(f *frame) bool {
	// Timestamps are exact, while a report that has waited out an outage can move capture times by seconds.
	if p.stream == f.stream {
		return p.timestamp > f.timestamp
	}
	return p.getCaptureTime().Sub(f.getPosition().getCaptureTime()) > captureTolerance
}

// isKeyframeBefore reports whether the keyframe with timestamp, which is arriving on a layer of stream, precedes position.
func (t *tile) isKeyframeBefore(now eventloop.Time, stream *videoStream, layer int, timestamp int64, position picturePosition) bool {
	if position.stream == nil || position.stream == stream && position.layer == layer {
		return false
	}
	captureTime := stream.clock.getCaptureTime(timestamp)
	if position.stream != stream && (!position.stream.clock.hasReport || !stream.clock.hasReport) {
		captureTime = t.track.alignKeyframeTime(picturePosition{stream, layer, timestamp, captureTime}, position)
	}
	return position.getCaptureTime().Sub(max(captureTime, now.Add(-maxKeyframeAge))) > captureTolerance
}

// alignKeyframeTime returns the capture time of key on the clock of reference's stream, where no sender reports relate the two.
// It pairs the first keyframes of both layers that can be one picture. The result is never after the latest such keyframe.
func (t *track) alignKeyframeTime(key, reference picturePosition) eventloop.Time {
	referenceLayer := &t.layers[reference.layer]
	_, latestTime, isShared := referenceLayer.findKeyframeRange(reference.stream, key.captureTime)
	if !isShared {
		return key.captureTime
	}
	firstTime := key.captureTime
	for _, previous := range t.layers[key.layer].keyframePositions {
		if previous.stream != key.stream {
			continue
		}
		if previousTime := key.stream.clock.getCaptureTime(previous.timestamp); key.captureTime.Sub(previousTime) < maxKeyframeLateness {
			firstTime = min(firstTime, previousTime)
		}
	}
	if referenceTime, _, isFound := referenceLayer.findKeyframeRange(reference.stream, firstTime); isFound {
		return min(latestTime, referenceTime.Add(key.captureTime.Sub(firstTime)))
	}
	return latestTime
}

// findKeyframeRange returns the capture times of the first and last keyframe of stream that can be the picture of captureTime.
func (l *layer) findKeyframeRange(stream *videoStream, captureTime eventloop.Time) (firstTime, lastTime eventloop.Time, isFound bool) {
	firstTime = eventloop.Never
	for _, key := range l.keyframePositions {
		keyTime := key.getCaptureTime()
		if lateness := captureTime.Sub(keyTime); key.stream == stream && lateness > -sharedKeyframeSpan && lateness < maxKeyframeLateness {
			firstTime, lastTime, isFound = min(firstTime, keyTime), max(lastTime, keyTime), true
		}
	}
	return firstTime, lastTime, isFound
}

// wouldRewind reports whether the cached keyframe f is older than what the receiver has been sent of the track.
// A new tile of an idle screen has no picture, and may get no other keyframe, so it ignores the receiver's earlier tile.
func (t *tile) wouldRewind(now eventloop.Time, f *frame) bool {
	if t.sent.stream != nil || t.track.isScreen() && now.Sub(max(t.track.frameTime, t.pauseTime)) > resumeWait {
		return t.sent.isAfterCached(f)
	}
	return t.track.detachedPositions[t.receiver.config.MemberID].isAfterCached(f)
}

// awaitsKeyframe reports whether f, the first queued frame, would overtake an arriving keyframe of the target layer.
func (t *tile) awaitsKeyframe(now eventloop.Time, f *frame) bool {
	if t.target.Layer < 0 || t.target.Layer == t.layer || t.packetIndex > 0 {
		return false
	}
	next, waitTime := &t.track.layers[t.target.Layer], now.Sub(t.queue[0].queueTime)
	isArriving := waitTime < maxCameraKeyframeWait && now.Sub(next.keyframeGrowthTime) < layerBlockTime
	if t.track.isScreen() {
		isArriving = waitTime < maxScreenKeyframeWait && now.Sub(next.packetTime) < layerBlockTime
	}
	if next.stream == nil || waitTime >= layerBlockTime && !isArriving {
		return false
	}
	for index := range next.stream.assemblers {
		for _, pending := range next.stream.assemblers[index].pending {
			if key := pending.frame; key.isKey && key.layer == t.target.Layer &&
				t.isKeyframeBefore(now, next.stream, key.layer, key.timestamp, f.getPosition()) && !t.isKeyframeBefore(now, next.stream, key.layer, key.timestamp, t.sent) {
				return true
			}
		}
	}
	return false
}

// dropFramesAfter removes the queued frames of other layers that were captured after the keyframe f.
func (t *tile) dropFramesAfter(now eventloop.Time, f *frame) {
	index := slices.IndexFunc(t.queue, func(queued queuedFrame) bool {
		other := queued.getFrame()
		return other != nil && t.isKeyframeBefore(now, f.stream, f.layer, f.timestamp, other.getPosition())
	})
	if index >= 0 {
		t.dropFrameRange(index, len(t.queue))
	}
}
