package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// readMessage joins fragments, and fails if the client would have given the connection up.
func readMessage(t *testing.T, c *controltest.Cluster, socket *controltest.Socket) *protocol.ServerMessage {
	t.Helper()
	for text := ""; ; {
		c.WaitUntil(2*time.Second, "the next message or fragment arrives", func() bool { return len(socket.Received) > 0 })
		received := socket.Received[0]
		socket.Received = socket.Received[1:]
		socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
		if received.Fragment == nil {
			return &received
		}
		if text += received.Fragment.Text; received.Fragment.IsLast {
			message, err := protocol.DecodeServerMessage([]byte(text))
			if err != nil {
				t.Fatalf("decode the joined fragments: %v", err)
			}
			return message
		}
	}
}

func TestLargeRosterReachesASlowLinkAheadOfTheRoomsMessages(t *testing.T) {
	const memberCount = 130
	c := controltest.New(t, controltest.Options{})
	var sender *controltest.Client
	for range memberCount {
		sender = c.NewClient("meeting")
		sender.Claims.Name = strings.Repeat("x", 120)
		sender.Claims.Identity += strings.Repeat("x", 120)
		c.WaitUntil(time.Second, "the member joins", sender.Start().IsAttached)
	}
	socket := c.Dial(c.Gateways[0])
	socket.BytesPerSecond = 6000
	socket.Send(protocol.ClientMessage{Join: &protocol.Join{
		Token: c.SignToken(c.NewClient("meeting").Claims), RequestID: "reader", Attempt: 1, IsSignallingOnly: true, AcceptsFragments: true,
	}})
	c.Loop.RunFor(200 * time.Millisecond)
	expected := strings.Repeat("x", protocol.MaxDataBytes)
	sender.SendData(expected)
	startTime := c.Loop.Now()
	if joined := readMessage(t, c, socket).Joined; joined == nil || len(joined.Members) != memberCount+1 {
		t.Fatalf("the first message has joined %+v, expected %d members", joined, memberCount+1)
	}
	if elapsed := c.Loop.Now().Sub(startTime); elapsed < 6*time.Second {
		t.Fatalf("the roster took %s, expected longer than the timeout of a data batch", elapsed)
	}
	if data := readMessage(t, c, socket).Data; data == nil || data.Text != expected {
		t.Errorf("the second message is not the room's data message")
	}
}
