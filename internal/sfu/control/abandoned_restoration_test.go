package control_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func isIncompleteHeader(value []byte) bool { return bytes.Contains(value, []byte(`"incomplete":true`)) }

func writesIncompleteHeader(transaction store.Transaction) bool {
	return slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool { return isIncompleteHeader(operation.Value) })
}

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
		isIncomplete = isIncomplete || source == owner && writesIncompleteHeader(transaction)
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

func TestPausedStandbyWinsTheRestorationOfAnIncompleteRoom(t *testing.T) {
	expectedfailure.Mark(t, "the generation awaits a repeated report only for a timeout")
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, standbys := c.ListOwners(room)[0], c.ListStandbys(room)
	owner.SetBlockedPeers(standbys[0])
	c.WaitUntil(100*time.Millisecond, "a third member joins", c.NewClient(room).Start().IsConfirmed)
	interruptRestoration(c, owner, owner)
	standbys[1].SetPaused(true)
	c.Loop.RunFor(8 * time.Second)
	standbys[1].SetPaused(false)
	c.Loop.RunFor(5 * time.Second)
	if header := c.ReadHeader(room); header.MemberCount != 3 {
		t.Fatalf("the header is %+v, expected 3 members", header)
	}
}

func TestGenerationDoesNotOpenBetweenTheTransactionsOfARepeatedReport(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, standbys := c.ListOwners(room)[0], c.ListStandbys(room)
	current, outdated := standbys[1], standbys[0]
	owner.SetBlockedPeers(outdated)
	c.WaitUntil(100*time.Millisecond, "a third member joins", c.NewClient(room).Start().IsConfirmed)
	interruptRestoration(c, owner, owner)
	// The current copy's first transaction follows the gateways' scans, and its second follows their writes at openTime.
	current.SetPaused(true)
	var openTime eventloop.Time
	hasStartedReport := false
	c.GetStoreDelay = func(source *process, transaction store.Transaction) time.Duration {
		isOpening := slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool {
			return operation.Kind == store.Delete && operation.Key == schema.WaitingGenerationKey
		})
		if isOpening && openTime == 0 {
			openTime = c.Loop.Now().Add(500 * time.Millisecond)
			c.Loop.RunAfter(0, func() { current.SetPaused(false) })
		}
		switch remainingTime := max(openTime.Sub(c.Loop.Now()), 0); {
		case isOpening:
			return remainingTime
		case source == current && hasStartedReport:
			return remainingTime + 10*time.Millisecond
		}
		hasStartedReport = hasStartedReport || source == current && openTime != 0 && writesIncompleteHeader(transaction)
		return 0
	}
	c.WaitUntil(20*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
	if header := c.ReadHeader(room); !hasStartedReport || header.MemberCount != 3 || header.IsIncomplete {
		t.Fatalf("hasStartedReport is %t and the header is %+v, expected a complete one with 3 members", hasStartedReport, header)
	}
}

// interruptManyRestorations starts 100 rooms, loses the store, and crashes victims once over 48 rooms are incomplete.
// It returns the rooms of which standby had a copy.
func interruptManyRestorations(c *cluster, standby *process, victims []*process) (rooms []string) {
	for index := range 100 {
		rooms = append(rooms, fmt.Sprint("room", index))
		c.NewClient(rooms[index]).Start()
		c.Loop.RunFor(10 * time.Millisecond)
	}
	c.Loop.RunFor(2 * time.Second)
	rooms = slices.DeleteFunc(rooms, func(name string) bool { return !slices.Contains(c.ListStandbys(name), standby) })
	c.GetStoreDelay = func(source *process, _ store.Transaction) time.Duration {
		if source.Node != nil && source != standby {
			return 200 * time.Millisecond
		}
		return 0
	}
	loseStore(c, memstore.New())
	c.WaitUntil(10*time.Second, "over 48 rooms are incomplete", func() bool {
		headers := c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.HeaderPrefix)}})
		return len(slices.DeleteFunc(headers.Entries[0], func(entry store.Entry) bool { return !isIncompleteHeader(entry.Value) })) > 48
	})
	c.GetStoreDelay = nil
	for _, victim := range victims {
		victim.Kill()
		victim.IsStoreBlocked = true // This drops its transactions in flight.
	}
	c.Loop.RunFor(300 * time.Millisecond)
	for _, victim := range victims {
		victim.IsStoreBlocked = false
		victim.Restart()
	}
	return rooms
}

func TestStandbyRestoresMoreIncompleteRoomsThanItWritesAtOnce(t *testing.T) {
	t.Parallel()
	// survivor is the only node of its zone, and so has a copy of most rooms.
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 3})
	survivor, victims := c.Nodes[2], slices.Concat(c.Nodes[:2], c.Nodes[3:])
	rooms := interruptManyRestorations(c, survivor, victims)
	// A restarted node would otherwise get copies, and share the work.
	survivor.SetBlockedPeers(victims...)
	c.WaitUntil(15*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
	if ended := slices.DeleteFunc(rooms, func(name string) bool { return c.ReadHeader(name).MemberCount == 1 }); len(ended) > 0 {
		t.Fatalf("%d rooms have ended, expected none: %v", len(ended), ended)
	}
}

func TestIncompleteRoomsWithoutACopyShareOneTimeout(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 3})
	interruptManyRestorations(c, c.Nodes[2], c.Nodes)
	c.WaitUntil(7*time.Second, "the generation opens", func() bool { return !c.ReadGeneration().IsWaiting })
}
