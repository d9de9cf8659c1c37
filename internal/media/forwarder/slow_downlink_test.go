package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
)

func TestReceiverIsToldOnlyOfASlowDownlinkThatLimitsItsTiles(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink).testClient
	slow := call.addReceiver(sender, 360, newLink(400*bwe.Kbps, 0), allCapabilities)
	undemanding := call.addReceiver(sender, 180, newLink(600*bwe.Kbps, 0), allCapabilities)
	fast := call.addReceiver(sender, 720, goodLink, allCapabilities)
	for seconds := range 15 {
		call.loop.RunFor(time.Second)
		if undemanding.slots.IsDownlinkSlow || fast.slots.IsDownlinkSlow {
			t.Fatalf("second %d: expected no slow downlink, actual %+v and %+v", seconds, undemanding.slots, fast.slots)
		}
	}
	if !slow.slots.IsDownlinkSlow {
		t.Errorf("expected a slow downlink at 400 kbps, actual %+v", slow.slots)
	}
}
