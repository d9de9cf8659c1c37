package control_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func waitForDeletion(c *cluster) {
	c.WaitUntil(roster.Retention+3*time.Minute, "the room is deleted", func() bool { return c.ReadRoster(room).Version == 0 })
}

func TestRecreatedRoomContinuesItsNumbers(t *testing.T) {
	t.Parallel()
	for name, loseFloor := range map[string]func(*cluster){
		"intact store": func(*cluster) {},
		"wiped store":  func(c *cluster) { loseStore(c, memstore.New()); c.Loop.RunFor(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			former := c.StartRoom(room, 1)[0]
			standby, _ := c.ListStandbys(room)[1].FindStandbyRoom(room)
			former.Leave()
			waitForDeletion(c)
			loseFloor(c)
			successor := c.StartRoom(room, 1)[0]
			owner, _ := c.GetRoles(room)
			if status, _ := owner.FindRoom(room); uint64(successor.MemberID) <= former.RosterVersion || status.Epoch <= standby.Epoch {
				t.Fatalf("member ID is %d and epoch %d, expected more than %d and %d", successor.MemberID, status.Epoch, former.RosterVersion, standby.Epoch)
			}
		})
	}
}

func TestResumeDoesNotCreateDeletedRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := c.StartRoom(room, 1)[0]
	former.IsOffline = true
	waitForDeletion(c)
	writeCount := c.WriteCount
	former.IsOffline = false
	c.Loop.RunFor(time.Second)
	checkLeaveReason(t, former, protocol.LeaveTimeout)
	if c.WriteCount != writeCount {
		t.Fatalf("the resume caused %d writes, expected none", c.WriteCount-writeCount)
	}
}

func TestOwnerOfDeletedRoomDisturbsNoLaterCall(t *testing.T) {
	t.Parallel()
	// With a step, the deleted room's creation time is later than the present on every other host.
	for _, clockStep := range []time.Duration{0, time.Hour} {
		t.Run(clockStep.String(), func(t *testing.T) { checkCallAfterOwnerOfDeletedRoomWakes(t, clockStep) })
	}
}

func checkCallAfterOwnerOfDeletedRoomWakes(t *testing.T, clockStep time.Duration) {
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	// An earlier use raises the epoch.
	c.StartRoom(room, 1)[0].Leave()
	c.Loop.RunFor(10 * time.Second)
	former := c.StartRoom(room, 1)[0]
	frozen, _ := c.GetRoles(room)
	frozen.StepClock(clockStep)
	frozen.SetPaused(true)
	others := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return p == frozen })
	frozen.RefusedPeers = others
	c.Loop.RunFor(5 * time.Second)
	former.Leave()
	waitForDeletion(c)
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	frozen.RefusedPeers = nil
	// A node that has lost its gateways tells them of its rooms.
	for _, gateway := range c.Gateways {
		frozen.Run(func() { frozen.Node.HandleEnvelope(gateway.Address, &wire.Envelope{IsDirectoryRequest: true}) })
	}
	frozen.IsStoreBlocked = true
	frozen.SetPaused(false)
	c.Loop.RunFor(100 * time.Millisecond)
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "a newcomer has joined", func() bool { return newcomer.MemberID != 0 })
	frozen.IsStoreBlocked = false
	c.Loop.RunFor(10 * time.Second)
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, clients)
	if actual, _ := c.GetRoles(room); actual != owner {
		t.Fatalf("owner is %s, expected %s", actual.Address, owner.Address)
	}
}

func TestRoomRecreatedUnderSlowClockFollowsItsPredecessor(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)[0].Leave()
	c.Loop.RunFor(10 * time.Second)
	// The room is deleted while the nodes still have their copies.
	target := directStore{cluster: c}
	roster.ReadHeader(target, room, func(header roster.Header, _ error) { roster.DeleteRoom(target, header, func(error) {}) })
	for _, node := range c.Nodes {
		node.StepClock(-15 * time.Minute)
	}
	c.Loop.RunFor(time.Second)
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(3 * time.Second)
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, clients)
}

func newExecutor(database *memstore.Database) backup.Executor {
	return func(transaction store.Transaction) (store.Result, error) { return database.Apply(transaction), nil }
}

// restartWithStore stops every process, and starts them on image.
func restartWithStore(c *cluster, image *memstore.Database) {
	processes := slices.Concat(c.Nodes, c.Gateways)
	for _, p := range processes {
		p.Kill()
	}
	c.Database.Restore(image)
	for _, p := range processes {
		p.Restart()
	}
}

// restartWithBackup is restartWithStore for a restored image, whose members the operator lets resume.
func restartWithBackup(c *cluster, image *memstore.Database) {
	restartWithStore(c, image)
	c.AcceptEarlierTokens()
}

func TestRestoredBackupIssuesNoNumberAgain(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	var file bytes.Buffer
	if _, err := backup.Save(newExecutor(c.Database), &file); err != nil {
		t.Fatal(err)
	}
	lost, lostInOtherRoom := c.NewClient(room).Start(), c.StartRoom("later", 1)[0]
	c.Loop.RunFor(time.Second)
	image := memstore.New()
	if _, err := backup.RestoreWithClock(newExecutor(image), &file, c.GetWallTime); err != nil {
		t.Fatal(err)
	}
	restartWithBackup(c, image)
	c.Loop.RunFor(3 * time.Second)
	checkLeaveReason(t, lost, protocol.LeaveRosterLost)
	checkLeaveReason(t, lostInOtherRoom, protocol.LeaveRosterLost)
	c.CheckRosters(member)
	for _, former := range []*client{lost, lostInOtherRoom} {
		newcomer := c.NewClient(former.Claims.Room).Start()
		c.WaitUntil(time.Second, "the newcomer has a new member ID", func() bool { return newcomer.MemberID > former.MemberID })
	}
	checkRoomWorks(t, c, []*client{member})
}

// No process and no key tells of this loss, and the room has passed the client's version when it resumes.
func TestClientOfOtherHistoryGetsSnapshot(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	image := c.Database.Clone()
	lost := c.NewClient(room).Start()
	c.Loop.RunFor(time.Second)
	member.IsOffline, lost.IsOffline = true, true
	restartWithStore(c, image)
	newcomers := []*client{c.NewClient(room).Start(), c.NewClient(room).Start()}
	c.Loop.RunFor(5 * time.Second)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(time.Second)
	member.IsOffline, lost.IsOffline = false, false
	c.Loop.RunFor(3 * time.Second)
	checkLeaveReason(t, lost, protocol.LeaveRosterLost)
	checkRoomWorks(t, c, append(newcomers, member))
}
