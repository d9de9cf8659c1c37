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
			call := newTestCall(t)
			config := uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true, HasCustomLayers: true}
			config.Camera.Layers, config.Screen.Layers = test.layers, test.layers
			sender := call.addSender(config, newLink(test.rate, test.loss))
			sender.source = test.source
			publishing := protocol.Publishing{Microphone: true, Camera: test.source == protocol.SourceCamera, Screen: test.source == protocol.SourceScreen}
			sender.participant.SetPublishing(publishing)
			sender.sender.SetPublishing(publishing)
			receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
			receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
				{Track: protocol.Track{MemberID: sender.id, Source: test.source}, Height: 1080},
			}})
			call.loop.RunFor(10 * time.Second)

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
