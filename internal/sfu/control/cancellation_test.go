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
