package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestTakeoverAfterTheMediaHasReturnedNeedsNoMajority(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 2})
	clients := c.StartRoom(room, 2)
	moveToGateway(c, clients, c.Gateways[1])
	owner, _ := c.GetRoles(room)
	c.Gateways[0].Kill()
	c.Loop.RunFor(6 * time.Second)
	c.IsStoreDown = true
	for _, member := range clients {
		member.IsOffline = true
		member.Disconnect()
	}
	c.Loop.RunFor(1200 * time.Millisecond)
	owner.Kill()
	c.Loop.RunFor(500 * time.Millisecond)
	for _, member := range clients {
		member.IsOffline = false
	}
	waitForMedia(t, c, 3*time.Second, clients, owner)
	c.Loop.RunFor(10 * time.Second)
	checkResumeIsAccepted(t, c, clients[0], clients[0].GetSessionID())
}
