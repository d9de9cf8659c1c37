package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

func newCancellation(join protocol.ClientMessage) protocol.ClientMessage {
	return protocol.ClientMessage{Leave: &protocol.Leave{Token: join.Join.Token, RequestID: join.Join.RequestID}}
}

func TestCancellationRemovesJoinThatWaitsForTheStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	dialMember(t, c)
	c.IsStoreDown = true
	join := newJoin(c, "ada", "cancelled")
	for _, message := range []protocol.ClientMessage{join, newCancellation(join)} {
		socket := c.Dial(c.Gateways[0])
		socket.Send(message)
		c.Loop.RunFor(time.Second)
		socket.Close()
	}
	c.IsStoreDown = false
	if c.Loop.RunFor(2 * time.Second); len(c.ReadRoster(room).Members) != 1 {
		t.Fatalf("the roster is %v, expected only the first member", c.ReadRoster(room).Members)
	}
}

func TestCancellationKeepsLaterMemberOfTheIdentity(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	joined := checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "later")))
	reply := sendFirstMessage(c, newCancellation(newJoin(c, "ada", "cancelled"))).Received[0]
	if reply.Error == nil || reply.Error.Code != protocol.ErrorLeft {
		t.Errorf("the reply is %s, expected the error left", reply.Encode())
	}
	if committed := c.ReadRoster(room); committed.Version != joined.RosterVersion {
		t.Errorf("the changes are %v, expected only the later join", committed.Changes)
	}
}

func TestCancellationNeedsTheJoinsToken(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "request")))
	forged := protocol.ClientMessage{Leave: &protocol.Leave{Token: "forged", RequestID: "request"}}
	for _, cancellation := range []protocol.ClientMessage{forged, newCancellation(newJoin(c, "grace", "request"))} {
		sendFirstMessage(c, cancellation)
	}
	if members := c.ReadRoster(room).Members; len(members) != 1 {
		t.Errorf("the roster is %v, expected the member", members)
	}
}

func TestCancellationInAnAbsentRoomIsAnsweredWithLeft(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	reply := sendFirstMessage(c, newCancellation(newJoin(c, "ada", "cancelled"))).Received[0]
	if reply.Error == nil || reply.Error.Code != protocol.ErrorLeft {
		t.Errorf("the reply is %s, expected the error left", reply.Encode())
	}
}
