package control_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestDisksFromBeforeAWipeAreNoticedDespiteAHigherRevision(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	earlier := memstore.New()
	earlier.ID, c.Database.ID = 1, 2
	clients := c.StartRoom(room, 2)
	for earlier.GetRevision() < 10*c.Database.GetRevision() {
		earlier.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "other"}}})
	}
	expected := c.ReadRoster(room)
	loseStore(c, earlier)
	c.Loop.RunFor(time.Second)
	if actual := c.ReadRoster(room); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("roster is %+v, expected %+v", actual, expected)
	}
	checkRoomWorks(t, c, clients)
}

func TestRollbackToHigherRevisionDuringARestorationIsNoticed(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, 2)
	for range 50 {
		checkRoomWorks(t, c, clients)
	}
	image := c.Database.Clone()
	checkRoomWorks(t, c, clients)
	expected := c.ReadRoster(room)
	// A silent node without a copy keeps the restoration open.
	holders := append(c.ListStandbys(room), c.ListOwners(room)...)
	silent := c.Nodes[slices.IndexFunc(c.Nodes, func(node *process) bool { return !slices.Contains(holders, node) })]
	silent.SetPaused(true)
	loseStore(c, memstore.New())
	c.Loop.RunFor(2 * time.Second)
	loseStore(c, image)
	silent.Kill()
	c.Loop.RunFor(10 * time.Second)
	if actual, err := readThroughGateway(c, c.Gateways[0]); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("roster has version %d with error %v, expected %d", actual.Version, err, expected.Version)
	}
}
