package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// endRoomBesidePausedOwner runs operations on the first of three members, at the successor of a paused owner.
func endRoomBesidePausedOwner(t *testing.T, operations ...string) (c *cluster, member *client, owner *process) {
	t.Helper()
	c = controltest.New(t, controltest.Options{NodeCount: 4})
	member = c.StartRoom(room, 3)[0]
	owner, _ = c.GetRoles(room)
	owner.SetPaused(true)
	c.Loop.RunFor(5 * time.Second)
	for _, operation := range operations {
		checkOperationCode(t, c, operation, member, "")
	}
	c.Loop.RunFor(time.Minute)
	return c, member, owner
}

// resetAllConnections discards the messages that wait for node.
func resetAllConnections(c *cluster, node *process) {
	for _, peer := range slices.Concat(c.Nodes, c.Gateways) {
		if peer != node {
			node.ResetConnection(peer)
		}
	}
}

// checkRoomStaysEnded replaces the store by image, and lets every node report.
func checkRoomStaysEnded(t *testing.T, c *cluster, image *memstore.Database, member *client) {
	t.Helper()
	previousID := c.ReadGeneration().ID
	loseStore(c, image)
	for _, node := range c.Nodes {
		node.SetPaused(false)
	}
	c.WaitUntil(5*time.Second, "the next generation is open", func() bool {
		record := c.ReadGeneration()
		return record.Replaces(previousID) && !record.IsWaiting
	})
	if members := c.ReadRoster(room).Members; len(members) > 0 {
		t.Fatalf("the ended room has %d members, expected 0", len(members))
	}
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], member)
}

func TestRemovalPrevailsOverAnOwnerThatWasPausedBeyondTheRetention(t *testing.T) {
	t.Parallel()
	for _, wakesBeforeLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("wakesBeforeLoss ", wakesBeforeLoss), func(t *testing.T) {
			t.Parallel()
			c, member, owner := endRoomBesidePausedOwner(t, "remove", "end")
			c.Loop.RunFor(roster.Retention + 2*time.Minute)
			resetAllConnections(c, owner)
			if wakesBeforeLoss {
				owner.SetPaused(false)
				c.Loop.RunFor(time.Minute)
			}
			checkRoomStaysEnded(t, c, memstore.New(), member)
		})
	}
}

func TestEndPrevailsOverAnOwnerThatWasPausedBeyondTheRetention(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

// restartOtherNodes drains and restarts each node except excluded, one at a time.
func restartOtherNodes(c *cluster, excluded *process) {
	for _, node := range c.Nodes {
		if node != excluded {
			stopNodes(c, node)
			node.Restart()
			c.Loop.RunFor(5 * time.Second)
		}
	}
}

func TestRemovalPrevailsOverAnOwnerThatWasPausedDuringARollingRestart(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "remove", "end")
	restartOtherNodes(c, owner)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

func TestEndPrevailsOverTheCopyOfADismissedOwnerAfterARollingRestart(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	resetAllConnections(c, owner)
	owner.SetPaused(false)
	c.Loop.RunFor(time.Minute)
	restartOtherNodes(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

func TestEndPrevailsOverAPausedOwnerAfterALaterMeetingHasExpired(t *testing.T) {
	t.Parallel()
	c, member, owner := endRoomBesidePausedOwner(t, "end")
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	if version := c.ReadRoster(room).Version; version != 0 {
		t.Fatalf("the first meeting is stored at version %d, expected its deletion", version)
	}
	checkOperationCode(t, c, "end", c.StartRoom(room, 2)[0], "")
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	restartOtherNodes(c, owner)
	resetAllConnections(c, owner)
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

func TestCopiesOfAnEndedRoomExpireOnceItsDroppedOwnerIsDismissedOrRetired(t *testing.T) {
	t.Parallel()
	for _, isRetired := range []bool{false, true} {
		t.Run(fmt.Sprint("isRetired ", isRetired), func(t *testing.T) {
			t.Parallel()
			c, _, owner := endRoomBesidePausedOwner(t, "end")
			hasCopy := func(node *process) bool { return node.Node.GetCopyVersion(room) > 0 }
			c.Loop.RunFor(roster.Retention + time.Minute)
			if isRetired {
				owner.Restart()
				c.Loop.RunFor(time.Minute)
			} else {
				owner.SetPaused(false)
				c.Loop.RunFor(roster.Retention + 2*time.Minute)
			}
			if index := slices.IndexFunc(c.Nodes, hasCopy); index >= 0 {
				t.Fatalf("node %d has a copy, expected none", index)
			}
		})
	}
}

func TestCopyOfAnEarlierMeetingKeepsNoMemberOfARolledBackStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	checkOperationCode(t, c, "end", c.StartRoom(room, 2)[0], "")
	c.Loop.RunFor(5 * time.Second)
	for _, node := range c.Nodes {
		drainNode(c, node)
	}
	laterHolders := []*process{c.AddNode(), c.AddNode()}
	c.Loop.RunFor(5 * time.Second)
	member := c.StartRoom(room, 2)[0]
	image := c.Database.Clone()
	checkOperationCode(t, c, "remove", member, "")
	checkOperationCode(t, c, "end", member, "")
	for _, node := range laterHolders {
		node.Restart()
	}
	checkRoomStaysEnded(t, c, image, member)
}
