package forwarder_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// startIdleScreen returns a screen that has been idle for 5 s after activeDuration.
func startIdleScreen(t *testing.T, activeDuration time.Duration) *stillScreen {
	t.Helper()
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{5000, 150_000})
	screen.call.loop.RunFor(activeDuration)
	screen.isIdle = true
	screen.call.loop.RunFor(5 * time.Second)
	return screen
}

// expectPresentPicture runs the call for 10 s, and requires that viewer then has the last frame of expectedLayer, without a rewind.
func (s *stillScreen) expectPresentPicture(t *testing.T, viewer *testClient, expectedLayer uint8) {
	t.Helper()
	if s.call.loop.RunFor(10 * time.Second); len(viewer.pictures) == 0 {
		t.Fatal("expected a picture, actual none")
	}
	if expected, actual := (frameKey{expectedLayer, s.numbers[expectedLayer]}), viewer.pictures[len(viewer.pictures)-1].frameKey; actual != expected {
		t.Errorf("expected the last picture %+v, actual %+v", expected, actual)
	}
	expectNoRewind(t, viewer.pictures)
}

func TestIdleScreenIsReplayedOnTheLayerThatTheLinkCarries(t *testing.T) {
	for rate, expectedLayer := range map[bwe.Bitrate]uint8{500 * bwe.Kbps: 0, 3 * bwe.Mbps: 1} {
		screen := startIdleScreen(t, 2*time.Second)
		viewer := screen.addViewer(newLink(rate, 0))
		screen.expectPresentPicture(t, viewer, expectedLayer)
		screen.isIdle = false
		screen.call.loop.RunFor(2 * time.Second)
		viewer.expectLayer(5*time.Second, int(expectedLayer), screenFrameRate-0.5)
	}
}

func TestUpperLayerThatStoppedBeforeTheLastPictureIsNotReplayed(t *testing.T) {
	for activeDuration := 3700 * time.Millisecond; activeDuration < 5*time.Second; activeDuration += time.Second / screenFrameRate {
		screen := startIdleScreen(t, activeDuration)
		screen.expectPresentPicture(t, screen.addViewer(goodLink), 0)
	}
}

func TestIdleScreenKeepsItsUpperLayerUntilItChangesOnASlowerLink(t *testing.T) {
	screen, down := startIdleScreen(t, 2*time.Second), newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: 20 * bwe.Mbps}, {At: 11 * time.Second, Rate: 70 * bwe.Kbps}, {At: 12 * time.Second, Rate: 300 * bwe.Kbps}}
	viewer := screen.addViewer(down)
	screen.expectPresentPicture(t, viewer, 1)
	screen.isIdle = false
	screen.call.loop.RunFor(2 * time.Second)
	viewer.expectLayer(5*time.Second, 0, screenFrameRate-0.5)
}

func TestEnlargedTileOfIdleScreenGetsItsUpperLayer(t *testing.T) {
	expectedfailure.Mark(t, "the upper chain would rewind a playing tile, and the source answers no keyframe request")
	screen := startIdleScreen(t, 2*time.Second)
	viewer := screen.call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	for _, height := range []int{180, 1080} {
		viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
			{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: height},
		}})
		screen.call.loop.RunFor(3 * time.Second)
	}
	screen.expectPresentPicture(t, viewer, 1)
}

func TestHiddenTileOfIdleScreenReturnsOnItsUpperLayer(t *testing.T) {
	expectedfailure.Mark(t, "the node cannot tell a repeated picture on the lowest layer from a change")
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{5000, 150_000})
	viewer, loop := screen.addViewer(goodLink), screen.call.loop
	loop.RunFor(5 * time.Second)
	screen.isIdle = true
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{}})
	loop.RunFor(5 * time.Second)
	// When its upper layer is paused, Chromium encodes the unchanged picture once more.
	screen.isIdle = false
	screen.encodePicture()
	screen.isIdle = true
	loop.RunFor(5 * time.Second)
	viewer.pictures = nil
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 1080},
	}})
	screen.expectPresentPicture(t, viewer, 1)
}

// Chromium lowers its estimate to the result of a probe, whose bitrate follows the active layers.
func TestPresentersFeedbackMeasuresNoProbeWhileNoUpperLayerIsNeeded(t *testing.T) {
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{10_000, 20_000})
	measureMaxStatusCount := func() (statusCount uint16) {
		screen.dropsDownlink = func(data []byte) bool {
			for compound := data; len(compound) > 0 && secure.ClassifyPacket(data) == secure.PacketRTCP; {
				var packet rtppacket.RTCP
				if packet, compound, _ = rtppacket.ParseRTCP(compound); packet.Kind == rtppacket.KindTransportFeedback {
					statusCount = max(statusCount, binary.BigEndian.Uint16(packet.Body[2:]))
				}
			}
			return false
		}
		screen.call.loop.RunFor(2 * time.Second)
		return statusCount
	}
	screen.call.loop.RunFor(4 * time.Second)
	if actual := measureMaxStatusCount(); actual != 1 {
		t.Errorf("without a viewer: expected 1 packet in each feedback, actual up to %d", actual)
	}
	viewer := screen.addViewer(goodLink)
	if actual := measureMaxStatusCount(); actual < 5 {
		t.Errorf("with a viewer: expected a feedback with at least 5 packets, actual up to %d", actual)
	}
	screen.call.loop.RunFor(time.Second)
	viewer.expectLayer(2*time.Second, 1, screenFrameRate-0.5)
}

func TestTakeoverDoesNotPauseTheScreenOfAPresenterWithACamera(t *testing.T) {
	call := newTestCall(t)
	viewer := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	presenterID := viewer.id + 1
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: presenterID, Source: protocol.SourceScreen}, Height: 1080},
		{Track: protocol.Track{MemberID: presenterID, Source: protocol.SourceCamera}, Height: 180},
	}})
	call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink}).participant.SetPublishing(allSources)
	if actual := viewer.slots.Tiles[0].Paused; actual != "" {
		t.Errorf("expected no pause, actual %q", actual)
	}
}
