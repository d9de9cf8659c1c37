package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestIgnoredNominationReplacesTheSessionOfAnAttachedClient(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	client := clients[0]

	client.Disconnect()
	c.Loop.RunFor(20 * time.Millisecond)
	if client.IsAttached() {
		t.Fatal("expected a detached client")
	}
	owner.Workers.ReportIgnoredNomination(client)
	c.WaitUntil(time.Second, "the client is attached", client.IsAttached)
	waitForMedia(t, c, 0, clients)
	checkSessionCount(t, clients, 1)

	owner.Workers.ReportIgnoredNomination(client)
	c.Loop.RunFor(time.Second)
	waitForMedia(t, c, 0, clients)
	checkSessionCount(t, clients[:1], 2)
	checkSessionCount(t, clients[1:], 1)
}
