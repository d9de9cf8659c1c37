package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// sendDeltaFrame sends one frame of size bytes on layer, without polling for a keyframe request.
func (s *stillScreen) sendDeltaFrame(layer int, size uint32) {
	s.numbers[layer]++
	tag := frameTag{frameKey: frameKey{uint8(layer), s.numbers[layer]}, ReferenceOffset: 1, CaptureTime: s.call.loop.Now(), FillerSize: size}
	s.sender.SendVideo(&uplink.VideoFrame{
		Source: protocol.SourceScreen, Layer: layer, ReferenceOffsets: [2]uint8{1}, CaptureTime: tag.CaptureTime, Data: tag.buildFrame(codec.VP8),
	})
}

// expectNoScreenStall requires that pictures which arrive within 1 s of their capture are at most 1 s apart.
func expectNoScreenStall(t *testing.T, pictures []receivedPicture) {
	t.Helper()
	previousTime := pictures[0].CaptureTime
	for _, picture := range pictures {
		if picture.receiveTime.Sub(picture.CaptureTime) > time.Second {
			continue
		}
		if gap := picture.CaptureTime.Sub(previousTime); gap > time.Second {
			t.Errorf("a gap of %v between on-time pictures, expected at most 1s", gap)
		}
		previousTime = picture.CaptureTime
	}
	expectNoRewind(t, pictures)
}

func TestKeyframeReplacesASceneChangeThatIsTooLargeForTheLink(t *testing.T) {
	for _, staysIdle := range []bool{false, true} {
		screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{4000, 150_000})
		viewer, loop := screen.addViewer(newLink(300*bwe.Kbps, 0)), screen.call.loop
		loop.RunFor(15*time.Second + time.Millisecond)
		viewer.pictures = viewer.pictures[len(viewer.pictures)-1:]
		requestCount := screen.call.engine.Counters.KeyframeRequests
		screen.sendDeltaFrame(0, 50_000)
		screen.isIdle = staysIdle
		loop.RunFor(5 * time.Second)
		if !staysIdle {
			expectNoScreenStall(t, viewer.pictures)
			continue
		}
		screen.expectPresentPicture(t, viewer, 0)
		if actual := screen.call.engine.Counters.KeyframeRequests - requestCount; actual != 0 {
			t.Errorf("%d keyframe requests to a screen that is idle after its change, expected 0", actual)
		}
	}
}

func TestScreenContinuesItsUpperLayerUntilTheLowestHasAKeyframe(t *testing.T) {
	screen, down := newTestCall(t).addStillScreen(goodLink, [2]uint32{4000, 30_000}), newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: 5 * bwe.Mbps}, {At: 15 * time.Second, Rate: 800 * bwe.Kbps}}
	viewer, loop := screen.addViewer(down), screen.call.loop
	loop.RunFor(10 * time.Second)
	// The keyframe request takes effect 1.6 s after the collapse, as if the sender's limit were used up.
	screen.isIdle = true
	timer := loop.RunEvery(time.Second/15, func() {
		screen.sendDeltaFrame(0, 300)
		screen.sendDeltaFrame(1, 9000)
	})
	loop.RunFor(4 * time.Second)
	viewer.expectLayer(time.Second, 1, 14)
	viewer.pictures = viewer.pictures[len(viewer.pictures)-1:]
	loop.RunFor(1600 * time.Millisecond)
	timer.Stop()
	screen.isIdle = false
	loop.RunFor(3 * time.Second)
	expectNoScreenStall(t, viewer.pictures)
}
