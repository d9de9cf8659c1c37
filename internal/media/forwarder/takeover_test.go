package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

func TestOfflineSenderIsPausedAndMarkedInItsReplica(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	expectState := func(after time.Duration, isOffline bool, reason protocol.PauseReason) {
		t.Helper()
		receiver.call.loop.RunFor(after)
		if actual, paused := sender.participant.GetReplica().IsOffline, receiver.slots.Tiles[0].Paused; actual != isOffline || paused != reason {
			t.Fatalf("expected offline %t and pause %q, actual %t and %q", isOffline, reason, actual, paused)
		}
	}
	expectState(3*time.Second, false, "")
	sender.dropsRTCP, sender.interceptRTP = true, func([]byte) []byte { return nil }
	expectState(600*time.Millisecond, false, "")
	expectState(400*time.Millisecond, true, protocol.PauseSender)
	sender.dropsRTCP, sender.interceptRTP = false, nil
	expectState(3*time.Second, false, "")
}

func TestSenderNamesItsVideoUntilTheBindingCanBeReplicated(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	var namedTime time.Duration
	sender.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.PayloadType != profile.PayloadTypeOpus && packet.HasExtension(profile.ExtensionRID) {
			namedTime = receiver.call.loop.Now().Sub(testStartTime)
		}
		return data
	}
	receiver.call.loop.RunFor(5 * time.Second)
	if namedTime < time.Second || namedTime > 3*time.Second {
		t.Errorf("last packet with a RID: expected after 1s to 3s, actual after %v", namedTime)
	}
}

func TestSteeredSenderRestoresItsLowestLayerFirst(t *testing.T) {
	sender, receiver := startSteeredCall(t, newLink(5*bwe.Mbps, 0.03), 360)
	call := receiver.call
	call.loop.RunFor(10 * time.Second)
	replica := sender.participant.GetReplica()
	if !replica.Encodings.Camera[1].IsActive || replica.UplinkEstimate == 0 {
		t.Fatalf("expected a steered sender with two layers, actual %+v", replica)
	}
	sender.participant.Remove()
	sender.participant = call.room.AddParticipant(forwarder.ParticipantConfig{
		MemberID: sender.id, Rights: protocol.Rights{CanPublish: true}, PacketOverhead: packetOverhead, Replica: &replica,
	}, nodeOutput{sender.testClient})
	sender.participant.SetPublishing(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.HandleNomination()
	requestCount := call.engine.Counters.KeyframeRequests
	call.loop.RunFor(25 * time.Millisecond)
	if call.engine.Counters.KeyframeRequests != requestCount+1 || sender.participant.GetReplica().Encodings.Camera[1].IsActive {
		t.Fatalf("expected one keyframe request and one layer before the connection, actual %d requests and %+v",
			call.engine.Counters.KeyframeRequests-requestCount, sender.participant.GetReplica().Encodings.Camera)
	}
	sender.participant.SetConnected(true)
	call.loop.RunFor(4 * time.Second)
	receiver.expectLayer(time.Second, 1, frameRate-5)
}
