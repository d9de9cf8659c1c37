package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Until two layers have sender reports, their keyframes are paired in order, and each pair is taken for one picture.
	// An upper layer's may seem up to sharedKeyframeSpan older than its partner, or up to maxKeyframeLateness newer.
	sharedKeyframeSpan  = 200 * time.Millisecond
	maxKeyframeLateness = time.Second
	// keyframeHistoryLength is the number of frames in sharedKeyframeSpan at 30 frames a second.
	keyframeHistoryLength = 6
	// An arriving keyframe that seems older than maxKeyframeAge has a wrong clock, which must not block the tile for good.
	maxKeyframeAge = 5 * time.Second
	// maxReportDelay bounds how far queued sender reports move a picture past its arrival. More means that the sender's clock was set.
	maxReportDelay = time.Second
)

// IsKeyframeBefore reports whether the keyframe with timestamp, on a layer of the stream with clock, precedes position.
func (t *Track) IsKeyframeBefore(now eventloop.Time, clock *capture.Clock, layer int, timestamp int64, position frames.Position) bool {
	if position.Clock == nil || position.Clock == clock && position.Layer == layer {
		return false
	}
	captureTime, positionTime := clock.GetCaptureTime(timestamp), position.GetCaptureTime()
	if position.Clock.HasReport && clock.HasReport {
		// Queued reports raise both clocks alike, while positionTime is limited to the picture's arrival.
		if reportedTime := position.Clock.GetCaptureTime(position.Timestamp); reportedTime.Sub(positionTime) < maxReportDelay {
			positionTime = reportedTime
		}
	} else if position.Clock != clock {
		aligned := t.alignKeyframeTime(frames.Position{Clock: clock, Layer: layer, Timestamp: timestamp, CaptureTime: captureTime}, position)
		// A time that comes from arrivals is an upper bound, so a later one would pair the keyframe with another picture.
		if clock.HasReport || aligned < captureTime {
			captureTime = aligned
		}
	}
	return positionTime.Sub(max(captureTime, now.Add(-maxKeyframeAge))) > frames.CaptureTolerance
}

// IsCachedKeyframeBefore reports whether the cached keyframe f precedes position, although queued packets or sender reports have raised its time.
func (t *Track) IsCachedKeyframeBefore(now eventloop.Time, f *frames.Frame, position frames.Position) bool {
	if !t.IsKeyframeBefore(now, f.Clock, f.Layer, f.Timestamp, position) {
		return false
	}
	// Pairing also refuses a newer keyframe if position's layer has stopped. So without both reports, the arrivals must agree.
	if !f.Clock.HasReport {
		return slices.ContainsFunc(t.Layers[position.Layer].keyframePositions[:], func(key frames.Position) bool {
			return key.Clock == position.Clock && key.Timestamp < position.Timestamp && f.CaptureTime.Sub(key.CaptureTime) <= frames.CaptureTolerance
		})
	}
	if position.Clock.HasReport {
		return true
	}
	var reportDelay time.Duration
	for _, key := range t.Layers[f.Layer].keyframePositions {
		if key.Clock == f.Clock {
			reportDelay = max(reportDelay, f.Clock.GetCaptureTime(key.Timestamp).Sub(key.CaptureTime))
		}
	}
	return position.GetCaptureTime().Sub(f.Clock.GetCaptureTime(f.Timestamp))+reportDelay > frames.CaptureTolerance
}

// alignKeyframeTime returns the capture time of key on the clock of reference's stream, where no sender reports relate the two.
// It pairs the first keyframes of both layers that can be one picture. The result is never after the latest such keyframe.
func (t *Track) alignKeyframeTime(key, reference frames.Position) eventloop.Time {
	referenceLayer := &t.Layers[reference.Layer]
	_, latestTime, isShared := referenceLayer.findKeyframeRange(reference.Clock, key.CaptureTime)
	if !isShared {
		return key.CaptureTime
	}
	firstTime := key.CaptureTime
	for _, previous := range t.Layers[key.Layer].keyframePositions {
		if previous.Clock != key.Clock {
			continue
		}
		if previousTime := key.Clock.GetCaptureTime(previous.Timestamp); key.CaptureTime.Sub(previousTime) < maxKeyframeLateness {
			firstTime = min(firstTime, previousTime)
		}
	}
	if referenceTime, _, isFound := referenceLayer.findKeyframeRange(reference.Clock, firstTime); isFound {
		return min(latestTime, referenceTime.Add(key.CaptureTime.Sub(firstTime)))
	}
	return latestTime
}

// findKeyframeRange returns the capture times of the first and last keyframe of clock's stream that can be the picture of CaptureTime.
func (l *layer) findKeyframeRange(clock *capture.Clock, captureTime eventloop.Time) (firstTime, lastTime eventloop.Time, isFound bool) {
	firstTime = eventloop.Never
	for _, key := range l.keyframePositions {
		keyTime := key.GetCaptureTime()
		if lateness := captureTime.Sub(keyTime); key.Clock == clock && lateness > -sharedKeyframeSpan && lateness < maxKeyframeLateness {
			firstTime, lastTime, isFound = min(firstTime, keyTime), max(lastTime, keyTime), true
		}
	}
	return firstTime, lastTime, isFound
}

// IsKeyframeArrivingBetween reports whether a keyframe of layer is arriving that precedes next, and does not precede sent.
func (t *Track) IsKeyframeArrivingBetween(now eventloop.Time, layer int, sent, next frames.Position) bool {
	stream := t.Layers[layer].stream
	for index := range stream.assemblers {
		for _, pending := range stream.assemblers[index].Pending {
			if key := pending.Frame; key.IsKey && key.Layer == layer &&
				t.IsKeyframeBefore(now, &stream.Clock, layer, key.Timestamp, next) && !t.IsKeyframeBefore(now, &stream.Clock, layer, key.Timestamp, sent) {
				return true
			}
		}
	}
	return false
}

// HasStream reports whether any packet of the layer has arrived.
func (l *layer) HasStream() bool { return l.stream != nil }
