package client

import (
	"math/rand/v2"
	"testing"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestCapOfANodeOnlyLowersMaxBitrate(t *testing.T) {
	layers := []Layer{{Width: 320, Height: 180, MaxBitrate: 90 * bwe.Kbps}, {Width: 640, Height: 360, MaxBitrate: 150 * bwe.Kbps}}
	config := new(Room).buildConfig(Options{Camera: VideoConfig{Layers: layers}}).Uplink
	config.StartBitrate = bwe.Mbps
	sender := uplink.New(eventloop.New(ReadClock()), rand.New(rand.NewPCG(1, 2)), config, nil)
	sender.SetPublishing(protocol.Publishing{Camera: true})
	sender.SetEncodings(protocol.Encodings{Camera: []protocol.Encoding{{IsActive: true, MaxBitrate: 60_000}, {IsActive: true, MaxBitrate: 375_000}}})
	expected := [...]Bitrate{60 * bwe.Kbps, 150 * bwe.Kbps, 0}
	if actual := sender.PollEncoderTarget(protocol.SourceCamera).Bitrates; actual != expected {
		t.Errorf("expected bitrates %v, actual %v", expected, actual)
	}
}
