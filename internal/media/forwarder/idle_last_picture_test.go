package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// slideShow is a presenter that sends a frame only for a change, or for a keyframe request if answersRequests.
type slideShow struct {
	*stillScreen
	answersRequests bool
}

func startSlideShow(t *testing.T, answersRequests bool) *slideShow {
	t.Helper()
	s := &slideShow{newTestCall(t).addStillScreen(goodLink, [2]uint32{5000, 10_000}), answersRequests}
	s.call.loop.RunAfter(5*time.Second, func() { s.isIdle = true })
	s.call.loop.RunEvery(time.Second/screenFrameRate, func() {
		if s.isIdle && s.answersRequests && s.sender.PollEncoderTarget(protocol.SourceScreen).IsKeyframe {
			s.sendPicture(frameTag{IsKeyframe: true, FillerSize: 5000}, 0, 1)
		}
	})
	return s
}

func (s *slideShow) sendPicture(tag frameTag, layers ...int) {
	for _, layer := range layers {
		s.numbers[layer]++
		tag.frameKey, tag.CaptureTime = frameKey{uint8(layer), s.numbers[layer]}, s.call.loop.Now()
		s.sender.SendVideo(&uplink.VideoFrame{
			Source: protocol.SourceScreen, Layer: layer, IsKeyframe: tag.IsKeyframe,
			ReferenceOffsets: [2]uint8{tag.ReferenceOffset}, CaptureTime: tag.CaptureTime, Data: tag.buildFrame(0),
		})
	}
}

// expectSlide sends a change on layers, and requires that viewer has that picture after timeout, and then gets no other.
func (s *slideShow) expectSlide(t *testing.T, viewer *testClient, timeout time.Duration, layers ...int) {
	t.Helper()
	changeTime := s.call.loop.Now()
	s.sendPicture(frameTag{ReferenceOffset: 1, FillerSize: 5000}, layers...)
	pictures := viewer.collectPictures(timeout)
	if state := viewer.slots.Tiles[0]; len(pictures) == 0 || pictures[len(pictures)-1].CaptureTime < changeTime || state.Paused != "" {
		t.Fatalf("answersRequests %t: expected the new slide within %v, actual %d other pictures in state %+v", s.answersRequests, timeout, len(pictures), state)
	}
	if pictureCount := len(viewer.collectPictures(6 * time.Second)); pictureCount > 0 {
		t.Errorf("answersRequests %t: expected no further picture, actual %d", s.answersRequests, pictureCount)
	}
}

func TestLastFrameOfAScreenIsRepairedOnTheUplink(t *testing.T) {
	for _, answersRequests := range []bool{false, true} {
		screen := startSlideShow(t, answersRequests)
		viewer := screen.addViewer(goodLink)
		screen.call.loop.RunFor(10 * time.Second)
		screen.dropsRTCP, screen.interceptRTP = true, func([]byte) []byte { return nil }
		screen.call.loop.RunAfter(300*time.Millisecond, func() { screen.dropsRTCP, screen.interceptRTP = false, nil })
		screen.expectSlide(t, viewer, 2*time.Second, 0, 1)
	}
}

func TestLastFrameOfAScreenReachesAViewerAfterItsOutage(t *testing.T) {
	for _, answersRequests := range []bool{false, true} {
		for _, outageDuration := range []time.Duration{300 * time.Millisecond, 6 * time.Second, 25 * time.Second} {
			screen := startSlideShow(t, answersRequests)
			viewer := screen.addViewer(goodLink)
			screen.call.loop.RunFor(10 * time.Second)
			viewer.dropsRTCP, viewer.dropsDownlink = true, func([]byte) bool { return true }
			screen.call.loop.RunAfter(outageDuration, func() { viewer.dropsDownlink = nil })
			// The feedback that reports the loss is lost too.
			screen.call.loop.RunAfter(outageDuration+300*time.Millisecond, func() { viewer.dropsRTCP = false })
			screen.expectSlide(t, viewer, outageDuration+3*time.Second, 0, 1)
		}
	}
}

func TestSlideThatOnlyOneLayerCarriesReachesTilesOfTheOther(t *testing.T) {
	for layer, height := range []int{1080, 180} {
		screen := startSlideShow(t, false)
		viewer := screen.addViewer(goodLink)
		screen.addViewer(goodLink)
		viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
			{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: height},
		}})
		screen.call.loop.RunFor(10 * time.Second)
		screen.expectSlide(t, viewer, 6*time.Second, layer)
		screen.expectSlide(t, viewer, 3*time.Second, 0, 1)
	}
}

func TestIdleScreenIsNotPausedForItsEarlierBitrate(t *testing.T) {
	screen := startSlideShow(t, true)
	screen.call.loop.RunFor(6 * time.Second)
	for range 10 * screenFrameRate {
		screen.sendPicture(frameTag{ReferenceOffset: 1, FillerSize: 5000}, 0)
		screen.call.loop.RunFor(time.Second / screenFrameRate)
	}
	viewer := screen.call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: newLink(300*bwe.Kbps, 0)})
	screen.call.loop.RunFor(6 * time.Second)
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 180},
	}})
	screen.call.loop.RunFor(6 * time.Second)
	for range 3 {
		screen.expectSlide(t, viewer, time.Second, 0)
	}
}

// Chromium skips an upper temporal frame if a later frame is decodable, and then cannot decode those that refer to it.
func TestLastUpperTemporalFramesOfAReplayArriveSeparately(t *testing.T) {
	const minInterval = 50 * time.Millisecond
	call := newTestCall(t)
	screen := startScreenUntil(call, time.Second)
	screen.isSingleTemporalLayer = false
	call.loop.RunFor(6 * time.Second)
	pictures := call.addScreenReceiver(screen, goodLink).collectPictures(3 * time.Second)
	for index := len(pictures) - len(temporalPattern); index < len(pictures); index++ {
		if interval := pictures[index].receiveTime.Sub(pictures[index-1].receiveTime); interval < minInterval {
			t.Errorf("picture %d of %d: expected an interval of at least %v, actual %v", index, len(pictures), minInterval, interval)
		}
	}
}
