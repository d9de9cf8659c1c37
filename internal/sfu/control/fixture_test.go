package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const room = "meeting"

type (
	cluster = controltest.Cluster
	process = controltest.Process
	client  = controltest.Client
)

// waitForMedia waits until every client receives media from a node other than those in failed.
func waitForMedia(t *testing.T, c *cluster, timeout time.Duration, clients []*client, failed ...*process) {
	t.Helper()
	c.WaitUntil(timeout, "every client has media", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool {
			return client.GetMediaNode() == nil || slices.Contains(failed, client.GetMediaNode())
		})
	})
}

func checkSessionCount(t *testing.T, clients []*client, expected int) {
	t.Helper()
	for _, client := range clients {
		if client.SessionCount != expected || client.HasLeft {
			t.Fatalf("%s had %d sessions (left: %t), expected %d", client.Claims.Identity, client.SessionCount, client.HasLeft, expected)
		}
	}
}

func checkTakeoverCount(t *testing.T, c *cluster, expected uint64) {
	t.Helper()
	if actual := c.CountTakeovers(); actual != expected {
		t.Fatalf("%d takeovers, expected %d", actual, expected)
	}
}

// checkRoomWorks commits one more change, and checks that every client sees it.
func checkRoomWorks(t *testing.T, c *cluster, clients []*client) {
	t.Helper()
	version := c.ReadRoster(room).Version
	clients[0].Publish(protocol.Publishing{Screen: true})
	c.WaitUntil(5*time.Second, "every client has the update", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool { return client.RosterVersion <= version })
	})
	c.CheckRosters(clients...)
}

var ownerFaults = []struct {
	name        string
	apply, undo func(*process)
}{
	{"kill", (*process).Kill, (*process).Restart},
	{"restart", (*process).Restart, func(*process) {}},
	{"pause", func(p *process) { p.SetPaused(true) }, func(p *process) { p.SetPaused(false) }},
	{"hung worker", func(p *process) { p.Workers.IsHung = true }, (*process).Restart},
	{"isolate from peers", func(p *process) { p.SetIsolation(true, true) }, func(p *process) { p.SetIsolation(false, false) }},
	{
		"isolate inbound",
		func(p *process) { p.SetIsolation(true, false); p.IsMediaBlocked = true },
		func(p *process) { p.SetIsolation(false, false); p.IsMediaBlocked = false },
	},
}
