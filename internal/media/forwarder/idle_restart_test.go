package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

// startScreenUntil starts a presenter whose screen sends no frame after activeDuration, even on request.
func startScreenUntil(call *testCall, activeDuration time.Duration) *testEncoder {
	layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: 100 * bwe.Kbps}}
	camera := call.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps, Screen: uplink.VideoConfig{Layers: layers}}, goodLink)
	camera.participant.SetPublishing(allSources)
	camera.sender.SetPublishing(allSources)
	screen := &testEncoder{testClient: camera.testClient, source: protocol.SourceScreen, layerCount: len(layers), isSingleTemporalLayer: true}
	timer := call.loop.RunEvery(time.Second/frameRate, func() { screen.encodePicture(call.loop.Now()) })
	call.loop.RunAfter(activeDuration, timer.Stop)
	return screen
}

func TestIdleScreenShowsItsLastPictureAfterAnOutage(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 3*time.Second)
	receiver, witness := call.addScreenReceiver(screen, goodLink), call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(2500 * time.Millisecond)
	receiver.dropsDownlink = func([]byte) bool { return true }
	receiver.dropsRTCP = true
	call.loop.RunFor(2500 * time.Millisecond)
	receiver.dropsDownlink, receiver.dropsRTCP = nil, false
	call.loop.RunFor(5 * time.Second)
	if expected, actual := witness.pictures[len(witness.pictures)-1], receiver.pictures[len(receiver.pictures)-1]; actual.frameKey != expected.frameKey {
		t.Errorf("the last picture is %+v, expected %+v", actual.frameKey, expected.frameKey)
	}
}

func TestFirstViewerOfScreenThatWasLongActiveGetsAPicture(t *testing.T) {
	expectedfailure.Mark(t, "the cache drops a long chain, and an idle source may answer no keyframe request")
	call := newTestCall(t)
	screen := startScreenUntil(call, 25*time.Second)
	call.loop.RunFor(27 * time.Second)
	if pictures := call.addScreenReceiver(screen, goodLink).collectPictures(10 * time.Second); len(pictures) == 0 {
		t.Error("no picture within 10s")
	}
}
