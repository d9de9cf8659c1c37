package forwarder_test

import (
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk/uplink"
)

func TestSenderReportsKeepLipSyncBehindDelayedVideo(t *testing.T) {
	const maxOffset = 50 * time.Millisecond
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	sender.getVideoDelay = func() time.Duration {
		return 300*time.Millisecond + time.Duration(100*float64(time.Millisecond)*math.Sin(call.loop.Now().Sub(testStartTime).Seconds()))
	}
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(7 * time.Second)
	newestCaptureTime := testStartTime
	for _, layer := range []int{2, 0, 1} {
		receiver.subscribe(sender.testClient, cameraLayers[layer].Height)
		pictures := receiver.collectPictures(5 * time.Second)
		if actual := int(pictures[len(pictures)-1].Layer); actual != layer {
			t.Fatalf("expected layer %d, actual %d", layer, actual)
		}
		audioError := receiver.audioClockErrors[len(receiver.audioClockErrors)-1]
		for _, picture := range pictures {
			// A replay of the cached chain repeats the past only to prime the decoder.
			isReplayed := picture.CaptureTime <= newestCaptureTime
			newestCaptureTime = max(newestCaptureTime, picture.CaptureTime)
			if offset := picture.header.CaptureTime.Sub(picture.CaptureTime) - audioError; !isReplayed && offset.Abs() > maxOffset {
				t.Fatalf("frame %d of layer %d: audio-to-video offset %v exceeds %v", picture.Number, picture.Layer, offset, maxOffset)
			}
		}
	}
}
