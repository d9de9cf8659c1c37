package control_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/controltest"
)

// loseStore ends an outage with the content of image.
func loseStore(c *cluster, image *memstore.Database) {
	c.IsStoreDown = true
	c.Loop.RunFor(time.Second)
	c.Database.Restore(image)
	c.IsStoreDown = false
}

func TestOwnersRestoreRoomsAfterLossOfEveryStoreDisk(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		t.Run(fmt.Sprintf("rollback %t", isRollback), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients, ended := c.StartRoom(room, 3), c.StartRoom("ended", 1)
			image := memstore.New()
			if isRollback {
				image = c.Database.Clone()
			}
			// The room needs several transactions.
			for range 150 {
				clients = append(clients, c.NewClient(room).Start())
			}
			ended[0].Leave()
			c.Loop.RunFor(10 * time.Second)
			expected := []roster.Committed{c.ReadRoster(room), c.ReadRoster("ended")}

			loseStore(c, image)
			c.Loop.RunFor(time.Second)
			if actual := []roster.Committed{c.ReadRoster(room), c.ReadRoster("ended")}; !reflect.DeepEqual(actual, expected) {
				t.Fatalf("restored rosters have versions %d and %d, expected the content of %d and %d",
					actual[0].Version, actual[1].Version, expected[0].Version, expected[1].Version)
			}
			checkRoomWorks(t, c, clients)
			checkSessionCount(t, clients, 1)
		})
	}
}

func TestStandbyRestoresRoomThatOwnerAndStoreHaveLost(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	owner.Kill()
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients, 1)
}

func TestOwnerThatWakesAfterDeletionRestoresNothing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 1)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(5 * time.Second)
	clients[0].Leave()
	c.WaitUntil(roster.Retention+3*time.Minute, "the room is deleted", func() bool { return c.ReadRoster(room).Version == 0 })
	// The notices of the takeover are lost.
	others := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return p == owner })
	owner.SetBlockedPeers(others...)
	for _, peer := range others {
		owner.ResetConnection(peer)
	}
	owner.SetPaused(false)
	c.Loop.RunFor(10 * time.Second)
	if version := c.ReadRoster(room).Version; version != 0 || len(c.ListOwners(room)) > 0 {
		t.Fatalf("room has version %d and %d owners, expected it to stay deleted", version, len(c.ListOwners(room)))
	}
}
