package control_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// findBucketNeighbor returns the name of another room in the bucket of room.
func findBucketNeighbor() string {
	for index := 0; ; index++ {
		if name := fmt.Sprint("neighbor-", index); schema.GetFloorKey(name) == schema.GetFloorKey(room) {
			return name
		}
	}
}

func TestRoomDeletedAfterRestorationCountsAsDeleted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := c.StartRoom(room, 1)[0]
	loseStore(c, memstore.New())
	c.Loop.RunFor(3 * time.Second)
	former.IsOffline = true
	waitForDeletion(c)
	former.IsOffline = false
	c.Loop.RunFor(time.Second)
	checkLeaveReason(t, former, protocol.LeaveTimeout)
}

func TestResumeInRestoredRoomNeedsNoStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	var file bytes.Buffer
	if _, err := backup.Save(newExecutor(c.Database), &file); err != nil {
		t.Fatal(err)
	}
	image := memstore.New()
	if _, err := backup.RestoreWithClock(newExecutor(image), &file, c.GetWallTime); err != nil {
		t.Fatal(err)
	}
	restartWithBackup(c, image)
	c.Loop.RunFor(5 * time.Second)
	c.CheckRosters(member)
	c.IsStoreDown = true
	member.Disconnect()
	c.WaitUntil(2*time.Second, "the member has resumed", member.IsAttached)
}

func TestNewcomerToRolledBackRoomRepeatsNoMemberID(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprintf("empty %t", isEmpty), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			first := c.StartRoom(room, 1)[0]
			if isEmpty {
				first.Leave()
				c.WaitUntil(time.Second, "the member has left", func() bool { return first.HasLeft })
			}
			image := c.Database.Clone()
			lost := c.NewClient(room).Start()
			c.WaitUntil(time.Second, "the second member has joined", lost.IsAttached)
			first.IsOffline, lost.IsOffline = true, true
			c.Loop.RunFor(time.Second)
			for _, node := range c.Nodes {
				node.Kill()
			}
			loseStore(c, image)
			for _, node := range c.Nodes {
				node.Restart()
			}
			newcomer := c.NewClient(room).Start()
			c.WaitUntil(time.Minute, "the newcomer has joined", newcomer.IsAttached)
			if newcomer.MemberID <= lost.MemberID {
				t.Fatalf("the newcomer is member %d, expected an ID above %d", newcomer.MemberID, lost.MemberID)
			}
		})
	}
}

func TestLostRoomDoesNotCountAsDeletedAfterADeletionInItsBucket(t *testing.T) {
	t.Parallel()
	c, neighbor := controltest.New(t, controltest.Options{}), findBucketNeighbor()
	member := c.StartRoom(room, 1)[0]
	member.IsOffline, c.IsStoreDown = true, true
	for _, node := range c.Nodes {
		node.Restart()
	}
	loseStore(c, memstore.New())
	visitor := c.NewClient(neighbor).Start()
	c.WaitUntil(2*time.Second, "the other room opens", visitor.IsAttached)
	visitor.Leave()
	c.WaitUntil(roster.Retention+3*time.Minute, "the other room is deleted", func() bool { return c.ReadRoster(neighbor).Version == 0 })
	member.IsOffline = false
	c.Loop.RunFor(time.Second)
	checkLeaveReason(t, member, protocol.LeaveRosterLost)
}
