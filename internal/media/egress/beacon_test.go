package egress

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestIsolatedFrameDoesNotCountAsAPlayingCamera(t *testing.T) {
	firstTime := eventloop.Time(time.Hour)
	listTime, secondTime := firstTime.Add(time.Second), firstTime.Add(2*time.Second)
	var progress tileProgress
	progress.recordFrame(firstTime, false)
	progress.recordFrame(secondTime, false)
	if !progress.isFrameIsolated(listTime) {
		t.Error("a frame 2 s after the previous one is not isolated")
	}
	progress.recordFrame(secondTime.Add(33*time.Millisecond), false)
	if progress.isFrameIsolated(listTime) {
		t.Error("the second frame after listTime is isolated")
	}
}
