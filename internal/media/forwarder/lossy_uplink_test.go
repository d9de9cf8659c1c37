package forwarder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// startBrowserScreenCall returns a presenter with a browser's capabilities and unlimited FEC, and its viewer, after 20 s on an uplink of rate with 4% loss.
func startBrowserScreenCall(t *testing.T, rate bwe.Bitrate, tileHeight int) (*testEncoder, *testClient) {
	call, capabilities := newTestCall(t), allCapabilities
	capabilities.HasPlayoutDelay = true
	config := uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true}
	config.Screen.Layers = createScreenLayers(200*bwe.Kbps, 1200*bwe.Kbps)
	sender := call.addSenderWithCapabilities(config, newLink(rate, 0.04), capabilities)
	sender.source, sender.isSingleTemporalLayer = protocol.SourceScreen, true
	publishing := protocol.Publishing{Microphone: true, Screen: true}
	sender.participant.SetPublishing(publishing)
	sender.sender.SetPublishing(publishing)
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	subscribeToScreen(receiver, sender, tileHeight)
	call.loop.RunFor(20 * time.Second)
	return sender, receiver
}

func subscribeToScreen(receiver *testClient, sender *testEncoder, tileHeight int) {
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: sender.id, Source: protocol.SourceScreen}, Height: tileHeight},
	}})
}

func TestFECDoesNotDisplaceTheUpperScreenLayerOfABrowser(t *testing.T) {
	const duration, maxKeyCount = 30 * time.Second, 8
	for _, test := range []struct {
		rate       bwe.Bitrate
		tileHeight int
		expectsFEC bool
	}{
		{900 * bwe.Kbps, 1080, true},
		{1400 * bwe.Kbps, 1080, false},
		{1650 * bwe.Kbps, 1080, false},
		{1850 * bwe.Kbps, 1080, false},
		{2050 * bwe.Kbps, 1080, false},
		{900 * bwe.Kbps, 90, true},
		{2050 * bwe.Kbps, 90, false},
		{5 * bwe.Mbps, 90, true},
		{5 * bwe.Mbps, 1080, true},
	} {
		t.Run(fmt.Sprint(test.rate, test.tileHeight), func(t *testing.T) {
			t.Parallel()
			sender, _ := startBrowserScreenCall(t, test.rate, test.tileHeight)
			sender.keyPictureCount = 0
			if fecCount := sender.countFECPackets(duration); (fecCount > 0) != test.expectsFEC || sender.keyPictureCount > maxKeyCount {
				t.Errorf("expected FEC %t and at most %d key pictures in %v, actual %d FEC packets and %d key pictures",
					test.expectsFEC, maxKeyCount, duration, fecCount, sender.keyPictureCount)
			}
		})
	}
}

func TestBrowserSendsNoFECWithItsUpperScreenLayerAfterATileIsEnlarged(t *testing.T) {
	const duration = 12 * time.Second
	for _, rate := range []bwe.Bitrate{1650 * bwe.Kbps, 1850 * bwe.Kbps, 2050 * bwe.Kbps} {
		sender, receiver := startBrowserScreenCall(t, rate, 90)
		subscribeToScreen(receiver, sender, 1080)
		if fecCount := sender.countFECPackets(duration); fecCount > 0 {
			t.Errorf("uplink of %d bps: expected no FEC packets in %v after the enlargement, actual %d", rate, duration, fecCount)
		}
	}
}

func TestCameraWithoutRoomForFECRarelyStallsOnALossyUplink(t *testing.T) {
	const duration = 30 * time.Second
	call, up := newTestCall(t), newLink(3900*bwe.Kbps, 0.04)
	// With the 30 ms of goodLink, the sender's round trip is 160 ms.
	up.Delay = 130 * time.Millisecond
	sender := call.addSender(uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true, HasCustomLayers: true}, up)
	sender.isSingleTemporalLayer = true
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(duration)
	if stalled := sumStalls(receiver.collectPictures(duration)); stalled > duration/10 {
		t.Errorf("expected a stall of at most 10%% of %v, actual %v", duration, stalled)
	}
}

// sumStalls returns the total of the gaps over 200 ms between the arrivals of pictures.
func sumStalls(pictures []receivedPicture) (stalled time.Duration) {
	for index := 1; index < len(pictures); index++ {
		if gap := pictures[index].receiveTime.Sub(pictures[index-1].receiveTime); gap > 200*time.Millisecond {
			stalled += gap
		}
	}
	return stalled
}
