package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestLayerDoesNotOscillateOnASteadyLinkAndFollowsItsRise(t *testing.T) {
	const duration, maxSwitchCount = 4 * time.Minute, 10
	for _, rate := range []bwe.Bitrate{600 * bwe.Kbps, 1400 * bwe.Kbps} {
		down := newLink(0, 0.02)
		down.Jitter, down.Rate = 10*time.Millisecond, scenario.RateSchedule{{Rate: rate}, {At: duration, Rate: 5 * bwe.Mbps}}
		sender, _ := startSteeredCall(t, goodLink, 180)
		receiver := sender.call.addReceiver(sender.testClient, 720, down, allCapabilities)
		pictures, switchCount := receiver.collectPictures(duration), 0
		for index := 1; index < len(pictures); index++ {
			if pictures[index].Layer != pictures[index-1].Layer {
				switchCount++
			}
		}
		if switchCount > maxSwitchCount {
			t.Errorf("%d bps: expected at most %d layer switches in %v, actual %d", rate, maxSwitchCount, duration, switchCount)
		}
		receiver.call.loop.RunFor(6 * time.Second)
		receiver.expectLayer(time.Second, 2, frameRate-5)
	}
}
