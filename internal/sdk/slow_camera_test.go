package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

// startCamera sends VP8 frames. A keyframe follows each request, and is also sent every keyframePeriod frames.
func (c *call) startCamera(frameInterval time.Duration, keyframePeriod int) {
	c.startSwitchableCamera(frameInterval, keyframePeriod, new(false))
}

// startSwitchableCamera is startCamera, without frames while isSwitching is true.
func (c *call) startSwitchableCamera(frameInterval time.Duration, keyframePeriod int, isSwitching *bool) {
	frameCount := 0
	c.loop.RunEvery(frameInterval, func() {
		if *isSwitching {
			return
		}
		frameCount++
		isKeyframe := c.client.PollEncoderTarget(protocol.SourceCamera).IsKeyframe || frameCount%keyframePeriod == 0
		data := make([]byte, 2000)
		if data[0] = 0x11; isKeyframe {
			copy(data, "\x10\x00\x00\x9d\x01\x2a\x40\x01\xb4\x00")
		}
		c.client.SendVideo(&uplink.VideoFrame{Source: protocol.SourceCamera, IsKeyframe: isKeyframe, CaptureTime: c.loop.Now(), Data: data})
	})
}

// addCameras subscribes the call to cameraCount cameras whose frames are evenly staggered.
func (c *call) addCameras(cameraCount int, frameInterval time.Duration, keyframePeriod int) {
	var senders []*call
	for range cameraCount {
		senders = append(senders, c.connectSender(protocol.Publishing{Camera: true}))
	}
	for _, sender := range senders {
		sender.startCamera(frameInterval, keyframePeriod)
		c.loop.RunFor(frameInterval / time.Duration(cameraCount))
		c.subscription.Tiles = append(c.subscription.Tiles, protocol.Tile{Track: protocol.Track{MemberID: sender.memberID, Source: protocol.SourceCamera}, Height: 180})
	}
	c.putSession(c.owner)
}

func TestSlowCamerasCauseNoRejoin(t *testing.T) {
	for _, keyframePeriod := range []int{1, 2, 1000} {
		for _, intervalMillis := range []int{800, 1000, 1100, 1250, 1430, 1600, 2000, 3300} {
			frameInterval := time.Duration(intervalMillis) * time.Millisecond
			t.Run(fmt.Sprintf("frameInterval=%s,keyframePeriod=%d", frameInterval, keyframePeriod), func(t *testing.T) {
				c := newCall(t)
				c.addCameras(4, frameInterval, keyframePeriod)
				c.loop.RunFor(20 * time.Second)
				expectEqual(t, "rejoin notices", 0, len(getEvents[Rejoining](c.fixture)))
			})
		}
	}
}

// countRejoinsAfterVideoLoss runs the call for 10 s, and then for totalDuration, whose first lossDuration has no video.
func (c *call) countRejoinsAfterVideoLoss(lossDuration, totalDuration time.Duration) int {
	c.loop.RunFor(10 * time.Second)
	expectEqual(c.t, "rejoin notices before the loss", 0, len(getEvents[Rejoining](c.fixture)))
	c.dropsVideo = true
	c.loop.RunAfter(lossDuration, func() { c.dropsVideo = false })
	c.loop.RunFor(totalDuration)
	return len(getEvents[Rejoining](c.fixture))
}

func TestBeaconDoesNotListIsolatedFrames(t *testing.T) {
	c := newCall(t)
	c.addCameras(4, 2*time.Second, 1000)
	c.loop.RunFor(5 * time.Second)
	for range 100 {
		c.loop.RunFor(100 * time.Millisecond)
		expectEqual(t, "listed tile count", 0, len(c.client.supervisor.beacon.Tiles))
	}
	expectEqual(t, "first slot has a picture", true, c.client.supervisor.GetPictureTime(0) != 0)
}

func TestLastingLossOfSlowCamerasCausesRejoinWithinThreeSeconds(t *testing.T) {
	for _, keyframePeriod := range []int{1, 2, 1000} {
		for _, frameInterval := range []time.Duration{500 * time.Millisecond, 800 * time.Millisecond, 1250 * time.Millisecond} {
			t.Run(fmt.Sprintf("frameInterval=%s,keyframePeriod=%d", frameInterval, keyframePeriod), func(t *testing.T) {
				c := newCall(t)
				c.addCameras(4, frameInterval, keyframePeriod)
				expectEqual(t, "rejoin notices", 1, c.countRejoinsAfterVideoLoss(time.Minute, 3*time.Second))
			})
		}
	}
}

func TestOneLostFrameOfASlowCameraCausesNoRejoin(t *testing.T) {
	c := newCall(t)
	c.addCameras(1, time.Second, 1000)
	expectEqual(t, "rejoin notices", 0, c.countRejoinsAfterVideoLoss(1100*time.Millisecond, 6*time.Second))
}

// checkTakeoverWithCamera promotes the standby at several offsets within the frame interval of one camera.
func checkTakeoverWithCamera(t *testing.T, frameInterval time.Duration) {
	const offsetCount = 4
	for index := range offsetCount {
		offset := frameInterval * time.Duration(index) / offsetCount
		t.Run("offset="+offset.String(), func(t *testing.T) {
			c := newCall(t)
			c.addCameras(1, frameInterval, 1000)
			c.loop.RunFor(10*time.Second + offset)
			expectEqual(t, "rejoin requests before the takeover", 0, c.getRejoinRequestCount())
			c.promoteStandby()
			c.expectTakeoverWithoutRejoin()
		})
	}
}

func TestTakeoverWithCameraAtTwoFramesASecondCausesNoRejoin(t *testing.T) {
	checkTakeoverWithCamera(t, 500*time.Millisecond)
}

func TestTakeoverWithCameraAtOneFrameASecondCausesNoRejoin(t *testing.T) {
	checkTakeoverWithCamera(t, time.Second)
}

func TestKeyframeRequestReachesASlowCameraBeforeItsNextFrame(t *testing.T) {
	c := newCall(t)
	c.addCameras(1, time.Second, 1000)
	c.loop.RunFor(10300 * time.Millisecond)
	c.client.session.media.receiver.RequestKeyframes()
	c.loop.RunFor(time.Second)
	expectEqual(t, "latest frame is a keyframe", true, c.client.supervisor.beacon.CountsKeyframes)
}

func TestTakeoverWithSlowCameraCausesNoRejoin(t *testing.T) {
	expectedfailure.Mark(t, "a takeover that loses a frame leaves 2.5 s between two pictures, which reaches the watchdog's deadline")
	checkTakeoverWithCamera(t, 1250*time.Millisecond)
}

// checkTakeoverInCameraSwitch stops a camera's frames for switchDuration, and promotes the standby takeoverDelay after they stop.
func checkTakeoverInCameraSwitch(t *testing.T, switchDuration, takeoverDelay time.Duration) {
	t.Helper()
	c, isSwitching := newCall(t), false
	sender := c.connectSender(protocol.Publishing{Camera: true})
	sender.startSwitchableCamera(50*time.Millisecond, 1000, &isSwitching)
	c.subscription.Tiles = []protocol.Tile{{Track: protocol.Track{MemberID: sender.memberID, Source: protocol.SourceCamera}, Height: 180}}
	c.putSession(c.owner)
	c.loop.RunFor(10 * time.Second)
	isSwitching = true
	c.loop.RunAfter(switchDuration, func() { isSwitching = false })
	c.loop.RunFor(takeoverDelay)
	expectEqual(t, "rejoin requests before the takeover", 0, c.getRejoinRequestCount())
	c.promoteStandby()
	c.expectTakeoverWithoutRejoin()
}

func TestTakeoverAtTheStartOfAFastCameraSwitchCausesNoRejoin(t *testing.T) {
	checkTakeoverInCameraSwitch(t, 1500*time.Millisecond, 200*time.Millisecond)
}

func TestTakeoverLateInASlowCameraSwitchCausesNoRejoin(t *testing.T) {
	checkTakeoverInCameraSwitch(t, 6*time.Second, 2*time.Second)
}

func TestTakeoverAtTheStartOfASlowCameraSwitchCausesNoRejoin(t *testing.T) {
	expectedfailure.Mark(t, "the new owner cannot tell a closed camera from lost packets, after which promise 3 requires a rejoin")
	checkTakeoverInCameraSwitch(t, 4*time.Second, 200*time.Millisecond)
}
