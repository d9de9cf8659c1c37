package forwarder_test

import (
	"testing"
	"time"
)

func TestTakeoversOfBothSectionsRewindNoTile(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	previous := call.addViewer(1, sender, 180)
	call.loop.RunFor(8 * time.Second)
	outdatedOwner, senderReplica := call.owners[0], sender.participant.GetReplica()
	call.replaceOwner(0)
	call.moveSender(sender, senderReplica)
	call.updateTopologies()
	call.loop.RunFor(400 * time.Millisecond)

	// The viewer's new owner first subscribes to the sender's previous one, which is still running.
	presentOwner, replica := call.owners[0], previous.participant.GetReplica()
	previous.participant.SetConnected(false)
	call.owners[0] = outdatedOwner
	viewer := call.replaceOwner(1).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	viewer.subscribe(sender.testClient, 180)
	call.updateTopology(outdatedOwner)
	call.loop.RunFor(150 * time.Millisecond)
	call.owners[0] = presentOwner
	call.updateTopologies()
	call.loop.RunFor(2 * time.Second)
	expectNoRewind(t, append(previous.pictures, viewer.pictures...))
	viewer.expectLayer(time.Second, 0, 28)
}
