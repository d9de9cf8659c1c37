package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkResetCount(t *testing.T, expected int, clients ...*client) {
	t.Helper()
	for _, member := range clients {
		if len(member.Resets) != expected {
			t.Fatalf("%s got %d resets, expected %d", member.Claims.Identity, len(member.Resets), expected)
		}
	}
}

// joinWithoutStandbys returns a member whose join and message have reached no standby.
func joinWithoutStandbys(t *testing.T, c *cluster) *client {
	t.Helper()
	owner, _ := c.GetRoles(room)
	owner.SetBlockedPeers(c.ListStandbys(room)...)
	sender := c.NewClient(room).Start()
	c.WaitUntil(100*time.Millisecond, "the sender has joined", sender.IsAttached)
	checkDataTexts(t, sendNumberedData(c, sender, "lost ", 1, 50*time.Millisecond), sender)
	return sender
}

func TestRoomForksOnlyIfAHolderIsLostWithTheStore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		listLostNodes func(c *cluster) []*process
		expectedCount int
	}{
		"no node":   {func(*cluster) []*process { return nil }, 0},
		"the owner": {func(c *cluster) []*process { return c.ListOwners(room) }, 1},
		"a standby": {func(c *cluster) []*process { return c.ListStandbys(room)[1:] }, 1},
		"every other node": {func(c *cluster) []*process {
			holders := append(c.ListStandbys(room), c.ListOwners(room)...)
			return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return slices.Contains(holders, node) })
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 5})
			clients, expected := startRoomWithHistory(c)
			c.IsStoreDown = true
			for _, node := range test.listLostNodes(c) {
				node.Restart()
			}
			loseStore(c, memstore.New())
			c.Loop.RunFor(8 * time.Second)
			newcomer := startDataClient(c, c.Gateways[0])
			// Neither later owners nor further resumes repeat the notices.
			for range 2 {
				restartRoomOwner(c)
				clients[0].Disconnect()
				c.Loop.RunFor(4 * time.Second)
				clients[2].IsOffline = false
			}
			checkDataTexts(t, expected, clients...)
			checkResetCount(t, test.expectedCount, clients...)
			checkDataGapCount(t, test.expectedCount, clients...)
			checkResetCount(t, 0, newcomer)
			checkDataGapCount(t, 0, newcomer)
		})
	}
}

func TestClientThatMissesTheReuseOfItsVersionsGetsAReset(t *testing.T) {
	t.Parallel()
	for lossCount := 1; lossCount <= 2; lossCount++ {
		t.Run(fmt.Sprint(lossCount, " losses"), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			stayer, absent := clients[0], clients[1]
			lost := joinWithoutStandbys(t, c)
			absent.IsOffline, lost.IsOffline = true, true
			for range lossCount {
				loseStoreWithOwner(c)
				startDataClient(c, c.Gateways[0])
			}
			if stayer.Members[2].ID != lost.MemberID {
				t.Fatalf("the roster is %v, expected ID %d to be issued again", stayer.Members, lost.MemberID)
			}
			absent.IsOffline = false
			c.Loop.RunFor(3 * time.Second)
			checkResetCount(t, 1, absent)
			if actual := absent.Resets[0].CommonMemberID; actual != absent.MemberID || !slices.Equal(absent.Members, stayer.Members) {
				t.Fatalf("commonMemberId is %d and the roster %v, expected %d and %v", actual, absent.Members, absent.MemberID, stayer.Members)
			}
		})
	}
}

func TestLostJoinWhoseVersionAnUpdateHasTakenEndsAsRosterLost(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	receiver := c.StartRoom(room, 1)[0]
	receiver.IsOffline = true
	sender := joinWithoutStandbys(t, c)
	sender.IsOffline = true
	loseStoreWithOwner(c)
	receiver.IsOffline = false
	receiver.Publish(protocol.Publishing{Screen: true})
	c.WaitUntil(5*time.Second, "the update has the join's version", func() bool { return receiver.RosterVersion == uint64(sender.MemberID) })
	checkDataGapCount(t, 1, receiver)
	sender.IsOffline = false
	c.WaitUntil(5*time.Second, "the sender has left", func() bool { return sender.HasLeft })
	if actual := sender.Errors[len(sender.Errors)-1].LeaveReason; actual != protocol.LeaveRosterLost {
		t.Fatalf("the leave reason is %q, expected %q", actual, protocol.LeaveRosterLost)
	}
}

func TestServerMessageWhoseEntryIsLostIsNotRepeated(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	receiver := c.StartRoom(room, 2)[0]
	owner, _ := c.GetRoles(room)
	owner.SetBlockedPeers(c.ListStandbys(room)...)
	gateway := c.Gateways[0]
	var results []*protocol.Error
	gateway.Run(func() {
		gateway.Gateway.SendData(room, "", "", "award", func(err *protocol.Error) { results = append(results, err) })
	})
	waitForDataCount(c, 100*time.Millisecond, 1, receiver)
	loseStoreWithOwner(c)
	checkDataTexts(t, []string{"award"}, receiver)
	if len(results) != 1 || results[0] == nil || results[0].Code != protocol.ErrorUnavailable {
		t.Fatalf("the request's results are %v, expected %q", results, protocol.ErrorUnavailable)
	}
	sendServerData(t, c, receiver, "later")
}

func TestOutdatedStandbysCauseNoResetWithoutALossOfTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	crashOwnerAfter := func(action func()) {
		owner := c.ListOwners(room)[0]
		owner.SetBlockedPeers(c.Nodes...)
		action()
		for _, node := range c.Nodes {
			owner.ResetConnection(node)
		}
		owner.Kill()
		healPartition(c)
		c.Loop.RunFor(3 * time.Second)
	}
	member := c.NewClient(room)
	crashOwnerAfter(func() {
		c.WaitUntil(100*time.Millisecond, "the member has joined", member.Start().IsAttached)
		member.IsOffline = true
	})
	crashOwnerAfter(func() {
		member.Publish(protocol.Publishing{Screen: true})
		member.IsOffline = false
		c.WaitUntil(time.Second, "the update is acknowledged", func() bool { return member.GetPendingCount() == 0 })
	})
	c.WaitUntil(5*time.Second, "the member has resumed", member.IsConfirmed)
	checkResetCount(t, 0, member)
}

// Every holder survives, but other nodes have claimed the room while they were paused.
func TestUnknownIndexForksARoomWhoseHoldersHaveAllReported(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	clients := c.StartRoom(room, 2)
	stayer, follower := clients[0], clients[1]
	stayer.IsOffline = true
	holders := append(c.ListStandbys(room), c.ListOwners(room)...)
	for _, holder := range holders {
		holder.SetPaused(true)
	}
	follower.SendData("lost")
	waitForDataCount(c, 15*time.Second, 1, follower)
	follower.IsOffline, c.IsStoreDown = true, true
	for _, other := range slices.Concat(c.Nodes, c.Gateways) {
		if !slices.Contains(holders, other) {
			for _, holder := range holders {
				holder.ResetConnection(other)
			}
			other.Restart()
		}
	}
	loseStore(c, memstore.New())
	for _, holder := range holders {
		holder.SetPaused(false)
	}
	stayer.IsOffline = false
	c.Loop.RunFor(8 * time.Second)
	follower.IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkResetCount(t, 1, clients...)
	checkDataGapCount(t, 1, stayer)
}
