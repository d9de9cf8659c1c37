package forwarder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/pacer"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

// bottleneck is a drop-tail queue. The zero value has no limit.
type bottleneck struct {
	bitrate bwe.Bitrate
	// maxQueueDelay is the buffer's size, and extraDelay is added to every packet.
	maxQueueDelay, extraDelay time.Duration
	queue                     pacer.Pacer
}

func (b *bottleneck) addPacket(now eventloop.Time, size int) (delay time.Duration, isDropped bool) {
	const headerSize = 28
	if b.bitrate != 0 {
		if b.queue.GetBacklog(now) > b.maxQueueDelay {
			return 0, true
		}
		b.queue.Charge(now, size+headerSize, b.bitrate)
	}
	return b.queue.GetBacklog(now) + b.extraDelay, false
}

// newRelayedCall has cameraCount senders in section 0, each with one viewer at 720p in another region.
func newRelayedCall(t *testing.T, cameraCount int) (call *sectionCall, viewers []*testClient) {
	call = newSectionCall(t, "a", "b")
	call.proveOwnership()
	capabilities := fallbackCapabilities
	capabilities.HasBeacon = true
	for range cameraCount {
		sender := call.addCamera(0)
		viewer := call.selectSection(1).addReceiver(sender.testClient, 720, goodLink, capabilities)
		viewer.acceptsFallback, viewers = true, append(viewers, viewer)
	}
	call.loop.RunFor(8 * time.Second)
	return call, viewers
}

// measureStall runs the call for duration, and returns each viewer's share of it in gaps of over 250 ms between pictures.
func measureStall(call *sectionCall, viewers []*testClient, duration time.Duration) (stallShares []float64) {
	startTime := call.loop.Now()
	call.loop.RunFor(duration)
	for _, viewer := range viewers {
		previousTime, stallDuration := startTime, time.Duration(0)
		pictures := slices.Concat(viewer.pictures, viewer.fallbackPictures, []receivedPicture{{receiveTime: call.loop.Now()}})
		slices.SortFunc(pictures, func(first, second receivedPicture) int { return int(first.receiveTime - second.receiveTime) })
		for _, picture := range pictures {
			if picture.receiveTime < startTime {
				continue
			}
			if gap := picture.receiveTime.Sub(previousTime); gap > 250*time.Millisecond {
				stallDuration += gap
			}
			previousTime = picture.receiveTime
		}
		stallShares = append(stallShares, stallDuration.Seconds()/duration.Seconds())
	}
	return stallShares
}
func TestCongestedRelayKeepsAudioAndAPictureOfEveryCamera(t *testing.T) {
	t.Parallel()
	for _, path := range []bottleneck{
		{bitrate: 800 * bwe.Kbps, maxQueueDelay: 200 * time.Millisecond},
		{bitrate: 1500 * bwe.Kbps, maxQueueDelay: 20 * time.Millisecond},
		{bitrate: 3 * bwe.Mbps, maxQueueDelay: 5 * time.Millisecond},
		{bitrate: 6 * bwe.Mbps, maxQueueDelay: time.Second},
	} {
		t.Run(fmt.Sprint(path.bitrate/bwe.Kbps, " kbps"), func(t *testing.T) {
			t.Parallel()
			const measuredSeconds, audioFrameRate, speakerCount = 20, 50, 3
			call, viewers := newRelayedCall(t, 4)
			call.bottleneck = path
			call.loop.RunFor(6 * time.Second)
			var videoAge time.Duration
			for _, viewer := range viewers {
				clear(viewer.audioCounts)
				viewer.dropsDownlink = func(data []byte) bool {
					var packet rtppacket.Packet
					var message beacon.Beacon
					if packet.Parse(data) == nil && packet.SSRC == testEpoch.GetBeaconSSRC() && message.Parse(packet.Payload) == nil {
						videoAge = max(videoAge, message.VideoAge)
					}
					return false
				}
			}
			stallShares, audioCount := measureStall(call, viewers, measuredSeconds*time.Second), 0
			for _, count := range viewers[0].audioCounts {
				audioCount += count
			}
			if expected := measuredSeconds * audioFrameRate * speakerCount * 99 / 100; audioCount < expected {
				t.Errorf("audio frames: expected at least %d, actual %d", expected, audioCount)
			}
			if slices.Max(stallShares) > 0.15 || videoAge > 2800*time.Millisecond {
				t.Errorf("expected stalls under 15%% and no cause for a rejoin, actual %.2f and a video watermark of age %v", stallShares, videoAge)
			}
		})
	}
}

func TestUpperLayersReturnAfterCongestionOfTheRelay(t *testing.T) {
	t.Parallel()
	call, viewers := newRelayedCall(t, 2)
	call.bottleneck = bottleneck{bitrate: 2 * bwe.Mbps, maxQueueDelay: 100 * time.Millisecond}
	call.loop.RunFor(3 * time.Second)
	call.bottleneck = bottleneck{}
	call.loop.RunFor(20 * time.Second)
	for _, viewer := range viewers {
		viewer.expectLayer(time.Second, 2, 28)
	}
}

func TestLongerRouteOrAShortOutageOfTheRelayWithholdsNoLayer(t *testing.T) {
	t.Parallel()
	call, viewers := newRelayedCall(t, 2)
	call.regionLoss = 1
	call.loop.RunFor(400 * time.Millisecond)
	call.regionLoss, call.bottleneck.extraDelay = 0.03, 60*time.Millisecond
	for range 8 {
		if bitrate := call.measureTraffic(time.Second)[0][1]; bitrate < 4*bwe.Mbps {
			t.Fatalf("expected every layer of both cameras, actual %d kbps", bitrate/bwe.Kbps)
		}
	}
	viewers[0].expectLayer(time.Second, 2, 28)
}

func TestRelayStaysWithinTheEgressLimit(t *testing.T) {
	t.Parallel()
	const limit = 3 * bwe.Mbps
	call, viewers := newRelayedCall(t, 4)
	engines := call.owners[0].engines
	call.loop.RunEvery(100*time.Millisecond, func() {
		share := forwarder.ComputeEgressShare(limit, slices.Concat(engines[0].ListEgressDemands(), engines[1].ListEgressDemands()))
		for _, engine := range engines {
			engine.SetEgressShare(share)
		}
	})
	call.loop.RunFor(3 * time.Second)
	if bitrate := call.measureTraffic(5 * time.Second)[0][1]; bitrate > limit || bitrate < limit/3 {
		t.Errorf("expected %d to %d kbps, actual %d", limit/3/bwe.Kbps, limit/bwe.Kbps, bitrate/bwe.Kbps)
	}
	if stallShares := measureStall(call, viewers, 10*time.Second); slices.Max(stallShares) > 0 {
		t.Errorf("expected no stall, actual %.2f", stallShares)
	}
}

func TestScreenThatStopsWhileItsUpperLayerIsWithheldShowsItsLastPicture(t *testing.T) {
	t.Parallel()
	for _, activeDuration := range []time.Duration{0, 200 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		call := newSectionCall(t, "a", "b")
		screen := call.selectSection(0).addStillScreen(goodLink, [2]uint32{5000, 150_000})
		call.announceSender(0, &testEncoder{testClient: screen.testClient}, protocol.Publishing{Microphone: true, Screen: true})
		call.selectSection(1)
		viewer := screen.addViewer(goodLink)
		call.loop.RunFor(8 * time.Second)
		viewer.expectLayer(time.Second, 1, screenFrameRate-1)
		share := forwarder.EgressShare{ReceiverLimit: 250 * bwe.Kbps}
		call.loop.RunEvery(100*time.Millisecond, func() { call.owners[0].engines[0].SetEgressShare(share) })
		call.loop.RunFor(activeDuration)
		screen.isIdle = true
		call.loop.RunFor(4 * time.Second)
		share = forwarder.EgressShare{}
		call.loop.RunFor(8 * time.Second)
		if last := viewer.pictures[len(viewer.pictures)-1]; last.Number != screen.numbers[last.Layer] {
			t.Errorf("after %v: expected picture %d of layer %d, actual %d", activeDuration, screen.numbers[last.Layer], last.Layer, last.Number)
		}
		// Only a replay leads to a last picture that the upper layer has lost.
		if activeDuration == 0 || activeDuration > 1500*time.Millisecond {
			expectNoRewind(t, viewer.pictures)
		}
		screen.isIdle = false
		call.loop.RunFor(8 * time.Second)
		viewer.expectLayer(time.Second, 1, screenFrameRate-1)
	}
}

func TestVideoReturnsSoonAfterABriefFaultOfTheRelay(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*sectionCall){
		"cap": func(c *sectionCall) {
			c.bottleneck = bottleneck{bitrate: 100 * bwe.Kbps, maxQueueDelay: 200 * time.Millisecond}
		},
		"loss": func(c *sectionCall) { c.regionLoss = 0.5 },
	} {
		call := newSectionCall(t, "a", "b")
		viewers := []*testClient{call.addViewer(1, call.addCamera(0), 360), call.addViewer(1, call.addCamera(0), 360)}
		call.loop.RunFor(8 * time.Second)
		startFault(call)
		call.loop.RunFor(2 * time.Second)
		call.bottleneck, call.regionLoss = bottleneck{}, 0
		if stallShares := measureStall(call, viewers, 10*time.Second); slices.Max(stallShares) > 0.15 {
			t.Errorf("%s: expected stalls of at most 1.5 of the 10 s after the fault, actual shares %.2f", name, stallShares)
		}
	}
}

func TestLongerRouteWithHeavyRandomLossKeepsTheLowestLayers(t *testing.T) {
	t.Parallel()
	call, viewers := newRelayedCall(t, 2)
	call.regionLoss, call.bottleneck.extraDelay = 0.2, 40*time.Millisecond
	call.loop.RunFor(5 * time.Second)
	for _, viewer := range viewers {
		if count := len(viewer.collectPictures(5 * time.Second)); count < 100 {
			t.Errorf("sharp pictures in 5 s: expected at least 100, actual %d", count)
		}
	}
}

func TestVideoReturnsAfterALossyRouteLengthensInTwoSteps(t *testing.T) {
	t.Parallel()
	const measuredSeconds, maxStallSeconds = 15, 6
	call := newSectionCall(t, "a", "b")
	viewers := []*testClient{call.addViewer(1, call.addCamera(0), 180)}
	call.loop.RunFor(4 * time.Second)
	call.bottleneck.extraDelay = 20 * time.Millisecond
	call.loop.RunFor(2 * time.Second)
	call.regionLoss, call.bottleneck.extraDelay = 0.15, 60*time.Millisecond
	if stallSeconds := measureStall(call, viewers, measuredSeconds*time.Second)[0] * measuredSeconds; stallSeconds > maxStallSeconds {
		t.Errorf("stall: expected at most %d s, actual %.1f", maxStallSeconds, stallSeconds)
	}
}

func TestVideoReturnsAfterALossyRouteWithJitterLengthens(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "with 20 ms of jitter and 20% of loss, a longer route stalls a camera for about half of the time")
	const measuredSeconds, maxStallSeconds, maxJitter = 30, 9, 20 * time.Millisecond
	call, routeDelay := newSectionCall(t, "a", "b"), time.Duration(0)
	viewers := []*testClient{call.addViewer(1, call.addCamera(0), 180)}
	call.inspectDatagram = func(*sectionOwner, []byte) {
		call.bottleneck.extraDelay = routeDelay + time.Duration(call.random.Float64()*float64(maxJitter))
	}
	call.loop.RunFor(6 * time.Second)
	call.regionLoss, routeDelay = 0.2, 60*time.Millisecond
	if stallSeconds := measureStall(call, viewers, measuredSeconds*time.Second)[0] * measuredSeconds; stallSeconds > maxStallSeconds {
		t.Errorf("stall: expected at most %d s, actual %.1f", maxStallSeconds, stallSeconds)
	}
}
