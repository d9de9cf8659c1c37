package forwarder_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestSenderReportsKeepLipSyncBehindDelayedVideo(t *testing.T) {
	const maxOffset = 50 * time.Millisecond
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	sender.getVideoDelay = func() time.Duration {
		return 300*time.Millisecond +
			time.Duration(100*float64(time.Millisecond)*math.Sin(call.loop.Now().Sub(testStartTime).Seconds()))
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
			if offset := picture.header.CaptureTime.Sub(picture.CaptureTime) - audioError; !isReplayed &&
				offset.Abs() > maxOffset {
				t.Fatalf("frame %d of layer %d: audio-to-video offset %v exceeds %v",
					picture.Number, picture.Layer, offset, maxOffset)
			}
		}
	}
}

func TestFirstSpeechOfDelayedTileHasLeadIn(t *testing.T) {
	const frameDuration = time.Second / audioFrameRate
	for name, test := range map[string]struct {
		loss                      float64
		tileAge, minStep, maxStep time.Duration
	}{
		"lossy link": {0.05, 5 * time.Second, 100 * time.Millisecond, 350 * time.Millisecond},
		"clean link": {0, 5 * time.Second, frameDuration, frameDuration},
		"new tile":   {0.05, 2 * time.Second, frameDuration, frameDuration},
	} {
		t.Run(name, func(t *testing.T) {
			call := newTestCall(t)
			sender := call.addSender(uplink.Config{}, goodLink)
			sender.participant.SetPublishing(protocol.Publishing{Camera: true})
			receiver := call.addReceiver(sender.testClient, 360, newLink(5*bwe.Mbps, test.loss),
				profile.Capabilities{HasPlayoutDelay: true})
			receiver.acceptsAnyMedia = true
			var timestamps []uint32
			receiver.dropsDownlink = func(packet []byte) bool {
				isRTCP := packet[1] >= 200 && packet[1] <= 207
				if !isRTCP && binary.BigEndian.Uint32(packet[8:]) == testEpoch.GetAudioSSRC(0) {
					timestamps = append(timestamps, binary.BigEndian.Uint32(packet[4:]))
				}
				return false
			}
			call.loop.RunFor(test.tileAge)
			sender.participant.SetPublishing(protocol.Publishing{Camera: true, Microphone: true})
			call.loop.RunFor(time.Second)
			if len(timestamps) < 2 {
				t.Fatalf("expected at least 2 audio packets, actual %d", len(timestamps))
			}
			step := time.Duration(timestamps[1]-timestamps[0]) * time.Second / profile.AudioClockRate
			if step < test.minStep || step > test.maxStep {
				t.Errorf("first timestamp step: expected %v to %v, actual %v", test.minStep, test.maxStep, step)
			}
		})
	}
}
