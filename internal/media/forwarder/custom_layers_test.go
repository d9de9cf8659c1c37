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
	return startLayerCall(t, source, layers, up, true)
}

// startLayerCall is startCustomLayerCall for either kind of sender. One without hasCustomLayers behaves as the Go SDK of commit 7f5a4ee.
func startLayerCall(t *testing.T, source protocol.Source, layers []uplink.Layer, up scenario.Link, hasCustomLayers bool) (*testEncoder, *testClient) {
	call := newTestCall(t)
	config := uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true, HasCustomLayers: hasCustomLayers}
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
	if stalled := measureLargeLayerStall(t); stalled > time.Minute/200 {
		t.Errorf("expected a stall of at most 0.5%% of %v, actual %v", time.Minute, stalled)
	}
}

// A collapse fills the link's queue of 300 ms, and a request for a keyframe takes a further round trip.
func TestLargeLayerResumesWithAKeyframeAfterEachCollapse(t *testing.T) {
	const collapseCount, maxGap = 6, 700 * time.Millisecond
	if stalled := measureLargeLayerStall(t); stalled > collapseCount*maxGap {
		t.Errorf("expected a stall of at most %v for each of %d collapses, actual %v in all", maxGap, collapseCount, stalled)
	}
}

// measureLargeLayerStall returns the stall in a minute of one layer of 4 Mbps, whose uplink alternates between 5 Mbps and 300 kbps.
func measureLargeLayerStall(t *testing.T) (stalled time.Duration) {
	const duration = time.Minute
	up := newLink(5*bwe.Mbps, 0)
	for index := range 14 {
		rate := [...]bwe.Bitrate{300 * bwe.Kbps, 5 * bwe.Mbps}[index%2]
		up.Rate = append(up.Rate, scenario.RateStep{At: time.Duration(index+3) * 5 * time.Second, Rate: rate})
	}
	_, receiver := startCustomLayerCall(t, protocol.SourceCamera, []uplink.Layer{{Width: 1920, Height: 1080, MaxBitrate: 4 * bwe.Mbps}}, up)
	pictures := receiver.collectPictures(duration)
	previous := pictures[0].CaptureTime
	for _, picture := range pictures {
		if gap := picture.CaptureTime.Sub(previous); gap > 0 && picture.receiveTime.Sub(picture.CaptureTime) <= 400*time.Millisecond {
			if previous = picture.CaptureTime; gap > 200*time.Millisecond {
				stalled += gap
			}
		}
	}
	return stalled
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

func TestTopOfSmallLayersReturnsAfterRepeatedCollapses(t *testing.T) {
	const collapseCount, period = 3, 20 * time.Second
	for _, kbps := range [][3]bwe.Bitrate{{40, 100, 300}, {60, 150, 400}, {50, 200, 600}, {100, 200, 400}} {
		t.Run(fmt.Sprint(kbps), func(t *testing.T) {
			t.Parallel()
			layers := slices.Clone(cameraLayers)
			for index := range layers {
				layers[index].MaxBitrate = kbps[index] * bwe.Kbps
			}
			up := newLink(5*bwe.Mbps, 0)
			for index := range collapseCount {
				endTime := time.Duration(index+1) * period
				up.Rate = append(up.Rate, scenario.RateStep{At: endTime - period/2, Rate: 300 * bwe.Kbps}, scenario.RateStep{At: endTime, Rate: 5 * bwe.Mbps})
			}
			_, receiver := startCustomLayerCall(t, protocol.SourceCamera, layers, up)
			receiver.call.loop.RunFor(collapseCount*period + 20*time.Second)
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
	up := newLink(8*bwe.Mbps, 0)
	up.Rate = append(up.Rate, scenario.RateStep{At: 20 * time.Second, Rate: 400 * bwe.Kbps}, scenario.RateStep{At: 24 * time.Second, Rate: 8 * bwe.Mbps})
	sender, receiver := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.utilization = 0.3
	receiver.expectLayer(10*time.Second, 2, frameRate-5)
	receiver.call.loop.RunFor(75 * time.Second)
	receiver.expectLayer(5*time.Second, 2, frameRate-5)
}

func TestUpperScreenLayerDoesNotRestartRepeatedlyOnASteadyUplink(t *testing.T) {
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

func TestUpperLayerOfAnUndershootingScreenBesideACameraReturnsAfterACollapse(t *testing.T) {
	expectedfailure.Mark(t, "a sender does not pad a simple picture beside a screen, so too little arrives for the node's estimate to recover")
	for _, utilization := range []float64{0.1, 0.3} {
		t.Run(fmt.Sprint(utilization), func(t *testing.T) {
			t.Parallel()
			up := newLink(8*bwe.Mbps, 0)
			up.Rate = append(up.Rate, scenario.RateStep{At: 20 * time.Second, Rate: 200 * bwe.Kbps}, scenario.RateStep{At: 24 * time.Second, Rate: 8 * bwe.Mbps})
			screen, receiver := startCustomLayerCall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), up)
			camera := &testEncoder{testClient: screen.testClient, source: protocol.SourceCamera, layerCount: len(cameraLayers)}
			screen.utilization, camera.utilization = utilization, utilization
			publishing := protocol.Publishing{Microphone: true, Camera: true, Screen: true}
			screen.participant.SetPublishing(publishing)
			screen.sender.SetPublishing(publishing)
			loop := screen.call.loop
			loop.RunEvery(time.Second/frameRate, func() { camera.encodePicture(loop.Now()) })
			screen.call.addReceiver(screen.testClient, 180, goodLink, allCapabilities)
			loop.RunFor(14 * time.Second)
			receiver.expectLayer(time.Second, 0, 1)
			loop.RunFor(45 * time.Second)
			receiver.expectLayer(5*time.Second, 1, frameRate-5)
		})
	}
}

func createScreenLayers(lowerBitrate, upperBitrate bwe.Bitrate) []uplink.Layer {
	return []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: lowerBitrate}, {Width: 1920, Height: 1080, MaxBitrate: upperBitrate}}
}

func TestFECWithoutTemporalLayersFitsALossyUplink(t *testing.T) {
	const duration, maxKeyCount = 40 * time.Second, 8
	for rate := 1650 * bwe.Kbps; rate <= 2250*bwe.Kbps; rate += 200 * bwe.Kbps {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			sender, receiver := startCustomLayerCall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), newLink(rate, 0.04))
			sender.isSingleTemporalLayer, sender.keyPictureCount = true, 0
			fecCount := sender.countFECPackets(duration)
			if sender.keyPictureCount > maxKeyCount || fecCount == 0 {
				t.Errorf("expected FEC and at most %d key pictures in %v, actual %d FEC packets and %d key pictures", maxKeyCount, duration, fecCount, sender.keyPictureCount)
			}
			receiver.expectLayer(2*time.Second, 1, frameRate-5)
		})
	}
}

// measureLossyStall returns the sum of the gaps over 200 ms in duration, for layers without temporal layers on an uplink with 6% loss and a round trip of 200 ms.
func measureLossyStall(t *testing.T, source protocol.Source, layers []uplink.Layer, rate bwe.Bitrate, duration time.Duration) (stall time.Duration) {
	up := newLink(rate, 0.06)
	up.Delay = 100 * time.Millisecond
	sender, receiver := startCustomLayerCall(t, source, layers, up)
	sender.isSingleTemporalLayer = true
	sender.call.loop.RunFor(5 * time.Second)
	pictures := receiver.collectPictures(duration)
	if minCount := int(duration.Seconds()) * (frameRate - 5); len(pictures) < minCount {
		t.Fatalf("uplink of %d bps: expected at least %d pictures, actual %d", rate, minCount, len(pictures))
	}
	for index, picture := range pictures[1:] {
		if gap := picture.receiveTime.Sub(pictures[index].receiveTime); gap > 200*time.Millisecond {
			stall += gap
		}
	}
	return stall
}

func TestScreenWithLimitedFECRarelyStalls(t *testing.T) {
	expectedfailure.Mark(t, "the limit that keeps the upper layer from restarting leaves some frames to retransmission")
	const duration = 40 * time.Second
	for _, kbps := range []bwe.Bitrate{3100, 2750, 2500, 2050, 1400, 900, 500} {
		if stall := measureLossyStall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), kbps*bwe.Kbps, duration); stall > duration/200 {
			t.Fatalf("uplink of %d kbps: expected a stall of at most 0.5%% of %v, actual %v", kbps, duration, stall)
		}
	}
}

func TestScreenWithoutRoomForFECLowersItsBitrateInsteadOfStalling(t *testing.T) {
	const duration, maxMeanStall = 40 * time.Second, 2 * time.Second
	kbpsValues := []bwe.Bitrate{450, 500, 550, 2400, 2500, 2600}
	var totalStall time.Duration
	for _, kbps := range kbpsValues {
		totalStall += measureLossyStall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), kbps*bwe.Kbps, duration)
	}
	if meanStall := totalStall / time.Duration(len(kbpsValues)); meanStall > maxMeanStall {
		t.Errorf("expected a mean stall of at most %v in %v, actual %v", maxMeanStall, duration, meanStall)
	}
}

func TestFECIsNotLimitedOnAnUplinkWithRoomForIt(t *testing.T) {
	const duration, maxMeanStall = 40 * time.Second, time.Second
	for _, test := range []struct {
		source protocol.Source
		layers []uplink.Layer
		kbps   []bwe.Bitrate
	}{
		{protocol.SourceCamera, cameraLayers, []bwe.Bitrate{4500, 4750, 5000, 5250}},
		{protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), []bwe.Bitrate{2750, 3000, 3100, 3200}},
	} {
		t.Run(fmt.Sprint(test.source), func(t *testing.T) {
			t.Parallel()
			var totalStall time.Duration
			for _, kbps := range test.kbps {
				totalStall += measureLossyStall(t, test.source, test.layers, kbps*bwe.Kbps, duration)
			}
			if meanStall := totalStall / time.Duration(len(test.kbps)); meanStall > maxMeanStall {
				t.Errorf("expected a mean stall of at most %v in %v, actual %v", maxMeanStall, duration, meanStall)
			}
		})
	}
}

func TestFECOfTheSDKOfCommit7f5a4eeFitsALossyUplink(t *testing.T) {
	expectedfailure.Mark(t, "that SDK does not limit its FEC, which doubles the bitrate of a source without temporal layers")
	const duration, maxKeyCount = 40 * time.Second, 8
	sender, _ := startLayerCall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps), newLink(2050*bwe.Kbps, 0.04), false)
	sender.isSingleTemporalLayer, sender.keyPictureCount = true, 0
	sender.call.loop.RunFor(duration)
	if sender.keyPictureCount > maxKeyCount {
		t.Errorf("expected at most %d key pictures in %v, actual %d", maxKeyCount, duration, sender.keyPictureCount)
	}
}

func TestQueueOverflowByAScreenDoesNotTurnOnFEC(t *testing.T) {
	for rate := 1400 * bwe.Kbps; rate <= 1600*bwe.Kbps; rate += 50 * bwe.Kbps {
		sender, _ := startCustomLayerCall(t, protocol.SourceScreen, createScreenLayers(600*bwe.Kbps, 2500*bwe.Kbps), newLink(rate, 0))
		if fecCount := sender.countFECPackets(35 * time.Second); fecCount > 0 {
			t.Errorf("uplink of %d bps without random loss: expected no FEC packets, actual %d", rate, fecCount)
		}
	}
}

func TestUpperCameraLayersDoNotRestartRepeatedlyBehindAPolicer(t *testing.T) {
	const duration, maxKeyCount = time.Minute, 10
	up := newLink(500*bwe.Kbps, 0)
	up.Policer = 300 * time.Millisecond
	sender, _ := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.call.loop.RunFor(duration)
	sender.keyPictureCount = 0
	sender.call.loop.RunFor(duration)
	if sender.keyPictureCount > maxKeyCount {
		t.Errorf("expected at most %d key pictures in the second minute, actual %d", maxKeyCount, sender.keyPictureCount)
	}
}

func TestRestartsBehindAConstantPolicerBecomeRare(t *testing.T) {
	const duration, maxKeyCount = 2 * time.Minute, 30
	up := newLink(500*bwe.Kbps, 0)
	up.Policer = 300 * time.Millisecond
	sender, _ := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.call.loop.RunFor(time.Minute)
	sender.keyPictureCount = 0
	sender.call.loop.RunFor(duration)
	if sender.keyPictureCount > maxKeyCount {
		t.Errorf("expected at most %d key pictures in %v, actual %d", maxKeyCount, duration, sender.keyPictureCount)
	}
}

// startPolicedSimplePictureCall returns a camera that uses 20% of its target on the uplink up, which has a policer, and its viewer.
func startPolicedSimplePictureCall(t *testing.T, up scenario.Link) (*testEncoder, *testClient) {
	up.Policer = 300 * time.Millisecond
	sender, receiver := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.utilization = 0.2
	return sender, receiver
}

func TestPaddingDoesNotRestartLayersRepeatedlyBehindAPolicer(t *testing.T) {
	const duration, maxKeyCount = 3 * time.Minute, 6
	for _, rate := range []bwe.Bitrate{450 * bwe.Kbps, 500 * bwe.Kbps} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			sender, receiver := startPolicedSimplePictureCall(t, newLink(rate, 0))
			sender.call.loop.RunFor(2 * time.Minute)
			sender.keyPictureCount = 0
			sender.call.loop.RunFor(duration)
			if sender.keyPictureCount > maxKeyCount {
				t.Errorf("expected at most %d key pictures in %v, actual %d", maxKeyCount, duration, sender.keyPictureCount)
			}
			receiver.expectLayer(5*time.Second, 1, frameRate-5)
		})
	}
}

func TestTopLayerOfAnUndershootingEncoderReturnsAfterAPolicerIsLifted(t *testing.T) {
	up := newLink(500*bwe.Kbps, 0)
	up.Rate = append(up.Rate, scenario.RateStep{At: 50 * time.Second, Rate: 8 * bwe.Mbps})
	sender, receiver := startPolicedSimplePictureCall(t, up)
	sender.call.loop.RunFor(2 * time.Minute)
	receiver.expectLayer(5*time.Second, 2, frameRate-5)
}

func TestUndershootingEncoderNeedsFewKeyPicturesBehindAPolicerWithAShortBurst(t *testing.T) {
	expectedfailure.Mark(t, "padding starts the top layer, and the node keeps it on although the policer drops parts of its frames")
	const duration, maxKeyCount = time.Minute, 10
	up := newLink(bwe.Mbps, 0)
	up.Policer = 30 * time.Millisecond
	sender, _ := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, up)
	sender.isSingleTemporalLayer, sender.utilization = true, 0.15
	sender.call.loop.RunFor(2 * time.Minute)
	sender.keyPictureCount = 0
	sender.call.loop.RunFor(duration)
	if sender.keyPictureCount > maxKeyCount {
		t.Errorf("expected at most %d key pictures in %v, actual %d", maxKeyCount, duration, sender.keyPictureCount)
	}
}

func TestSmallLayersNeedFewKeyPicturesBehindAPolicer(t *testing.T) {
	const duration, maxKeyCount = 70 * time.Second, 10
	for _, test := range []struct {
		kbps        [3]bwe.Bitrate
		utilization float64
	}{{[3]bwe.Bitrate{60, 150, 600}, 1}, {[3]bwe.Bitrate{100, 450, 1500}, 0.25}} {
		t.Run(fmt.Sprint(test.kbps), func(t *testing.T) {
			layers := slices.Clone(cameraLayers)
			for index := range layers {
				layers[index].MaxBitrate = test.kbps[index] * bwe.Kbps
			}
			up := newLink(500*bwe.Kbps, 0)
			up.Policer = 200 * time.Millisecond
			sender, _ := startCustomLayerCall(t, protocol.SourceCamera, layers, up)
			sender.isSingleTemporalLayer, sender.utilization = true, test.utilization
			sender.call.loop.RunFor(2 * time.Minute)
			sender.keyPictureCount = 0
			sender.call.loop.RunFor(duration)
			if sender.keyPictureCount > maxKeyCount {
				t.Errorf("expected at most %d key pictures in %v, actual %d", maxKeyCount, duration, sender.keyPictureCount)
			}
		})
	}
}
