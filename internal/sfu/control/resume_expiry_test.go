package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// The member has resumed meanwhile, and its first token is 60 times as old as its access token's lifetime.
func TestSupersededResumeTokenExpires(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, GatewayCount: 1})
	member := startMember(c, room, 0)
	c.WaitUntil(time.Second, "the member has joined", member.IsAttached)
	firstToken := member.ResumeToken
	c.Loop.RunFor(30 * controltest.TokenLifetime)
	member.Disconnect()
	c.Loop.RunFor(30 * controltest.TokenLifetime)
	if !member.IsAttached() {
		t.Fatal("the member has not resumed")
	}
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: firstToken, Attempt: member.Join.Attempt + 1}})
	c.Loop.RunFor(time.Second)
	if slices.ContainsFunc(socket.Received, func(message protocol.ServerMessage) bool { return message.Joined != nil }) {
		t.Fatal("the first resume token was accepted after an hour, expected a refusal")
	}
}
