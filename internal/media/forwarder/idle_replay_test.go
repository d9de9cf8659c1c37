package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// replayCall has a receiver that shows a camera, and has just subscribed to an idle screen with a chain of 40 s.
type replayCall struct {
	*testCall
	screen, camera *testEncoder
	receiver       *testClient
}

const replaySubscribeTime = 45 * time.Second

func startReplayCall(t *testing.T, down scenario.Link) *replayCall {
	call := &replayCall{testCall: newTestCall(t)}
	call.screen = startScreenUntil(call.testCall, 40*time.Second)
	call.camera = call.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps}, goodLink)
	call.camera.keyframeDuration = 800 * time.Millisecond
	call.loop.RunFor(replaySubscribeTime - 10*time.Second)
	call.receiver = call.addReceiver(call.camera.testClient, 360, down, allCapabilities)
	call.receiver.ignoresReferences = true
	call.loop.RunFor(10 * time.Second)
	call.receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: call.camera.id, Source: protocol.SourceCamera}, Height: 360},
		{Track: protocol.Track{MemberID: call.screen.id, Source: protocol.SourceScreen}, Height: 180},
	}})
	return call
}

// expectCameraAndReplay runs the call for 30 s. It requires the screen's last picture, and no gap over maxGap after the camera's first picture.
func (c *replayCall) expectCameraAndReplay(maxGap time.Duration) {
	c.t.Helper()
	var cameraPictures []receivedPicture
	var screenNumber uint32
	cameraSlot := c.receiver.slots.Tiles[0].Slot
	for _, picture := range c.receiver.collectPictures(30 * time.Second) {
		if picture.header.Slot == cameraSlot {
			cameraPictures = append(cameraPictures, picture)
		} else {
			screenNumber = picture.Number
		}
	}
	if screenNumber != c.screen.numbers[0] || len(cameraPictures) == 0 {
		c.t.Fatalf("expected screen picture %d and camera pictures, actual %d and %d", c.screen.numbers[0], screenNumber, len(cameraPictures))
	}
	longestGap := c.loop.Now().Sub(cameraPictures[len(cameraPictures)-1].receiveTime)
	for index, picture := range cameraPictures[1:] {
		longestGap = max(longestGap, picture.receiveTime.Sub(cameraPictures[index].receiveTime))
	}
	if longestGap > maxGap {
		c.t.Errorf("expected a camera gap of at most %v, actual %v", maxGap, longestGap)
	}
}

func TestCameraPlaysWhileAPausedIdleScreenResumes(t *testing.T) {
	const congestionDuration = 5 * time.Second
	for _, rate := range []bwe.Bitrate{400 * bwe.Kbps, 500 * bwe.Kbps, 600 * bwe.Kbps} {
		down := newLink(0, 0)
		down.Rate = scenario.RateSchedule{{Rate: 110 * bwe.Kbps}, {At: replaySubscribeTime + congestionDuration, Rate: rate}}
		call := startReplayCall(t, down)
		call.loop.RunFor(congestionDuration)
		call.expectCameraAndReplay(1500 * time.Millisecond)
	}
}

func TestCameraKeyframePassesTheReplayOfAnIdleScreen(t *testing.T) {
	call := startReplayCall(t, newLink(800*bwe.Kbps, 0))
	// A further receiver of the top layer causes keyframes on every layer.
	call.loop.RunAfter(5*time.Second, func() { call.addReceiver(call.camera.testClient, 720, goodLink, allCapabilities) })
	call.expectCameraAndReplay(time.Second)
}
