package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestCollapsedUplinkOfAPresenterDrainsPromptly(t *testing.T) {
	const collapseTime, maxLateTime = 10 * time.Second, 1750 * time.Millisecond
	up := newLink(3*bwe.Mbps, 0)
	up.Queue, up.Rate = 600*time.Millisecond, append(up.Rate, scenario.RateStep{At: collapseTime, Rate: 350 * bwe.Kbps})
	call, config := newTestCall(t), uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasAudioRED: true}
	config.Screen.Layers = createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps)
	camera := call.addSender(config, up)
	screen := &testEncoder{testClient: camera.testClient, source: protocol.SourceScreen, layerCount: len(config.Screen.Layers), keyframeDuration: time.Second}
	call.loop.RunEvery(time.Second/frameRate, func() { screen.encodePicture(call.loop.Now()) })
	publishing := protocol.Publishing{Microphone: true, Camera: true, Screen: true}
	camera.participant.SetPublishing(publishing)
	camera.sender.SetPublishing(publishing)
	receiver := call.addReceiver(camera.testClient, 360, goodLink, allCapabilities)
	subscribeToScreen(call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink}), camera, 1080)
	call.loop.RunFor(collapseTime)

	var lateTime time.Duration
	for _, picture := range receiver.collectPictures(8 * time.Second) {
		if picture.receiveTime.Sub(picture.CaptureTime) > 400*time.Millisecond {
			lateTime = picture.receiveTime.Sub(testStartTime) - collapseTime
		}
	}
	if lateTime == 0 || lateTime > maxLateTime {
		t.Errorf("expected the last late picture within %v of the collapse, actual after %v", maxLateTime, lateTime)
	}
}
