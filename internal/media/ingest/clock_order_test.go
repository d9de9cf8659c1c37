package ingest

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const clockTestStart = eventloop.Time(1_800_000_000 * time.Second)

// The first sender reports wait 90 ms in a queue, so every later capture time is that much too high.
func TestKeyframeAfterQueuedFirstReportsIsOlderThanFrameBeforeThem(t *testing.T) {
	const reportDelay, keyframeAge = 90 * time.Millisecond, 66 * time.Millisecond
	sender := &capture.SenderClock{}
	lower, upper := &VideoStream{}, &VideoStream{}
	getTicks := func(elapsed time.Duration) uint32 {
		return uint32(rtppacket.ConvertToTicks(elapsed, profile.VideoClockRate))
	}
	receiveFrame := func(stream *VideoStream, captureElapsed, sendElapsed time.Duration) *frames.Frame {
		timestamp := stream.Clock.HandlePacket(clockTestStart.Add(sendElapsed), getTicks(captureElapsed))
		return &frames.Frame{Clock: &stream.Clock, Timestamp: timestamp, CaptureTime: stream.Clock.GetCaptureTime(timestamp)}
	}
	for _, stream := range []*VideoStream{lower, upper} {
		stream.Clock = capture.Clock{Sender: sender, Rate: profile.VideoClockRate}
	}
	sent := receiveFrame(lower, time.Second, time.Second).GetPosition()
	for _, stream := range []*VideoStream{lower, upper} {
		info := rtppacket.SenderInfo{NTPTime: rtppacket.ConvertToNTP(clockTestStart.Add(time.Second)), Timestamp: getTicks(time.Second)}
		stream.Clock.HandleReport(clockTestStart.Add(time.Second+reportDelay), info)
	}
	if keyframe := receiveFrame(upper, time.Second-keyframeAge, time.Second+reportDelay); !sent.IsAfterCached(keyframe) {
		t.Errorf("a keyframe from %s before the sent frame counts as no older", keyframeAge)
	}
}

// No report relates the layers yet, and the upper one's first keyframe has waited behind a slow uplink.
func TestLateFirstKeyframeOfALayerIsOlderThanTheOtherLayersSecond(t *testing.T) {
	for _, test := range []struct{ keyframeInterval, lateness time.Duration }{
		{100 * time.Millisecond, 290 * time.Millisecond}, {330 * time.Millisecond, 400 * time.Millisecond},
	} {
		sender, source := &capture.SenderClock{}, &Track{}
		lower, upper := &VideoStream{}, &VideoStream{}
		for _, stream := range []*VideoStream{lower, upper} {
			stream.Clock = capture.Clock{Sender: sender, Rate: profile.VideoClockRate}
		}
		for _, elapsed := range []time.Duration{0, test.keyframeInterval} {
			captureTime := clockTestStart.Add(elapsed)
			timestamp := lower.Clock.HandlePacket(captureTime, uint32(rtppacket.ConvertToTicks(elapsed, profile.VideoClockRate)))
			source.Layers[0].measureFrame(&frames.Frame{Clock: &lower.Clock, Timestamp: timestamp, CaptureTime: captureTime, Info: frames.Info{IsKey: true}}, time.Second)
		}
		now := clockTestStart.Add(test.lateness)
		if !source.IsKeyframeBefore(now, &upper.Clock, 1, upper.Clock.HandlePacket(now, 0), source.Layers[0].position) {
			t.Errorf("%+v: the upper layer's first keyframe counts as no older than the lower layer's second", test)
		}
	}
}

// Both layers' first keyframes are 40 ms late, and only the upper layer has a second frame, which corrects its clock.
func TestCachedKeyframeWithoutAReportIsOlderThanTheNextFrameOfAnUpperLayer(t *testing.T) {
	const lateness, frameTicks = 40 * time.Millisecond, profile.VideoClockRate / 30
	sender, source := &capture.SenderClock{}, &Track{}
	clocks := []*capture.Clock{{Sender: sender, Rate: profile.VideoClockRate}, {Sender: sender, Rate: profile.VideoClockRate}}
	receiveFrame := func(layer int, ticks uint32, delay time.Duration, isKey bool) *frames.Frame {
		clock := clocks[layer]
		timestamp := clock.HandlePacket(clockTestStart.Add(rtppacket.ConvertToDuration(int64(ticks), clock.Rate)+delay), ticks)
		f := &frames.Frame{Clock: clock, Timestamp: timestamp, CaptureTime: clock.GetCaptureTime(timestamp), Info: frames.Info{Layer: layer, IsKey: isKey}}
		source.Layers[layer].measureFrame(f, time.Second)
		return f
	}
	cached, upperKeyframe := receiveFrame(0, 0, lateness, true), receiveFrame(1, 0, lateness, true)
	next, now := receiveFrame(1, frameTicks, 10*time.Millisecond, false), clockTestStart.Add(200*time.Millisecond)
	if !source.IsCachedKeyframeBefore(now, cached, next.GetPosition()) {
		t.Error("the cached keyframe counts as no older than the upper layer's next frame")
	}
	if source.IsCachedKeyframeBefore(now, cached, upperKeyframe.GetPosition()) {
		t.Error("the cached keyframe counts as older than the upper layer's keyframe of the same picture")
	}
	if source.IsCachedKeyframeBefore(now, receiveFrame(0, 4*frameTicks, lateness, true), next.GetPosition()) {
		t.Error("a later keyframe counts as older than the last frame of the stopped upper layer")
	}
}
