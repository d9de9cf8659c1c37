package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestMeetingWithoutAFaultWritesNoTombstone(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	for _, member := range c.StartRoom(room, 3) {
		member.Leave()
	}
	c.Loop.RunFor(time.Minute)
	if header := c.ReadHeader(room); header.Owner.Address != "" || len(header.DroppedHolders) > 0 {
		t.Fatalf("the header is %+v, expected a released one without dropped holders", header)
	}
	checkKeyCount(t, c, schema.TombstonePrefix, 0)
}

func TestTakeoverWritesATombstoneOnlyAfterTheRosterChanges(t *testing.T) {
	t.Parallel()
	c, member, _ := endRoomBesidePausedOwner(t)
	checkKeyCount(t, c, schema.TombstonePrefix, 0)
	member.Leave()
	c.Loop.RunFor(time.Second)
	c.NewClient(room).Start()
	c.Loop.RunFor(time.Second)
	checkKeyCount(t, c, schema.TombstonePrefix, 1)
}

func TestTombstoneIsDeletedOnlyOnceItsNodeHasNoOutdatedCopy(t *testing.T) {
	t.Parallel()
	for name, endPause := range map[string]func(*cluster, *process){
		"continued": func(_ *cluster, node *process) { node.SetPaused(false) },
		"restarted": func(_ *cluster, node *process) { node.SetPaused(false); node.Restart() },
		"retired":   func(c *cluster, node *process) { node.Kill(); c.RetireNodes(node) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _, owner := endRoomBesidePausedOwner(t, "end")
			c.Loop.RunFor(roster.Retention + 3*time.Minute)
			checkKeyCount(t, c, schema.TombstonePrefix, 1)
			endPause(c, owner)
			c.Loop.RunFor(2*roster.Retention + 4*time.Minute)
			checkKeyCount(t, c, schema.TombstonePrefix, 0)
		})
	}
}

func TestNodesOfOneCellKeepItsTombstonesWithoutAGateway(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 150})
	member := c.StartRoom(room, 3)[0]
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(3 * time.Second)
	checkOperationCode(t, c, "remove", member, "")
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = true
	for _, p := range append(append(c.ListOwners(room), c.ListStandbys(room)...), c.Gateways...) {
		if p != owner {
			p.Restart()
		}
	}
	resetAllConnections(c, owner)
	loseStore(c, memstore.New())
	owner.SetPaused(false)
	c.Loop.RunFor(3 * time.Second)
	c.OpenGeneration()
	checkMemberCount(t, c, 0)
}

// The gateway reads the tombstones in several pages.
func TestEveryOneOfManyTombstonesSurvivesALoss(t *testing.T) {
	t.Parallel()
	const tombstoneCount = 5000
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	for index := range tombstoneCount {
		tombstone := roster.Tombstone{Address: fmt.Sprint("a/", index%50), Room: fmt.Sprint("b/", index), Version: 2}
		c.Database.Apply(store.Transaction{Then: []store.Operation{roster.NewTombstonePut(tombstone.GetKey())}})
	}
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = true
	crashOtherNodes(c, owner)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
	if actual := countKeys(c, schema.TombstonePrefix); actual <= tombstoneCount {
		t.Fatalf("the store has %d tombstones, expected over %d", actual, tombstoneCount)
	}
}
