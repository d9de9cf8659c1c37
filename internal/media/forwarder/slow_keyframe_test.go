package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// A 720p keyframe of this duration has 150 KB, and takes about 0.5 s of an uplink of 3 Mbps.
const largeKeyframeDuration = 800 * time.Millisecond

func TestTileUpgradesWhenTheKeyframeIsSlowOnItsUplink(t *testing.T) {
	for _, rate := range []bwe.Bitrate{3 * bwe.Mbps, 4 * bwe.Mbps} {
		sender, receiver := startSteeredCall(t, newLink(rate, 0), 180)
		sender.keyframeDuration = largeKeyframeDuration
		sender.call.loop.RunFor(7 * time.Second)
		receiver.subscribe(sender.testClient, 720)
		sender.call.loop.RunFor(4 * time.Second)
		receiver.expectLayer(5*time.Second, 2, frameRate-1)
		expectNoRewind(t, receiver.pictures)
	}
}

func TestTileKeepsItsLayerWhileASlowKeyframeForAnotherViewerArrives(t *testing.T) {
	sender, receiver := startSteeredCall(t, newLink(3*bwe.Mbps, 0), 720)
	sender.call.loop.RunFor(10 * time.Second)
	sender.keyframeDuration = largeKeyframeDuration
	newcomer := sender.call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	receiver.expectLayer(10*time.Second, 2, frameRate-3)
	newcomer.expectLayer(5*time.Second, 2, frameRate-1)
}
