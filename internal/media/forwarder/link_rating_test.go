package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
)

func TestSlotsFollowTheEstimateWhileNoTileChanges(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink).testClient
	fast := call.addReceiver(sender, 720, goodLink, allCapabilities)
	undemanding := call.addReceiver(sender, 180, newLink(600*bwe.Kbps, 0), allCapabilities)
	slow := call.addReceiver(sender, 720, newLink(450*bwe.Kbps, 0), allCapabilities)
	call.loop.RunFor(15 * time.Second)
	for name, test := range map[string]struct {
		client    *testClient
		isLimited bool
	}{"fast": {fast, false}, "undemanding": {undemanding, false}, "slow": {slow, true}} {
		slots := test.client.slots
		if actual := !slots.IsDemandMet && slots.DownlinkBitrate < 700_000; actual != test.isLimited {
			t.Errorf("%s receiver: expected a limiting estimate under 700 kbps to be %t, actual %+v", name, test.isLimited, slots)
		}
	}
}
