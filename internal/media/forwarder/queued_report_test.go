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
