package ingest

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestKeyframeWithoutAReportIsNotPairedWithALaterPicture(t *testing.T) {
	const now = eventloop.Time(time.Hour)
	lower := &capture.Clock{Rate: profile.VideoClockRate, AnchorTime: now.Add(-70 * time.Millisecond)}
	sent := frames.Position{Clock: lower, CaptureTime: lower.AnchorTime}
	var source Track
	source.Layers[0].keyframePositions[0] = sent
	for arrivalOffset, expected := range map[time.Duration]bool{-130 * time.Millisecond: true, 0: false, 40 * time.Millisecond: false} {
		upper := &capture.Clock{Rate: profile.VideoClockRate, AnchorTime: lower.AnchorTime.Add(arrivalOffset)}
		if actual := source.IsKeyframeBefore(now, upper, 1, 0, sent); actual != expected {
			t.Errorf("arrivalOffset %s: expected IsKeyframeBefore %t, actual %t", arrivalOffset, expected, actual)
		}
	}
}

// Both layers' reports have queued, so the sent frame's CaptureTime was limited to its arrival.
func TestQueuedReportsKeepTheOrderOfTwoLayers(t *testing.T) {
	const now, frameTicks = eventloop.Time(time.Hour), profile.VideoClockRate / 30
	sender := &capture.SenderClock{Offset: 90 * time.Millisecond, IsOffset: true}
	lower := &capture.Clock{Sender: sender, Rate: profile.VideoClockRate, AnchorTime: now, HasReport: true}
	upper := *lower
	sent := frames.Position{Clock: lower, CaptureTime: now}
	var source Track
	for timestamp, expected := range map[int64]bool{-frameTicks: true, 0: false, frameTicks: false} {
		if actual := source.IsKeyframeBefore(now, &upper, 1, timestamp, sent); actual != expected {
			t.Errorf("timestamp %d: expected IsKeyframeBefore %t, actual %t", timestamp, expected, actual)
		}
	}
	// The sender's clock is set back, and the lower layer has stopped, so only the upper one reports again.
	sender.Offset, upper.AnchorTime = sender.Offset+time.Minute, upper.AnchorTime.Add(-time.Minute)
	if source.IsKeyframeBefore(now, &upper, 1, frameTicks, sent) {
		t.Error("a later keyframe precedes the sent frame after a change of the sender's clock, expected it to follow")
	}
}
