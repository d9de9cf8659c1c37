package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

var allSources = protocol.Publishing{Microphone: true, Camera: true, Screen: true}

// addPresenter adds a sender with a camera and a screen.
func (c *testCall) addPresenter() (camera, screen *testEncoder) {
	layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: 200 * bwe.Kbps}, {Width: 1920, Height: 1080, MaxBitrate: 1200 * bwe.Kbps}}
	camera = c.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps, Screen: uplink.VideoConfig{Layers: layers}}, goodLink)
	camera.participant.SetPublishing(allSources)
	camera.sender.SetPublishing(allSources)
	screen = &testEncoder{testClient: camera.testClient, source: protocol.SourceScreen, layerCount: len(layers), isSingleTemporalLayer: true}
	c.loop.RunEvery(time.Second/frameRate, func() { screen.encodePicture(c.loop.Now()) })
	return camera, screen
}

func (c *testCall) addScreenReceiver(sender *testEncoder, down scenario.Link) *testClient {
	receiver := c.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: down})
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: sender.id, Source: protocol.SourceScreen}, Height: 180},
	}})
	return receiver
}

func TestScreenIsLimitedOnlyWhileAReceiverIsSlow(t *testing.T) {
	call := newTestCall(t)
	_, screen := call.addPresenter()
	down := newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: 300 * bwe.Kbps}, {At: 15 * time.Second, Rate: 5 * bwe.Mbps}}
	receiver := call.addScreenReceiver(screen, down)
	getLimit := func() int64 { return screen.participant.GetReplica().Encodings.Screen[0].MaxBitrate }
	call.loop.RunFor(10 * time.Second)
	receiver.expectLayer(4*time.Second, 0, frameRate-3)
	if limit := getLimit(); limit < 100_000 || limit > 150_000 {
		t.Fatalf("limit on 300 kbps: expected 100 to 150 kbps, actual %d bps", limit)
	}
	call.loop.RunFor(6 * time.Second)
	if limit := getLimit(); limit != 0 {
		t.Fatalf("limit on 5 Mbps: expected none, actual %d bps", limit)
	}
}

func TestCameraAndScreenShareOneRequestAndItsLimit(t *testing.T) {
	for _, test := range []struct {
		isRequestLost bool
		duration      time.Duration
		expectedCount uint64
	}{{false, time.Second, 1}, {true, 1500 * time.Millisecond, 3}} {
		call := newTestCall(t)
		camera, screen := call.addPresenter()
		cameraReceiver, screenReceiver := call.addReceiver(camera.testClient, 180, goodLink, allCapabilities), call.addScreenReceiver(screen, goodLink)
		call.loop.RunFor(8 * time.Second)
		camera.dropsDownlink = func([]byte) bool { return test.isRequestLost }
		requestCount := call.engine.Counters.KeyframeRequests
		camera.continueFromReplica(allSources)
		camera.participant.SetConnected(true)
		call.loop.RunFor(test.duration)
		if actual := call.engine.Counters.KeyframeRequests - requestCount; actual != test.expectedCount {
			t.Errorf("%+v: actual count %d", test, actual)
		}
		camera.dropsDownlink = nil
		call.loop.RunFor(2500*time.Millisecond - test.duration)
		cameraReceiver.expectLayer(500*time.Millisecond, 0, frameRate-5)
		screenReceiver.expectLayer(500*time.Millisecond, 0, frameRate-5)
	}
}
