package control_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// Every store disk is replaced by one from before a wipe that no running process has seen.
func TestDisksFromBeforeAWipeAreNoticedDespiteAHigherRevision(t *testing.T) {
	t.Parallel()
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
