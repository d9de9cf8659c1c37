package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

func TestTileResumesWithinASecondOfOutagesAroundTheFrameLifetime(t *testing.T) {
	for _, test := range []struct {
		rate   bwe.Bitrate
		loss   float64
		height int
	}{{bwe.Mbps, 0.04, 360}, {3 * bwe.Mbps, 0, 720}, {20 * bwe.Mbps, 0, 720}} {
		sender, _ := startSteeredCall(t, goodLink, 180)
		receiver := sender.call.addReceiver(sender.testClient, test.height, newLink(test.rate, test.loss), allCapabilities)
		for duration := time.Second; duration <= 1600*time.Millisecond; duration += 25 * time.Millisecond {
			receiver.call.loop.RunFor(5 * time.Second)
			receiver.dropsDownlink = func([]byte) bool { return true }
			receiver.call.loop.RunFor(duration)
			receiver.dropsDownlink = nil
			endTime := receiver.call.loop.Now()
			if !slices.ContainsFunc(receiver.collectPictures(time.Second), func(p receivedPicture) bool { return p.CaptureTime > endTime.Add(-duration/2) }) {
				t.Errorf("%+v: no recent picture within 1 s of an outage of %v", test, duration)
			}
		}
	}
}
