package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
)

func TestNACKOfAcknowledgedPacketsRequestsAKeyframeUnlessItIsReordered(t *testing.T) {
	for name, test := range map[string]struct {
		duration, nackDelay time.Duration
		expectsRequest      bool
	}{
		"discarded": {300 * time.Millisecond, 500 * time.Millisecond, true},
		"reordered": {140 * time.Millisecond, 60 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			call := newTestCall(t)
			sender := call.addSender(uplink.Config{}, goodLink).testClient
			receiver := call.addReceiver(sender, 180, goodLink, allCapabilities)
			call.loop.RunFor(10 * time.Second)
			var sequences []uint16
			receiver.dropsDownlink = func(data []byte) bool {
				var packet rtppacket.Packet
				if packet.Parse(data) == nil && packet.PayloadType == profile.PayloadTypeVP8 {
					sequences = append(sequences, packet.Sequence)
				}
				return false
			}
			call.loop.RunFor(test.duration)
			receiver.dropsDownlink = nil
			call.loop.RunFor(test.nackDelay)

			requestCount := call.engine.Counters.KeyframeRequests
			receiver.participant.HandleRTCP(rtppacket.AppendNACK(nil, 1, testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].Slot), sequences))
			call.loop.RunFor(500 * time.Millisecond)
			if hasRequest := call.engine.Counters.KeyframeRequests > requestCount; hasRequest != test.expectsRequest {
				t.Errorf("keyframe requested: %t, expected %t", hasRequest, test.expectsRequest)
			}
		})
	}
}
