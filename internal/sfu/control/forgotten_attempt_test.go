package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestOvertakenAttemptIsDiscardedAfterAllHoldersHaveCrashed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.NewClient(room)
	member.Join.Attempt = 1
	member.Start()
	c.WaitUntilProtected(time.Second, room, 1)
	delayed := member.Join
	delayed.Attempt = 1
	member.IsOffline = true
	member.Disconnect()
	c.Loop.RunFor(100 * time.Millisecond)
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(3 * time.Second)
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Join: &delayed})
	c.WaitUntil(5*time.Second, "the join is answered", func() bool { return len(socket.Received) > 0 })
	if reply := socket.Received[0]; reply.Error == nil || reply.Error.Code != protocol.ErrorStaleAttempt {
		t.Fatalf("attempt 1 got joined %t and error %v, expected %s", reply.Joined != nil, reply.Error, protocol.ErrorStaleAttempt)
	}
}

func TestJoinThatCommittedAsAllHoldersCrashedIsNotStale(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	c.AreStoreRepliesLost = true
	member := c.NewClient(room)
	member.Join.Attempt, member.Join.Token = 1, c.SignToken(member.Claims)
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Join: &member.Join})
	c.Loop.RunFor(100 * time.Millisecond)
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.AreStoreRepliesLost = false
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(3 * time.Second)
	for _, reply := range socket.Received {
		if reply.Error != nil {
			t.Fatalf("the only attempt got %v, expected joined", reply.Error)
		} else if reply.Joined != nil {
			return
		}
	}
	t.Fatal("the join has no reply, expected joined")
}
