package control_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRoomDeletedByCommit7f5a4eeContinuesItsVersions(t *testing.T) {
	expectedfailure.Mark(t, "a node of commit 7f5a4ee deletes a room without recording its last version")
	c := controltest.New(t, controltest.Options{})
	former := c.StartRoom(room, 1)[0]
	former.Leave()
	waitForDeletion(c)
	// A deletion by that commit writes no floor.
	c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: schema.GetFloorKey(room)}}})
	if successor := c.StartRoom(room, 1)[0]; successor.RosterVersion <= former.RosterVersion {
		t.Errorf("the roster version is %d, expected more than %d", successor.RosterVersion, former.RosterVersion)
	}
}
