package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestAudioDelaysFollowThePlayoutDelayWhileACameraPlays(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink).testClient
	capabilities := allCapabilities
	capabilities.HasPlayoutDelay = true
	clean := call.addReceiver(sender, 180, goodLink, capabilities)
	lossy := call.addReceiver(sender, 180, newLink(20*bwe.Mbps, 0.05), capabilities)
	call.loop.RunFor(10 * time.Second)
	if delays := clean.slots.AudioDelaysMillis; delays != nil {
		t.Errorf("a clean link has the audio delays %v, expected none", delays)
	}
	if delays := lossy.slots.AudioDelaysMillis; len(delays) != 3 || slices.Min(delays) < 100 {
		t.Errorf("a lossy link has the audio delays %v, expected 3 of at least 100 ms", delays)
	}

	lossy.participant.SetSubscription(protocol.Subscription{})
	call.loop.RunFor(3 * time.Second)
	if delays := lossy.slots.AudioDelaysMillis; delays != nil {
		t.Errorf("a client without video has the audio delays %v, expected none", delays)
	}
}

func TestAudioDelaysOfAnEarlierParticipantAreResetWithoutTiles(t *testing.T) {
	for _, isTakeover := range []bool{true, false} {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{}, goodLink).testClient
		capabilities := allCapabilities
		capabilities.HasPlayoutDelay = true
		receiver := call.addReceiver(sender, 180, newLink(20*bwe.Mbps, 0.05), capabilities)
		call.loop.RunFor(10 * time.Second)
		receiver.participant.SetSubscription(protocol.Subscription{})
		call.loop.RunFor(time.Second)
		if receiver.slots.AudioDelaysMillis == nil {
			t.Fatal("expected audio delays 1 s after the video has ended, actual none")
		}

		config := forwarder.ParticipantConfig{
			MemberID: receiver.id, Rights: protocol.Rights{CanSubscribe: true}, VideoSlots: 2, Capabilities: capabilities, PacketOverhead: packetOverhead,
		}
		if replica := receiver.participant.GetReplica(); isTakeover {
			config.Replica = &replica
		}
		receiver.participant.Remove()
		receiver.participant = call.room.AddParticipant(config, nodeOutput{receiver})
		receiver.participant.SetConnected(true)
		call.loop.RunFor(3 * time.Second)
		if delays := receiver.slots.AudioDelaysMillis; delays != nil {
			t.Errorf("isTakeover %v: expected no audio delays after 3 s, actual %v", isTakeover, delays)
		}
	}
}
