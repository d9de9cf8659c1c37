package process

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/protocol"
)

func TestGoSDKShowsFallbackWhenCameraStreamStops(t *testing.T) {
	cluster, _, _ := startCall(t)
	sender, err := client.Connect(t.Context(), client.Options{
		URLs: cluster.GatewayURLs, Token: signRoomToken(t, cluster, "camera", time.Hour),
		Publishing: protocol.Publishing{Camera: true},
		Camera:     client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 120_000}}},
		Fallback:   client.VideoConfig{Layers: []client.Layer{{Width: 160, Height: 90, MaxBitrate: 20_000}}},
	})
	requireNoError(t, err)
	t.Cleanup(sender.Close)
	var sharpCount, fallbackCount atomic.Int64
	receiver, err := client.Connect(t.Context(), client.Options{
		URLs: cluster.GatewayURLs, Token: signRoomToken(t, cluster, "viewer", time.Hour),
		HandleShownFrame: func(_ *client.Room, frame *client.ReceivedVideo) {
			if frame.Slot < protocol.DefaultVideoSlots {
				sharpCount.Add(1)
				fallbackCount.Store(0)
			} else {
				fallbackCount.Add(1)
			}
		},
	})
	requireNoError(t, err)
	t.Cleanup(receiver.Close)
	track := protocol.Track{MemberID: sender.GetMemberID(), Source: protocol.SourceCamera}
	requireNoError(t, receiver.Subscribe(protocol.Tile{Track: track, Height: 180}))

	const frameCount = 20
	go func() {
		for range time.Tick(66 * time.Millisecond) {
			captureTime := client.ReadClock()
			for _, source := range []protocol.Source{protocol.SourceCamera, protocol.SourceFallback} {
				target, err := sender.PollEncoderTarget(source)
				if err != nil {
					return
				}
				isStopped := source == protocol.SourceCamera && sharpCount.Load() >= frameCount
				if target.IsDropped || target.Bitrates[0] == 0 || isStopped {
					continue
				}
				data := bytes.Repeat([]byte{0x11}, 160)
				if target.IsKeyframe {
					copy(data, keyframeHeader)
				}
				_ = sender.SendVideo(client.VideoFrame{
					Source: source, IsKeyframe: target.IsKeyframe, CaptureTime: captureTime, Data: data,
				})
			}
		}
	}()
	waitUntil(t, "sharp frames, then fallback frames", func() bool {
		return sharpCount.Load() >= frameCount && fallbackCount.Load() >= frameCount
	})
}
