package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func newFixtureWithUnacknowledgedUpdate(t *testing.T) *fixture {
	f := newJoinedFixture(t)
	f.loop.RunFor(dialInterval)
	f.client.SetPublishing(protocol.Publishing{Microphone: true, Camera: true})
	return f
}

func TestSourceThatIsTurnedOnDoesNotWaitForAHungGateway(t *testing.T) {
	f := newFixtureWithUnacknowledgedUpdate(t)
	f.loop.RunFor(400 * time.Millisecond)
	expectEqual(t, "connection count", 2, len(f.connections))
	expectEqual(t, "first connection is closed", false, f.connections[0].isClosed)
	f.loop.RunFor(probeInterval)
	expectEqual(t, "connection count after an unanswered dial", 3, len(f.connections))
}

func TestUpdateThatWaitsForTheStoreKeepsItsGateway(t *testing.T) {
	f := newFixtureWithUnacknowledgedUpdate(t)
	for range 30 {
		f.loop.RunFor(200 * time.Millisecond)
		f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
	}
	expectEqual(t, "connection count", 1, len(f.connections))
}
