package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestResumesThatEndBeforeTheirReplayKeepTheMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	sender, absent := clients[0], clients[1]
	absent.IsOffline = true
	sender.SendData("text")
	for range 4 {
		c.Loop.RunFor(22 * time.Second)
		// The client processes nothing from this connection, which restarts its member's timeout.
		absent.Join.Attempt++
		socket := c.Dial(c.Gateways[0])
		socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: absent.ResumeToken, Attempt: absent.Join.Attempt}})
		c.Loop.RunFor(100 * time.Millisecond)
		socket.Close()
	}
	absent.IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	if len(absent.Data) != 1 || len(absent.DataGaps) != 0 {
		t.Errorf("received %d messages and %d gaps, expected 1 and 0", len(absent.Data), len(absent.DataGaps))
	}
}

func TestResumesOfAnotherMemberDoNotKeepAnAddressedMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	sender, recipient, other := clients[0], clients[1], clients[2]
	sender.SendData("text", recipient.MemberID)
	for range 4 {
		c.Loop.RunFor(25 * time.Second)
		other.Disconnect()
	}
	socket := c.Dial(c.Gateways[0])
	recipient.IsOffline = true
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: recipient.ResumeToken, Attempt: recipient.Join.Attempt + 1}})
	c.Loop.RunFor(time.Second)
	if !slices.ContainsFunc(socket.Received, func(message protocol.ServerMessage) bool { return message.DataGap != nil }) {
		t.Error("a resume from index 0 got no dataGap after 100 s, expected the message to have expired")
	}
}
