package control_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestMemberTimeoutsWaitAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	processes := slices.Concat(c.Nodes, c.Gateways)
	for _, p := range processes {
		p.Kill()
	}
	clients[1].IsOffline = true
	c.Loop.RunFor(time.Minute)
	header := c.Database.Apply(roster.NewReadTransaction(room)).Entries[0][0].Value
	earlierHeader := bytes.Replace(header, []byte(`{"format":3,`), []byte(`{"format":2,`), 1)
	c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: earlierHeader}}})
	c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: schema.ClockKey}}})
	for _, p := range processes {
		p.Restart()
	}
	c.WaitUntil(20*time.Second, "the running client resumes", clients[0].IsAttached)
	checkMemberCount := func(expected int) {
		t.Helper()
		if members := c.ReadRoster(room).Members; len(members) != expected {
			t.Fatalf("the members are %+v, expected %d", members, expected)
		}
	}

	// A member that joins after the upgrade has the usual timeout.
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the newcomer joins", newcomer.IsAttached)
	newcomer.IsOffline = true
	newcomer.Disconnect()
	c.Loop.RunFor(time.Minute)
	checkMemberCount(2)

	// A takeover neither ends nor restarts the wait.
	c.Loop.RunFor(4 * time.Minute)
	c.ListOwners(room)[0].Kill()
	c.Loop.RunFor(roster.UpgradeGracePeriod - 5*time.Minute - 10*time.Second)
	checkMemberCount(2)
	c.Loop.RunFor(time.Minute)
	checkMemberCount(1)
}
