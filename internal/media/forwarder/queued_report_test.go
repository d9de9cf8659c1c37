package forwarder

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// The first sender reports wait 90 ms in a queue, so every later capture time is that much too high.
func TestKeyframeAfterQueuedFirstReportsIsOlderThanFrameBeforeThem(t *testing.T) {
	const reportDelay, keyframeAge = 90 * time.Millisecond, 66 * time.Millisecond
	sender := &senderClock{}
	lower, upper := &videoStream{}, &videoStream{}
	getTicks := func(elapsed time.Duration) uint32 {
		return uint32(rtppacket.ConvertToTicks(elapsed, profile.VideoClockRate))
	}
	receiveFrame := func(stream *videoStream, captureElapsed, sendElapsed time.Duration) *frame {
		timestamp := stream.clock.handlePacket(clockTestStart.Add(sendElapsed), getTicks(captureElapsed))
		return &frame{stream: stream, timestamp: timestamp, captureTime: stream.clock.getCaptureTime(timestamp)}
	}
	for _, stream := range []*videoStream{lower, upper} {
		stream.clock = streamClock{sender: sender, rate: profile.VideoClockRate}
	}
	sent := receiveFrame(lower, time.Second, time.Second).getPosition()
	for _, stream := range []*videoStream{lower, upper} {
		info := rtppacket.SenderInfo{NTPTime: rtppacket.ConvertToNTP(clockTestStart.Add(time.Second)), Timestamp: getTicks(time.Second)}
		stream.clock.handleReport(clockTestStart.Add(time.Second+reportDelay), info)
	}
	if keyframe := receiveFrame(upper, time.Second-keyframeAge, time.Second+reportDelay); !sent.isAfterCached(keyframe) {
		t.Errorf("a keyframe from %s before the sent frame counts as no older", keyframeAge)
	}
}

// No report relates the layers yet, and the upper one's first keyframe has waited behind a slow uplink.
func TestLateFirstKeyframeOfALayerIsOlderThanTheOtherLayersSecond(t *testing.T) {
	for _, test := range []struct{ keyframeInterval, lateness time.Duration }{
		{100 * time.Millisecond, 290 * time.Millisecond}, {330 * time.Millisecond, 400 * time.Millisecond},
	} {
		sender, source := &senderClock{}, &track{}
		lower, upper := &videoStream{}, &videoStream{}
		for _, stream := range []*videoStream{lower, upper} {
			stream.clock = streamClock{sender: sender, rate: profile.VideoClockRate}
		}
		for _, elapsed := range []time.Duration{0, test.keyframeInterval} {
			captureTime := clockTestStart.Add(elapsed)
			timestamp := lower.clock.handlePacket(captureTime, uint32(rtppacket.ConvertToTicks(elapsed, profile.VideoClockRate)))
			source.layers[0].measureFrame(&frame{stream: lower, timestamp: timestamp, captureTime: captureTime, frameInfo: frameInfo{isKey: true}}, time.Second)
		}
		now := clockTestStart.Add(test.lateness)
		if !(&tile{track: source}).isKeyframeBefore(now, upper, 1, upper.clock.handlePacket(now, 0), source.layers[0].position) {
			t.Errorf("%+v: the upper layer's first keyframe counts as no older than the lower layer's second", test)
		}
	}
}
