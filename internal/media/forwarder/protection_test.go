package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/sdk/uplink"
)

// The receiver's checks compare every frame, recovered or not, with the bytes that were sent.
func TestDownlinkFECIsSentOnlyOnLongLossyLinks(t *testing.T) {
	for _, test := range []struct {
		codec    codec.Video
		delay    time.Duration
		loss     float64
		expected bool
	}{
		{codec.VP8, 250 * time.Millisecond, 0.05, true},
		{codec.VP9, 250 * time.Millisecond, 0.05, true},
		{codec.H264, 250 * time.Millisecond, 0.05, false},
		{codec.VP8, 250 * time.Millisecond, 0, false},
		{codec.VP8, 30 * time.Millisecond, 0.05, false},
	} {
		call, link := newTestCall(t), newLink(5*bwe.Mbps, test.loss)
		link.Delay = test.delay
		sender := call.addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: test.codec}}, goodLink)
		receiver := call.addReceiver(sender.testClient, 360, link, allCapabilities)
		call.loop.RunFor(6 * time.Second)
		receiver.expectLayer(6*time.Second, 1, frameRate/2)
		if actual := receiver.fecCount > 0; actual != test.expected {
			t.Errorf("expected %+v, actual %d FEC packets", test, receiver.fecCount)
		}
	}
}
