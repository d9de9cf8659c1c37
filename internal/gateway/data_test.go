package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// joinDataReader returns a sender, and the connection of another member of its room.
func joinDataReader(c *controltest.Cluster, acceptsFragments bool) (*controltest.Client, *controltest.Socket) {
	sender := c.StartRoom("meeting", 1)[0]
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Join: &protocol.Join{
		Token: c.SignToken(c.NewClient("meeting").Claims), RequestID: "reader", Attempt: 1, IsSignallingOnly: true, AcceptsFragments: acceptsFragments,
	}})
	c.Loop.RunFor(200 * time.Millisecond)
	socket.Received = nil
	return sender, socket
}

func TestLargeDataMessagesReachASlowLinkInFragments(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	sender, socket := joinDataReader(c, true)
	socket.BytesPerSecond = 25_000
	// The characters have 1 to 4 bytes, and one is escaped.
	expected := strings.Repeat(`aé語😀"`, 2900)
	const messageCount = 6
	for range messageCount {
		sender.SendData(expected)
	}
	var text string
	for receivedCount := 0; receivedCount < messageCount; socket.Received = socket.Received[1:] {
		c.WaitUntil(300*time.Millisecond, "the next fragment arrives", func() bool { return len(socket.Received) > 0 })
		fragment := socket.Received[0].Fragment
		if text += fragment.Text; !fragment.IsLast {
			continue
		}
		if message, err := protocol.DecodeServerMessage([]byte(text)); err != nil || message.Data.Text != expected {
			t.Fatalf("message %d has changed in transit, with error %v", receivedCount, err)
		}
		text, receivedCount = "", receivedCount+1
	}
}

func TestClientThatStopsReadingIsDisconnectedBeforeItsMessagesExpire(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	sender, socket := joinDataReader(c, false)
	socket.BytesPerSecond = 1
	sender.SendData(strings.Repeat("x", protocol.MaxDataBytes))
	connectionCount := c.Gateways[0].Gateway.GetStatus().ConnectionCount
	c.WaitUntil(7*time.Second, "the gateway closes the connection", func() bool {
		return c.Gateways[0].Gateway.GetStatus().ConnectionCount < connectionCount
	})
}
