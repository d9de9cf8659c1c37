package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// directStore applies transactions to a cluster's database without a process.
type directStore struct {
	store.Store
	cluster *cluster
}

func (s directStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.cluster.Loop.RunAfter(0, func() { done(s.cluster.Database.Apply(transaction), nil) })
}

// appendUpdates lengthens the log of a room that no node holds.
func appendUpdates(t *testing.T, c *cluster, changeCount int) {
	t.Helper()
	target := directStore{cluster: c}
	roster.ReadHeader(target, room, func(header roster.Header, _ error) {
		roster.Claim(c.Loop, target, header, header.Owner, func(writer *roster.Writer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			writer.HandleCommit = func([]roster.Change) {}
			for range changeCount {
				writer.StageUpdate(*writer.Staged.ListRecords()[0])
			}
		})
	})
	c.Loop.RunFor(time.Millisecond)
}

func TestRoomWithLongLogIsClaimedOnceAndPacesUpdates(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 30)
	for _, node := range c.Nodes {
		node.Kill()
	}
	appendUpdates(t, c, 40_000)
	// The load takes longer than a gateway waits for one node.
	c.StoreReplyJitter = 200 * time.Millisecond
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.WaitUntil(10*time.Second, "every client has the roster", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return member.RosterVersion < 40_000 })
	})
	c.StoreReplyJitter = 0
	if count := len(clients[0].Changes); count > 30 {
		t.Fatalf("%d changes were replayed, expected a snapshot", count)
	}
	version := clients[0].RosterVersion
	for index := range 16 {
		for _, member := range clients {
			member.Publish(protocol.Publishing{Camera: index%2 == 1})
		}
		c.Loop.RunFor(250 * time.Millisecond)
	}
	if count := clients[0].RosterVersion - version; count > 200 {
		t.Fatalf("the log grew by %d changes in 4 s, expected at most 50 a second", count)
	}
	c.Loop.RunFor(time.Second)
	for index, member := range clients {
		if publishing := member.Members[index].Publishing; member.GetPendingCount() > 0 || publishing != (protocol.Publishing{Camera: true}) {
			t.Fatalf("member %d publishes %+v with %d unacknowledged updates, expected its last update", member.MemberID, publishing, member.GetPendingCount())
		}
	}
}

func TestRoomWithLongLogTakesABurstOfHands(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 10)
	for _, node := range c.Nodes {
		node.Kill()
	}
	appendUpdates(t, c, 40_000)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.WaitUntil(10*time.Second, "every client has the roster", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return member.RosterVersion < 40_000 })
	})
	for _, member := range clients {
		member.SendCommand(protocol.Command{Action: protocol.ActionRaiseHand})
	}
	for _, member := range clients {
		if result := waitForResult(c, member, 1); result.Error != nil {
			t.Errorf("the hand of %s has the error %v, expected none", member.Claims.Identity, result.Error)
		}
	}
}

func TestUndeliveredEventsDoNotPaceUpdates(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.GetWebhookFailure = func(outbox.Event) (bool, error) { return true, errors.New("the receiver is down") }
	clients := c.StartRoom(room, 10)
	for _, node := range c.Nodes {
		node.Kill()
	}
	appendUpdates(t, c, 40_000)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(roster.Retention + time.Minute)
	version := clients[0].RosterVersion
	for _, member := range clients {
		member.Publish(protocol.Publishing{Camera: true})
	}
	if c.Loop.RunFor(100 * time.Millisecond); clients[0].RosterVersion-version != 10 {
		t.Errorf("%d updates in 100 ms, expected 10", clients[0].RosterVersion-version)
	}
	if count := len(c.ReadRoster(room).Changes); count < 40_000 {
		t.Errorf("the log has %d changes, expected the undelivered 40,000", count)
	}
}
