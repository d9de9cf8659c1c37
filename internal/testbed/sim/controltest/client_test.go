package controltest

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestClientSendsNothingOnALostConnection(t *testing.T) {
	c := New(t, Options{})
	member := c.StartRoom("meeting", 1)[0]
	member.IsSignallingBlocked = true
	c.Loop.RunFor(time.Second)
	member.IsSignallingBlocked = false
	member.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
	c.Loop.RunFor(time.Second)
	if count := len(c.ReadRoster("meeting").Members); count != 1 {
		t.Fatalf("the roster has %d members, expected 1, because the leave had no connection", count)
	}
}
