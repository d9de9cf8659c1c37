package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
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

func TestRepeatedUpdateDoesNotRestartTheProbes(t *testing.T) {
	f := newFixtureWithUnacknowledgedUpdate(t)
	// The store is down, and each reply comes later than replyTimeout.
	replyFor := func(duration time.Duration) {
		for range duration / time.Second {
			connectionCount := len(f.connections)
			if f.loop.RunFor(time.Second); len(f.connections) > connectionCount {
				f.acknowledgeJoin()
			} else {
				f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
			}
		}
	}
	replyFor(signallingTimeout)
	connectionCount := len(f.connections)
	replyFor(10 * time.Second)
	expectEqual(t, "connection count", connectionCount, len(f.connections))

	f.client.SetPublishing(protocol.Publishing{Microphone: true, Camera: true, Screen: true})
	f.loop.RunFor(time.Second)
	expectEqual(t, "a later update causes a dial", true, len(f.connections) > connectionCount)
}

func TestUnmuteOnASlowLinkBypassesAHungGatewayWithinOneSecond(t *testing.T) {
	checkUnmuteBypassesHungGateway(t, 600*time.Millisecond)
}

func TestUnmuteOnAVerySlowLinkBypassesAHungGatewayWithinOneSecond(t *testing.T) {
	expectedfailure.Mark(t, "the client waits for half of a connection's duration before it dials, and then for the new connection")
	checkUnmuteBypassesHungGateway(t, 750*time.Millisecond)
}

// checkUnmuteBypassesHungGateway expects a dial early enough that a connection of attachDuration ends 1 s after the unmute.
func checkUnmuteBypassesHungGateway(t *testing.T, attachDuration time.Duration) {
	t.Helper()
	f := newFixture(t)
	f.client.publishing, f.client.config.Publishing = protocol.Publishing{}, protocol.Publishing{}
	f.loop.RunFor(attachDuration)
	f.acknowledgeJoin(protocol.Member{ID: ownID})
	f.loop.RunFor(dialInterval)
	f.client.SetPublishing(protocol.Publishing{Microphone: true})
	f.loop.RunFor(time.Second - attachDuration)
	expectEqual(t, "connection count", 2, len(f.connections))
}
