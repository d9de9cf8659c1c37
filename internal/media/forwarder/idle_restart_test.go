package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// startScreenUntil starts a presenter whose screen sends no frame after activeDuration, even on request.
func startScreenUntil(call *testCall, activeDuration time.Duration) *testEncoder {
	return startScreenAt(call, 100*bwe.Kbps, activeDuration)
}

func startScreenAt(call *testCall, bitrate bwe.Bitrate, activeDuration time.Duration) *testEncoder {
	layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: bitrate}}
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
	call := newTestCall(t)
	screen := startScreenUntil(call, 25*time.Second)
	call.loop.RunFor(27 * time.Second)
	if pictures := call.addScreenReceiver(screen, goodLink).collectPictures(10 * time.Second); len(pictures) == 0 {
		t.Error("no picture within 10s")
	}
}

// expectLastPicture requires that the receiver's last picture is the last one that screen encoded.
func expectLastPicture(t *testing.T, receiver *testClient, screen *testEncoder) {
	t.Helper()
	if len(receiver.pictures) == 0 {
		t.Fatalf("expected picture %d, actual none, in state %+v", screen.numbers[0], receiver.slots.Tiles[0])
	}
	if actual, state := receiver.pictures[len(receiver.pictures)-1].Number, receiver.slots.Tiles[0]; actual != screen.numbers[0] || state.Paused != "" {
		t.Fatalf("expected picture %d and no pause, actual %d in state %+v", screen.numbers[0], actual, state)
	}
}

func TestScreenThatBecomesIdleDuringCongestionResumes(t *testing.T) {
	call, down := newTestCall(t), newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: 20 * bwe.Mbps}, {At: 12 * time.Second, Rate: 120 * bwe.Kbps}, {At: 18 * time.Second, Rate: 20 * bwe.Mbps}}
	screen := startScreenUntil(call, 16*time.Second)
	receiver := call.addScreenReceiver(screen, down)
	call.loop.RunFor(35 * time.Second)
	expectLastPicture(t, receiver, screen)
}

func TestChainOfIdleScreenIsSentOnceOverASlowLink(t *testing.T) {
	for _, activeDuration := range []time.Duration{5 * time.Second, 25 * time.Second} {
		call := newTestCall(t)
		screen := startScreenUntil(call, activeDuration)
		call.loop.RunFor(activeDuration + 2*time.Second)
		receiver := call.addScreenReceiver(screen, newLink(300*bwe.Kbps, 0))
		call.loop.RunFor(40 * time.Second)
		expectLastPicture(t, receiver, screen)
		expectNoRewind(t, receiver.pictures)
	}
}

func TestChainOfActiveScreenIsRenewedBeforeItsLimit(t *testing.T) {
	const activeDuration, maxKeyframeCount = 6 * time.Minute, 8
	call := newTestCall(t)
	screen := startScreenUntil(call, activeDuration)
	call.loop.RunFor(activeDuration + 2*time.Second)
	receiver := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(15 * time.Second)
	expectLastPicture(t, receiver, screen)
	if screen.keyPictureCount > maxKeyframeCount {
		t.Errorf("expected at most %d keyframes in %v, actual %d", maxKeyframeCount, activeDuration, screen.keyPictureCount)
	}
}

func TestLateViewerGetsLastPictureOfAnUpperTemporalLayer(t *testing.T) {
	for extraFrameCount := range temporalPattern {
		call := newTestCall(t)
		screen := startScreenUntil(call, 3*time.Second+time.Duration(extraFrameCount)*time.Second/frameRate)
		screen.isSingleTemporalLayer = false
		call.loop.RunFor(8 * time.Second)
		receiver := call.addScreenReceiver(screen, goodLink)
		call.loop.RunFor(3 * time.Second)
		expectLastPicture(t, receiver, screen)
	}
}

func TestViewerAtReducedFrameRateGetsLastPictureOfIdleScreen(t *testing.T) {
	for extraFrameCount := range temporalPattern {
		call := newTestCall(t)
		screen := startScreenUntil(call, 8*time.Second+time.Duration(extraFrameCount)*time.Second/frameRate)
		screen.isSingleTemporalLayer = false
		receiver := call.addScreenReceiver(screen, newLink(190*bwe.Kbps, 0))
		call.loop.RunFor(22 * time.Second)
		expectLastPicture(t, receiver, screen)
	}
}

func TestTileOfIdleScreenWithoutAChainIsPausedForItsSender(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	// The sender ignores chain requests, as a browser does.
	screen.dropsDownlink = func(packet []byte) bool {
		first, _, err := rtppacket.ParseRTCP(packet)
		return err == nil && first.Kind == rtppacket.KindApplication && first.IsChainRequest()
	}
	screen.continueFromReplica(allSources)
	screen.participant.SetConnected(true)
	receiver := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(5 * time.Second)
	if actual := receiver.slots.Tiles[0].Paused; actual != protocol.PauseSender {
		t.Fatalf("expected the pause reason %q, actual %q", protocol.PauseSender, actual)
	}
	call.loop.RunEvery(time.Second/frameRate, func() { screen.encodePicture(call.loop.Now()) })
	call.loop.RunFor(2 * time.Second)
	if receiver.expectLayer(time.Second, 0, frameRate-1); receiver.slots.Tiles[0].Paused != "" {
		t.Errorf("expected no pause, actual %+v", receiver.slots.Tiles[0])
	}
}

// A browser can acknowledge a keyframe and discard it. It reports picture loss at the next frame, which it cannot decode.
func TestChainOfIdleScreenIsRepeatedAfterPictureLoss(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, time.Second)
	call.loop.RunFor(8 * time.Second)
	receiver := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(2 * time.Second)
	expectLastPicture(t, receiver, screen)
	receiver.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].Slot)))
	if pictures := receiver.collectPictures(3 * time.Second); len(pictures) == 0 || !pictures[0].IsKeyframe {
		t.Fatalf("expected a keyframe within 3 s of the PLI, actual %d pictures", len(pictures))
	}
	expectLastPicture(t, receiver, screen)
	if pictures := receiver.collectPictures(10 * time.Second); len(pictures) != 0 {
		t.Errorf("expected one replay, actual %d further pictures", len(pictures))
	}
}
