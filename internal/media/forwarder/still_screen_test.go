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

const screenFrameRate = 5

// stillScreen is a presenter without a camera, whose keyframes are large and whose other frames are almost empty.
type stillScreen struct {
	*testClient
	keyframeSizes [2]uint32
	// isIdle stops all frames, even requested ones.
	isIdle bool
	// sendsUnsyncedFrame makes the next frame one of temporal layer 2 without the sync flag, as after a frame that the encoder dropped.
	sendsUnsyncedFrame bool
	numbers            [2]uint32
	keyframeCount      int
}

func (c *testCall) addStillScreen(up scenario.Link, keyframeSizes [2]uint32) *stillScreen {
	layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: 200 * bwe.Kbps}, {Width: 1920, Height: 1080, MaxBitrate: 1200 * bwe.Kbps}}
	config := uplink.Config{StartBitrate: 2 * bwe.Mbps, Screen: uplink.VideoConfig{Layers: layers}}
	s := &stillScreen{testClient: c.addClient(clientConfig{uplink: config, capabilities: allCapabilities, up: up, down: goodLink}), keyframeSizes: keyframeSizes}
	publishing := protocol.Publishing{Microphone: true, Screen: true}
	s.participant.SetPublishing(publishing)
	s.sender.SetPublishing(publishing)
	c.loop.RunEvery(time.Second/screenFrameRate, s.encodePicture)
	c.loop.RunEvery(time.Second/audioFrameRate, func() {
		s.sender.SendAudio(&uplink.AudioFrame{CaptureTime: c.loop.Now(), Level: 20, Data: make([]byte, 80)})
	})
	return s
}

func (s *stillScreen) encodePicture() {
	if s.isIdle {
		return
	}
	target := s.sender.PollEncoderTarget(protocol.SourceScreen)
	if target.IsDropped {
		return
	}
	if target.IsKeyframe {
		s.keyframeCount++
	}
	for layer, bitrate := range target.Bitrates[:len(s.numbers)] {
		if bitrate == 0 {
			continue
		}
		if s.sendsUnsyncedFrame {
			s.sender.SendVideo(&uplink.VideoFrame{
				Source: protocol.SourceScreen, Layer: layer, TemporalLayer: 2, IsNonReference: true, CaptureTime: s.call.loop.Now(), Data: []byte{0x11},
			})
			continue
		}
		s.numbers[layer]++
		tag := frameTag{frameKey: frameKey{uint8(layer), s.numbers[layer]}, ReferenceOffset: 1, IsKeyframe: target.IsKeyframe, CaptureTime: s.call.loop.Now()}
		if target.IsKeyframe {
			tag.ReferenceOffset, tag.FillerSize = 0, s.keyframeSizes[layer]
		}
		s.sender.SendVideo(&uplink.VideoFrame{
			Source: protocol.SourceScreen, Layer: layer, IsKeyframe: tag.IsKeyframe,
			ReferenceOffsets: [2]uint8{tag.ReferenceOffset}, CaptureTime: tag.CaptureTime, Data: tag.buildFrame(target.Codec),
		})
	}
}

func (s *stillScreen) addViewer(down scenario.Link) *testClient {
	viewer := s.call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: down})
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: s.id, Source: protocol.SourceScreen}, Height: 1080},
	}})
	return viewer
}

func TestStillScreenSettlesOnTheLayerWhoseKeyframeItsLinkCarries(t *testing.T) {
	for _, test := range []struct {
		rate          bwe.Bitrate
		keyframeSizes [2]uint32
		expectedLayer int
	}{
		{800 * bwe.Kbps, [2]uint32{25_000, 150_000}, 0},
		{1500 * bwe.Kbps, [2]uint32{50_000, 300_000}, 0},
		{300 * bwe.Kbps, [2]uint32{110_000, 300_000}, 0},
		{3 * bwe.Mbps, [2]uint32{25_000, 150_000}, 1},
		{20 * bwe.Mbps, [2]uint32{80_000, 400_000}, 1},
	} {
		t.Run("", func(t *testing.T) {
			screen := newTestCall(t).addStillScreen(goodLink, test.keyframeSizes)
			viewer := screen.addViewer(newLink(test.rate, 0))
			screen.call.loop.RunFor(15 * time.Second)
			keyframeCount := screen.keyframeCount
			viewer.expectLayer(30*time.Second, test.expectedLayer, screenFrameRate-0.5)
			if screen.keyframeCount != keyframeCount {
				t.Errorf("%+v: expected no keyframe in 30 s, actual %d", test, screen.keyframeCount-keyframeCount)
			}
			expectNoRewind(t, viewer.pictures)
		})
	}
}

func TestSlowlyArrivingScreenKeyframeIsNotRequestedAgain(t *testing.T) {
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{150_000, 750_000})
	viewer := screen.addViewer(goodLink)
	screen.call.loop.RunFor(20 * time.Second)
	viewer.expectLayer(5*time.Second, 1, screenFrameRate-0.5)
	if screen.keyframeCount > 2 {
		t.Errorf("expected at most 2 keyframes, actual %d", screen.keyframeCount)
	}
}

func TestIdleScreenReachesALateViewerAndIgnoresItsPictureLoss(t *testing.T) {
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{80_000, 90_000})
	call := screen.call
	call.loop.RunFor(5 * time.Second)
	screen.isIdle = true
	call.loop.RunFor(5 * time.Second)
	viewer := screen.addViewer(newLink(800*bwe.Kbps, 0))
	if len(viewer.collectPictures(3*time.Second)) == 0 {
		t.Fatal("expected a picture within 3 s")
	}
	if call.loop.RunFor(2 * time.Minute); call.engine.Counters.KeyframeRequests > 12 {
		t.Errorf("expected at most 12 unanswered requests in 2 minutes, actual %d", call.engine.Counters.KeyframeRequests)
	}
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{{Track: viewer.slots.Tiles[0].Track, Height: 180}}})
	call.loop.RunFor(5 * time.Second)
	requestCount := call.engine.Counters.KeyframeRequests
	viewer.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(viewer.slots.Tiles[0].Slot)))
	if call.loop.RunFor(5 * time.Second); call.engine.Counters.KeyframeRequests != requestCount {
		t.Errorf("expected no keyframe request, actual %d", call.engine.Counters.KeyframeRequests-requestCount)
	}
}

func TestPresenterWithoutACameraRegainsItsUpperLayer(t *testing.T) {
	up := newLink(0, 0)
	up.Rate = scenario.RateSchedule{{Rate: 300 * bwe.Kbps}, {At: 15 * time.Second, Rate: 20 * bwe.Mbps}}
	screen := newTestCall(t).addStillScreen(up, [2]uint32{25_000, 150_000})
	viewer := screen.addViewer(goodLink)
	screen.call.loop.RunFor(50 * time.Second)
	viewer.expectLayer(5*time.Second, 1, screenFrameRate-0.5)
}

func TestSpeakerThatCannotDisplaceAScreenGetsNoKeyframeRequests(t *testing.T) {
	for _, rate := range []bwe.Bitrate{270 * bwe.Kbps, 300 * bwe.Kbps, 330 * bwe.Kbps, 400 * bwe.Kbps} {
		call := newTestCall(t)
		camera, _ := call.addPresenter()
		viewer := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: newLink(rate, 0)})
		viewer.ignoresReferences = true
		viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
			{Track: protocol.Track{MemberID: camera.id, Source: protocol.SourceScreen}, Height: 180},
			{Track: protocol.Track{MemberID: camera.id, Source: protocol.SourceCamera}, Height: 180},
		}})
		call.loop.RunFor(10 * time.Second)
		keyPictureCount := camera.keyPictureCount
		if call.loop.RunFor(30 * time.Second); camera.keyPictureCount > keyPictureCount+2 {
			t.Errorf("%d bps: expected at most 2 keyframes in 30 s, actual %d", rate, camera.keyPictureCount-keyPictureCount)
		}
	}
}

func TestUpperTemporalFrameWithoutItsReferenceDoesNotBlockAnIdleScreen(t *testing.T) {
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{10_000, 20_000})
	call, viewer := screen.call, screen.addViewer(goodLink)
	call.loop.RunFor(5 * time.Second)
	requestCount := call.engine.Counters.KeyframeRequests
	screen.sendsUnsyncedFrame = true
	call.loop.RunFor(time.Second / screenFrameRate)
	screen.isIdle = true
	call.loop.RunFor(5 * time.Second)
	if requestCount = call.engine.Counters.KeyframeRequests - requestCount; requestCount != 0 || viewer.slots.Tiles[0].Paused != "" {
		t.Errorf("expected no request and no pause, actual %d requests and %+v", requestCount, viewer.slots.Tiles[0])
	}
}

func TestLastPictureOfAnIdleScreenArrivesAfterItsSlotIsKnown(t *testing.T) {
	for _, activeTime := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
		screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{1000, 2000})
		screen.call.loop.RunFor(activeTime)
		screen.isIdle = true
		screen.call.loop.RunFor(5 * time.Second)
		viewer := screen.addViewer(goodLink)
		screen.call.loop.RunFor(500 * time.Millisecond)
		if pictures := viewer.collectPictures(time.Second); len(pictures) != 1 || pictures[0].Number != screen.numbers[0] {
			t.Errorf("activeTime %v: expected picture %d after 500 ms, actual %+v", activeTime, screen.numbers[0], pictures)
		}
		expectNoRewind(t, viewer.pictures)
	}
}
