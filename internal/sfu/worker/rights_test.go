package worker

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// The clients ignore their rights, and keep sending.
func TestChangedRightsApplyToRunningSessions(t *testing.T) {
	f := startCall()
	setRights := func(rights protocol.Rights) {
		for _, client := range f.clients {
			client.Description.Rights = rights
			f.owner.HandleCommand(client.Description)
		}
		f.loop.RunFor(100 * time.Millisecond)
	}
	for _, rights := range []protocol.Rights{{CanSubscribe: true}, {CanPublish: true}} {
		setRights(rights)
		f.expectAudio(t, ownerRoom.Epoch, 0, 0)
		setRights(protocol.Rights{CanPublish: true, CanSubscribe: true})
		f.expectAudio(t, ownerRoom.Epoch, 49, 51)
	}
}
