package forwarder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// startCustomLayerCall returns a sender of layers on the uplink up and its viewer, after 10 s of their call.
func startCustomLayerCall(t *testing.T, source protocol.Source, layers []uplink.Layer, up scenario.Link) (*testEncoder, *testClient) {
	call := newTestCall(t)
	config := uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true, HasCustomLayers: true}
	config.Camera.Layers, config.Screen.Layers = layers, layers
	sender := call.addSender(config, up)
	sender.source = source
	publishing := protocol.Publishing{Microphone: true, Camera: source == protocol.SourceCamera, Screen: source == protocol.SourceScreen}
	sender.participant.SetPublishing(publishing)
	sender.sender.SetPublishing(publishing)
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: sender.id, Source: source}, Height: 1080},
	}})
	call.loop.RunFor(10 * time.Second)
	return sender, receiver
}

func TestCustomLayersFitTheUplink(t *testing.T) {
	const duration = 15 * time.Second
	medium, large := cameraLayers[1], cameraLayers[2]
	fullHD := uplink.Layer{Width: 1920, Height: 1080, MaxBitrate: 1200 * bwe.Kbps}
	for _, test := range []struct {
		source             protocol.Source
		layers             []uplink.Layer
		loss               float64
		rate, minDelivered bwe.Bitrate
	}{
		{protocol.SourceCamera, []uplink.Layer{large}, 0, 320 * bwe.Kbps, 100 * bwe.Kbps},
		{protocol.SourceCamera, []uplink.Layer{large}, 0.04, 500 * bwe.Kbps, 150 * bwe.Kbps},
		{protocol.SourceCamera, []uplink.Layer{large}, 0, 1500 * bwe.Kbps, 750 * bwe.Kbps},
		{protocol.SourceCamera, []uplink.Layer{large}, 0, 5 * bwe.Mbps, 1400 * bwe.Kbps},
		{protocol.SourceCamera, []uplink.Layer{medium, large}, 0, 800 * bwe.Kbps, 250 * bwe.Kbps},
		{protocol.SourceScreen, []uplink.Layer{fullHD}, 0, 700 * bwe.Kbps, 300 * bwe.Kbps},
	} {
		t.Run(fmt.Sprint(test.source, test.layers, test.rate), func(t *testing.T) {
			t.Parallel()
			sender, receiver := startCustomLayerCall(t, test.source, test.layers, newLink(test.rate, test.loss))
			previousKeyCount := sender.keyPictureCount
			pictures := receiver.collectPictures(duration)
			if minCount := int(duration.Seconds()) * (frameRate - 5); len(pictures) < minCount {
				t.Fatalf("expected at least %d pictures, actual %d", minCount, len(pictures))
			}
			if stall, keyCount := getLongestStall(pictures), sender.keyPictureCount-previousKeyCount; stall > 300*time.Millisecond || keyCount > 2 {
				t.Errorf("expected no stall over 300 ms and at most 2 key pictures, actual %v and %d", stall, keyCount)
			}
			byteCount := 0
			for _, picture := range pictures {
				byteCount += picture.header.Size
			}
			if delivered := bwe.ComputeBitrate(byteCount, duration); delivered < test.minDelivered {
				t.Errorf("expected at least %d bps of video, actual %d", test.minDelivered, delivered)
			}
		})
	}
}

func TestLargeLayerOnASwingingUplinkRarelyStalls(t *testing.T) {
	expectedfailure.Mark(t, "a collapse under a layer of several Mbps fills the link's queue before the sender can react")
	const duration = time.Minute
	up := newLink(5*bwe.Mbps, 0)
	for index := range 14 {
		rate := [...]bwe.Bitrate{300 * bwe.Kbps, 5 * bwe.Mbps}[index%2]
		up.Rate = append(up.Rate, scenario.RateStep{At: time.Duration(index+3) * 5 * time.Second, Rate: rate})
	}
	_, receiver := startCustomLayerCall(t, protocol.SourceCamera, []uplink.Layer{{Width: 1920, Height: 1080, MaxBitrate: 4 * bwe.Mbps}}, up)
	pictures := receiver.collectPictures(duration)
	var stalled time.Duration
	previous := pictures[0].CaptureTime
	for _, picture := range pictures {
		if gap := picture.CaptureTime.Sub(previous); gap > 0 && picture.receiveTime.Sub(picture.CaptureTime) <= 400*time.Millisecond {
			if previous = picture.CaptureTime; gap > 200*time.Millisecond {
				stalled += gap
			}
		}
	}
	if stalled > duration/200 {
		t.Errorf("expected a stall of at most 0.5%% of %v, actual %v", duration, stalled)
	}
}

func TestTopOfSmallLayersReturnsAfterACollapse(t *testing.T) {
	for _, kbps := range [][3]bwe.Bitrate{{20, 50, 150}, {40, 100, 300}, {60, 150, 500}} {
		t.Run(fmt.Sprint(kbps), func(t *testing.T) {
			t.Parallel()
			layers := slices.Clone(cameraLayers)
			for index := range layers {
				layers[index].MaxBitrate = kbps[index] * bwe.Kbps
			}
			up := newLink(8*bwe.Mbps, 0)
			up.Rate = append(up.Rate, scenario.RateStep{At: 10 * time.Second, Rate: 250 * bwe.Kbps}, scenario.RateStep{At: 14 * time.Second, Rate: 8 * bwe.Mbps})
			_, receiver := startCustomLayerCall(t, protocol.SourceCamera, layers, up)
			receiver.call.loop.RunFor(30 * time.Second)
			receiver.expectLayer(5*time.Second, 2, frameRate-5)
		})
	}
}

func TestSmallLayersThatFitAWeakUplinkAreSent(t *testing.T) {
	expectedfailure.Mark(t, "a node budgets each layer at its default bitrate")
	layers := slices.Clone(cameraLayers)
	layers[0].MaxBitrate, layers[1].MaxBitrate = 40*bwe.Kbps, 100*bwe.Kbps
	_, receiver := startCustomLayerCall(t, protocol.SourceCamera, layers, newLink(400*bwe.Kbps, 0))
	receiver.call.loop.RunFor(30 * time.Second)
	receiver.expectLayer(5*time.Second, 1, frameRate-5)
}

func TestTopLayerOfAnUndershootingEncoderReturnsAfterACollapse(t *testing.T) {
	expectedfailure.Mark(t, "the sender pads by its layers' MaxBitrate, so too little arrives for the node's estimate to recover")
	up := newLink(8*bwe.Mbps, 0)
	up.Rate = append(up.Rate, scenario.RateStep{At: 20 * time.Second, Rate: 400 * bwe.Kbps}, scenario.RateStep{At: 24 * time.Second, Rate: 8 * bwe.Mbps})
	sender, receiver := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.utilization = 0.3
	receiver.expectLayer(10*time.Second, 2, frameRate-5)
	receiver.call.loop.RunFor(75 * time.Second)
	receiver.expectLayer(5*time.Second, 2, frameRate-5)
}

func TestUpperScreenLayerDoesNotRestartRepeatedlyOnASteadyUplink(t *testing.T) {
	expectedfailure.Mark(t, "FEC after one queue overflow leaves too little bitrate for the upper layer whenever the REMB halves")
	const duration, maxKeyCount = 35 * time.Second, 15
	for _, test := range []struct {
		lowerBitrate, upperBitrate, rate bwe.Bitrate
		queue                            time.Duration
	}{
		{200 * bwe.Kbps, 1200 * bwe.Kbps, 1450 * bwe.Kbps, 60 * time.Millisecond},
		{600 * bwe.Kbps, 2500 * bwe.Kbps, 1600 * bwe.Kbps, 300 * time.Millisecond},
	} {
		layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: test.lowerBitrate}, {Width: 1920, Height: 1080, MaxBitrate: test.upperBitrate}}
		up := newLink(test.rate, 0)
		up.Delay, up.Queue = 20*time.Millisecond, test.queue
		sender, receiver := startCustomLayerCall(t, protocol.SourceScreen, layers, up)
		sender.isSingleTemporalLayer, sender.keyPictureCount = true, 0
		receiver.call.loop.RunFor(duration)
		if sender.keyPictureCount > maxKeyCount {
			t.Errorf("layers %v: expected at most %d key pictures in %v, actual %d", layers, maxKeyCount, duration, sender.keyPictureCount)
		}
	}
}
