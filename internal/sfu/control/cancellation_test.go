package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestCancellationReachesBothStandbysBeforeItsConfirmation(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	socket, informedStandbys := c.Dial(c.Gateways[0]), map[*process]bool{}
	c.ObserveEnvelope = func(_, destination *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && message.Roster != nil && len(message.Roster.Removals) > 0 && !socket.IsClosed {
			informedStandbys[destination] = true
		}
	}
	socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{Token: c.SignToken(c.NewClient(room).Claims), RequestID: "cancelled"}})
	c.WaitUntil(time.Second, "the cancellation is answered", func() bool { return socket.IsClosed })
	if len(informedStandbys) != 2 {
		t.Fatalf("%d standbys had the cancellation at its confirmation, expected 2", len(informedStandbys))
	}
}

func TestRemovalInReleasedRoomReachesBothStandbysBeforeItsConfirmation(t *testing.T) {
	for _, operation := range []string{"cancellation", "revocation"} {
		t.Run(operation, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			departed := c.StartRoom(room, 1)[0]
			departed.Leave()
			c.WaitUntil(10*time.Second, "the room is released", func() bool { return len(c.ListOwners(room)) == 0 })
			socket, informedStandbys, hasReply := c.Dial(c.Gateways[0]), map[*process]bool{}, false
			isAnswered := func() bool { return hasReply || socket.IsClosed }
			c.ObserveEnvelope = func(_, destination *process, envelope *wire.Envelope) {
				if message := envelope.Replication; message != nil && message.Roster != nil && len(message.Roster.Removals) > 0 && !isAnswered() {
					informedStandbys[destination] = true
				}
			}
			if operation == "cancellation" {
				socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{Token: c.SignToken(departed.Claims), RequestID: "cancelled"}})
			} else {
				c.Gateways[0].Run(func() {
					c.Gateways[0].Gateway.RemoveMember(room, departed.Claims.Identity, func(*protocol.Error) { hasReply = true })
				})
			}
			c.WaitUntil(time.Second, "the request is answered", isAnswered)
			if len(informedStandbys) != 2 {
				t.Fatalf("%d standbys had the %s at its confirmation, expected 2", len(informedStandbys), operation)
			}
		})
	}
}
