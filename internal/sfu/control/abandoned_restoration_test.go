package control_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// interruptRestoration loses the store, and kills victims once owner has begun to replace its standbys' reports.
func interruptRestoration(c *cluster, owner *process, victims ...*process) {
	c.GetStoreDelay = func(source *process, _ store.Transaction) time.Duration {
		if source == owner {
			return 100 * time.Millisecond
		}
		return 0
	}
	isIncomplete := false
	c.ObserveTransaction = func(source *process, transaction store.Transaction) {
		isIncomplete = isIncomplete || source == owner && slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool {
			return bytes.Contains(operation.Value, []byte(`"incomplete":true`))
		})
		if isIncomplete {
			c.ObserveTransaction = nil
			for _, victim := range victims {
				victim.Kill()
			}
		}
	}
	loseStore(c, memstore.New())
	c.WaitUntil(10*time.Second, "the owner writes an incomplete header", func() bool { return isIncomplete })
	c.GetStoreDelay = nil
	for _, victim := range victims {
		victim.Restart()
	}
}

func TestStandbysRestoreARoomThatItsOwnerLeftIncomplete(t *testing.T) {
	t.Parallel()
	for _, isSignallingOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("isSignallingOnly ", isSignallingOnly), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			clients := []*client{c.NewClient(room), c.NewClient(room)}
			for _, member := range clients {
				member.Join.IsSignallingOnly = isSignallingOnly
				member.Start()
			}
			c.Loop.RunFor(3 * time.Second)
			owner, _ := c.GetRoles(room)
			interruptRestoration(c, owner, owner)
			c.Loop.RunFor(10 * time.Second)
			if header := c.ReadHeader(room); header.MemberCount != len(clients) || c.ReadGeneration().IsWaiting {
				t.Fatalf("the header is %+v, expected %d members in an open generation", header, len(clients))
			}
			c.CheckRosters(clients...)
		})
	}
}

func TestIncompleteRoomWithoutACopyEnds(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	interruptRestoration(c, owner, c.Nodes...)
	c.WaitUntil(7*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
	if header := c.ReadHeader(room); header.MemberCount != 0 {
		t.Fatalf("the header is %+v, expected no member", header)
	}
}

func TestOutdatedStandbyDoesNotWinTheRestorationOfAnIncompleteRoom(t *testing.T) {
	t.Parallel()
	for rank := range 2 {
		t.Run(fmt.Sprint("rank ", rank), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			// The nodes' timers get different phases.
			for _, node := range c.Nodes {
				node.Restart()
				c.Loop.RunFor(330 * time.Millisecond)
			}
			c.Loop.RunFor(10 * time.Second)
			c.StartRoom(room, 2)
			owner, outdated := c.ListOwners(room)[0], c.ListStandbys(room)[rank]
			owner.SetBlockedPeers(outdated)
			c.WaitUntil(100*time.Millisecond, "a third member joins", c.NewClient(room).Start().IsConfirmed)
			interruptRestoration(c, owner, owner)
			// The current copy is further from the store than the gateways are.
			c.GetStoreDelay = func(source *process, _ store.Transaction) time.Duration {
				if source.Node != nil && source != outdated {
					return 100 * time.Millisecond
				}
				return 0
			}
			c.WaitUntil(10*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
			if header := c.ReadHeader(room); header.MemberCount != 3 || header.IsIncomplete {
				t.Fatalf("the header is %+v, expected a complete one with 3 members", header)
			}
		})
	}
}
