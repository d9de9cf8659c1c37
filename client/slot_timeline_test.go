package client

import (
	"testing"
	"time"
)

func TestTimestampsContinueAcrossNodes(t *testing.T) {
	var timeline slotTimeline
	for index, step := range []struct {
		captureMillis       int
		timestamp, expected uint32
	}{
		{0, 1<<32 - 960, 1<<32 - 960},
		{20, 0, 0},
		{47, 960, 960},                 // A correction of the capture time.
		{547, 800_000, 24_960},         // A takeover.
		{527, 799_040, 24_000},         // A repair.
		{60_547, 3_680_000, 2_904_960}, // A silence.
	} {
		captureTime := Time(time.Hour + time.Duration(step.captureMillis)*time.Millisecond)
		if actual := timeline.mapTimestamp(step.timestamp, captureTime, 48_000); actual != step.expected {
			t.Errorf("frame %d: expected timestamp %d, actual %d", index, step.expected, actual)
		}
	}
}
