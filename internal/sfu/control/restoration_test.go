package control_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// loseStore ends an outage with the content of image.
func loseStore(c *cluster, image *memstore.Database) {
	c.IsStoreDown = true
	c.Loop.RunFor(time.Second)
	c.Database.Restore(image)
	c.IsStoreDown = false
}

func TestOwnersRestoreRoomsAfterLossOfEveryStoreDisk(t *testing.T) {
	t.Parallel()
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

func TestOwnerThatWakesAfterDeletionRestoresNothing(t *testing.T) {
	t.Parallel()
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

func readThroughGateway(c *cluster, gateway *process) (committed roster.Committed, err *protocol.Error) {
	isDone := false
	gateway.Run(func() {
		gateway.Gateway.ReadRoster(room, func(result roster.Committed, readErr *protocol.Error) { committed, err, isDone = result, readErr, true })
	})
	c.WaitUntil(2*time.Second, "the read returns", func() bool { return isDone })
	return committed, err
}

func TestJoinsAndReadsWaitForTheOnlyNodeWithACopy(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	owner.SetPaused(true)
	for _, other := range append(slices.Clone(c.Nodes), c.Gateways[1]) {
		if other != owner {
			other.Restart()
		}
	}
	loseStore(c, memstore.New())
	newcomer := c.NewClient(room).Start()
	c.Loop.RunFor(20 * time.Second)
	for _, gateway := range c.Gateways {
		if committed, err := readThroughGateway(c, gateway); err == nil || err.Code != protocol.ErrorUnavailable || newcomer.MemberID != 0 {
			t.Fatalf("%s read %+v with error %v, and the newcomer is member %d; expected both to wait", gateway.Address, committed, err, newcomer.MemberID)
		}
	}
	owner.SetPaused(false)
	c.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
	checkRoomWorks(t, c, append(clients, newcomer))
}

func TestGenerationOpensWithoutARetiredNode(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		fail func(*process)
	}{
		{"exited", (*process).Kill},
		{"silent", func(p *process) { p.SetPaused(true) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 3)
			expected := c.ReadRoster(room)
			owner, _ := c.GetRoles(room)
			c.IsStoreDown = true
			test.fail(owner)
			loseStore(c, memstore.New())
			c.RetireNodes(owner)
			c.Loop.RunFor(time.Second)
			expected.Generation = c.ReadGeneration().ID
			if actual, err := readThroughGateway(c, c.Gateways[0]); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("roster is %+v with error %v, expected %+v", actual, err, expected)
			}
			checkRoomWorks(t, c, clients)
			checkSessionCount(t, clients, 1)
		})
	}
}

func TestStandbyRestoresLogOfEndedRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 1)
	owner, _ := c.GetRoles(room)
	clients[0].Leave()
	c.Loop.RunFor(roster.Retention - 5*time.Second)
	expected := c.ReadRoster(room)
	owner.Kill()
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	if actual := c.ReadRoster(room); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("roster is %+v, expected %+v", actual, expected)
	}
}

func TestCallSurvivesStoreLossAfterLongOutage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.Loop.RunFor(2 * roster.Retention)
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	checkRoomWorks(t, c, clients)
}

func TestSurvivorRestoresRoomAfterRestartOfEveryOtherProcess(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	owner.SetPaused(true)
	for _, other := range slices.Concat(c.Nodes, c.Gateways) {
		if other != owner {
			other.Restart()
		}
	}
	loseStore(c, memstore.New())
	c.Loop.RunFor(10 * time.Second)
	owner.SetPaused(false)
	c.Loop.RunFor(5 * time.Second)
	checkRoomWorks(t, c, clients)
}

func TestRollbackToHigherRevisionIsNoticed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for range 50 {
		checkRoomWorks(t, c, clients)
	}
	image := c.Database.Clone()
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	checkRoomWorks(t, c, clients)
	expected := c.ReadRoster(room)
	if c.Database.GetRevision() >= image.GetRevision() {
		t.Fatalf("restored store has revision %d, expected less than the image's %d", c.Database.GetRevision(), image.GetRevision())
	}
	loseStore(c, image)
	if actual, err := readThroughGateway(c, c.Gateways[0]); err == nil {
		t.Fatalf("read version %d during the restoration, expected an error", actual.Version)
	}
	c.Loop.RunFor(time.Second)
	if actual := c.ReadRoster(room); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("roster has version %d, expected the content of %d", actual.Version, expected.Version)
	}
}
