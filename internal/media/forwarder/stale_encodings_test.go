package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

func TestNewOwnerRestartsLayersThatItsReplicaTakesForActive(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 720)
	call := receiver.call
	call.loop.RunFor(5 * time.Second)
	encodings := sender.participant.GetReplica().Encodings
	receiver.subscribe(sender.testClient, 180)
	call.loop.RunFor(5 * time.Second)
	replica := sender.participant.GetReplica()
	replica.Encodings = encodings
	sender.participant.Remove()
	sender.participant = call.room.AddParticipant(forwarder.ParticipantConfig{
		MemberID: sender.id, Rights: protocol.Rights{CanPublish: true}, PacketOverhead: packetOverhead, Replica: &replica,
	}, nodeOutput{sender.testClient})
	sender.participant.SetPublishing(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	receiver.subscribe(sender.testClient, 720)
	call.loop.RunFor(5 * time.Second)
	receiver.expectLayer(time.Second, 2, frameRate-5)
}
