package forwarder_test

import (
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func expectAdvancingTimestamps(t *testing.T, pictures []receivedPicture) {
	t.Helper()
	for index := 1; index < len(pictures); index++ {
		if previous, current := pictures[index-1].header.Timestamp, pictures[index].header.Timestamp; int32(current-previous) <= 0 {
			t.Fatalf("timestamp %d of picture %d does not follow %d", current, index, previous)
		}
	}
}

func TestReceiverMovesDownWhenUpperLayersStop(t *testing.T) {
	for name, hasReports := range map[string]bool{"before the first sender report": false, "in mid-call": true} {
		t.Run(name, func(t *testing.T) {
			call := newTestCall(t)
			sender := call.addSender(uplink.Config{}, goodLink)
			sender.dropsRTCP = !hasReports
			receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
			call.loop.RunFor(5 * time.Second)
			receiver.expectLayer(time.Second, 2, frameRate-1)

			sender.layerCount, sender.dropsRTCP = 1, false
			call.loop.RunFor(2 * time.Second)
			receiver.expectLayer(5*time.Second, 0, frameRate-1)
			expectAdvancingTimestamps(t, receiver.pictures)
		})
	}
}

func TestCountersWrapWithoutEffect(t *testing.T) {
	const warmUp, untilWrap = 6 * time.Second, 9
	counters := &uplink.Counters{
		Sequence:  math.MaxUint16 - 40*untilWrap,
		Timestamp: math.MaxUint32 - 90_000*untilWrap,
		PictureID: 1<<15 - frameRate*untilWrap,
		TL0Index:  math.MaxUint8 - frameRate*untilWrap/4,
	}
	// One SSRC carries all layers of VP9, so its sequence number advances faster.
	scalableCounters := *counters
	scalableCounters.Sequence = math.MaxUint16 - 120*untilWrap
	runVariants(t, func(t *testing.T, call *testCall, variant *senderVariant) {
		initial := counters
		if variant.codec == codec.VP9 {
			initial = &scalableCounters
		}
		sender := variant.addSender(call, initial, goodLink)
		small := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		medium := call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
		call.loop.RunFor(warmUp)
		requestCount, start := call.engine.Counters.KeyframeRequests, len(medium.pictures)
		small.expectLayer(10*time.Second, 0, frameRate-0.2)
		if actual := len(medium.pictures) - start; actual < 10*frameRate-2 {
			t.Errorf("expected %d pictures of layer 1, actual %d", 10*frameRate, actual)
		}
		medium.expectLayer(time.Second, 1, frameRate-1)
		expectAdvancingTimestamps(t, small.pictures)
		if actual := call.engine.Counters.KeyframeRequests - requestCount; actual != 0 || small.pliCount+medium.pliCount != 0 {
			t.Errorf("expected no keyframe request, actual %d by the node and %d by receivers", actual, small.pliCount+medium.pliCount)
		}
	})
}

func TestSingleLayerVP9IsForwardedAsItIs(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: codec.VP9, Layers: cameraLayers[2:]}}, goodLink)
	sender.isSingleTemporalLayer = true
	call.loop.RunFor(5 * time.Second)
	large := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	small := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	constrained := call.addReceiver(sender.testClient, 720, newLink(300*bwe.Kbps, 0), allCapabilities)
	if len(large.collectPictures(2*time.Second)) == 0 {
		t.Error("expected a picture within 2 s of subscribing")
	}
	call.loop.RunFor(2 * time.Second)
	large.expectLayer(3*time.Second, 0, frameRate-1)
	small.expectLayer(3*time.Second, 0, frameRate-1)
	if actual := large.participant.GetStats().Tiles[0]; actual.ForwardedHeight != 720 {
		t.Errorf("expected forwarded height 720, actual %+v", actual)
	}

	audioCount := len(constrained.audioClockErrors)
	if pictures := constrained.collectPictures(2 * time.Second); len(pictures) != 0 || constrained.slots.Tiles[0].Paused != protocol.PauseDownlink {
		t.Errorf("expected a tile paused by the downlink, actual %d pictures and %+v", len(pictures), constrained.slots.Tiles[0])
	}
	if actual := len(constrained.audioClockErrors) - audioCount; actual < 98 {
		t.Errorf("expected 100 audio frames in 2 s, actual %d", actual)
	}
}

// Nobody requests a keyframe for a track without receivers, so its stream can stay blocked until its 8-bit TL0PICIDX repeats.
func TestBlockedStreamIsNotContinuedWhenItsCountersWrap(t *testing.T) {
	const blockTime, wrapPeriod = time.Second, 256 * 4 * time.Second / frameRate
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: codec.VP8, Layers: cameraLayers[:1]}}, goodLink)
		sender.layerCount = 1
		call.loop.RunFor(blockTime)
		sender.interceptRTP = func(packet []byte) []byte {
			if packet[1]&0x7f != profile.PayloadTypeOpus {
				return nil
			}
			return packet
		}
		call.loop.RunFor(200 * time.Millisecond)
		sender.interceptRTP = func(packet []byte) []byte {
			if packet[1]&0x7f == profile.PayloadTypeVP8RTX {
				return nil
			}
			return packet
		}
		call.loop.RunFor(wrapPeriod + delay)
		if sender.keyPictureCount != 1 {
			t.Fatalf("%d key pictures before the first receiver, expected 1", sender.keyPictureCount)
		}
		receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		call.loop.RunFor(2 * time.Second)
		receiver.expectLayer(time.Second, 0, frameRate-1)
	}
}
