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
