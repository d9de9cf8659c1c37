package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// maxSessionID is the highest that a client can name.
const maxSessionID = 1 << 52

func TestRejoinKeepsTheSessionUntilTheAnswerOrALeave(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	for _, client := range clients {
		client.AnswerDelay = 2 * time.Second
		client.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: maxSessionID}})
	}
	c.Loop.RunFor(time.Second)
	waitForMedia(t, c, 0, clients)
	clients[1].Leave()
	c.Loop.RunFor(100 * time.Millisecond)
	if owner.Workers.HasSession(clients[1]) {
		t.Fatal("the owner still holds the session of the member that left")
	}
	c.Loop.RunFor(2 * time.Second)
	waitForMedia(t, c, 0, clients[:1])
	checkSessionCount(t, clients[:1], 2)
}

// The first successor dies before it has replicated its ICE restart, which may have reached the clients.
func TestGenerationsPassThoseOfEveryEarlierOwner(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5})
	clients := c.StartRoom(room, 2)
	initialGeneration := clients[0].GetGeneration()
	for range 2 {
		owner, _ := c.GetRoles(room)
		owner.Kill()
		c.Loop.RunFor(200 * time.Millisecond)
	}
	c.WaitUntilProtected(5*time.Second, room, 2)
	c.Loop.RunFor(time.Second)
	checkSessionCount(t, clients, 1)
	if jump := clients[0].GetGeneration() - initialGeneration; jump < 200 {
		t.Fatalf("generation rose by %d, expected 100 for each of two takeovers", jump)
	}
}

func TestLeaveWaitsForTheClaimAfterAnAbortedMove(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	c.IsStoreDown = true
	owner.Kill()
	c.Loop.RunFor(300 * time.Millisecond)
	clients[1].Leave()
	first.Run(func() { first.Node.Drain(func() {}) })
	second.SetPaused(true)
	c.Loop.RunFor(6 * time.Second)
	c.IsStoreDown = false
	c.WaitUntil(5*time.Second, "the leave is acknowledged", func() bool { return clients[1].HasLeft })
}
