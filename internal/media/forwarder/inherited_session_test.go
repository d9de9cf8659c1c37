package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

func TestNewOwnerPausesTileOfCameraThatIsOffAtOnce(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	receiver.call.loop.RunFor(3 * time.Second)
	sender.continueFromReplica(protocol.Publishing{Microphone: true})
	receiver.call.loop.RunFor(300 * time.Millisecond)
	if actual := receiver.slots.Tiles[0].Paused; actual != protocol.PauseSender {
		t.Errorf("pause reason: expected %q, actual %q", protocol.PauseSender, actual)
	}
}

func TestNewOwnerAlignsItsFirstTransportSequence(t *testing.T) {
	sender, previous := startSteeredCall(t, goodLink, 180)
	sender.call.loop.RunFor(3 * time.Second)
	replica := previous.participant.GetReplica()
	sender.participant.Remove()
	receiver := sender.call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	actual := receiver.participant.GetReplica().TransportSequence
	if actual%profile.TransportSequenceAlignment != 1 || actual-replica.TransportSequence < 8000 {
		t.Errorf("first sequence after %d: expected an aligned one at least 8000 higher, actual %d", replica.TransportSequence, actual)
	}
}
