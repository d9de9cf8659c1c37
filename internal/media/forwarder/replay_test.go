package forwarder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// testClient.handleVideoFrame fails the test if a frame is delivered without its reference.
func TestLongScreenReplaySurvivesBurstLoss(t *testing.T) {
	// The loss of over two windows takes the estimate to its floor. That pauses the tile, which then needs a keyframe.
	for lostCount, needsKeyframe := range map[int]bool{0: false, 130: false, 256: true} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			const firstLostIndex = 20
			call := newTestCall(t)
			layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: 20 * bwe.Kbps}}
			config := uplink.Config{StartBitrate: 5 * bwe.Mbps, Screen: uplink.VideoConfig{Layers: layers}}
			camera := call.addSender(config, goodLink)
			camera.participant.SetPublishing(allSources)
			camera.sender.SetPublishing(allSources)
			screen := &testEncoder{
				testClient: camera.testClient, source: protocol.SourceScreen, layerCount: 1, isSingleTemporalLayer: true,
			}
			call.loop.RunEvery(time.Second/frameRate, func() { screen.encodePicture(call.loop.Now()) })
			call.addScreenReceiver(screen, goodLink)
			receiver := call.addReceiver(camera.testClient, 720, goodLink, allCapabilities)
			call.loop.RunFor(30 * time.Second)
			screen.pageInterval = 5 * frameRate
			call.loop.RunFor(1500 * time.Millisecond)

			// The sender gets no keyframe request, so only the cached chain can start the tile.
			camera.dropsDownlink = hasKeyframeRequest
			packetCount := 0
			receiver.dropsDownlink = func(packet []byte) bool {
				if packet[1]&0x7f != profile.PayloadTypeVP8 {
					return false
				}
				packetCount++
				return packetCount > firstLostIndex && packetCount <= firstLostIndex+lostCount
			}
			keyPictureCount := screen.keyPictureCount
			receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
				{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 180},
			}})
			call.loop.RunEvery(70*time.Millisecond, func() { receiver.dropsRTCP = call.random.IntN(8) == 0 })
			call.loop.RunFor(6 * time.Second)
			screen.pageInterval = 0
			if needsKeyframe {
				// A paused tile sends nothing, so the rest of the burst would otherwise hit each later keyframe.
				camera.dropsDownlink, receiver.dropsDownlink = nil, nil
				call.loop.RunFor(3 * time.Second)
			}

			receiver.expectLayer(5*time.Second, 0, frameRate-1)
			if last := receiver.pictures[len(receiver.pictures)-1]; screen.numbers[0]-last.Number > 5 {
				t.Errorf("latest frame: expected about %d, actual %d", screen.numbers[0], last.Number)
			}
			if actual := screen.keyPictureCount - keyPictureCount; actual != 0 && !needsKeyframe {
				t.Errorf("new keyframes: expected 0, actual %d", actual)
			}
		})
	}
}

func hasKeyframeRequest(compound []byte) bool {
	for len(compound) > 0 {
		packet, rest, err := rtppacket.ParseRTCP(compound)
		if err != nil || packet.Kind == rtppacket.KindPLI {
			return err == nil
		}
		compound = rest
	}
	return false
}
