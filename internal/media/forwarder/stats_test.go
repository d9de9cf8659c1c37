package forwarder_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestStallReasonNamesTheImpairedSide(t *testing.T) {
	for expected, injectFault := range map[protocol.PauseReason]func(*testEncoder, *testClient){
		protocol.PauseSender: func(sender *testEncoder, _ *testClient) {
			sender.getVideoDelay = func() time.Duration { return 600 * time.Millisecond }
		},
		protocol.PauseDownlink: func(_ *testEncoder, receiver *testClient) {
			receiver.dropsDownlink = func([]byte) bool { return true }
		},
	} {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{}, goodLink)
		receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		call.loop.RunFor(5 * time.Second)
		injectFault(sender, receiver)
		reasons := map[protocol.PauseReason]bool{}
		for range 100 {
			call.loop.RunFor(10 * time.Millisecond)
			reasons[receiver.participant.GetStats().Tiles[0].StallReason] = true
		}
		if actual := slices.Sorted(maps.Keys(reasons)); !slices.Equal(actual, []protocol.PauseReason{"", expected}) {
			t.Errorf("expected the stall reasons \"\" and %q, actual %q", expected, actual)
		}
	}
}
