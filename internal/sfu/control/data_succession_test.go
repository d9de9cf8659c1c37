package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func healPartition(c *cluster) {
	for _, p := range slices.Concat(c.Nodes, c.Gateways) {
		p.RefusedPeers, p.IsStoreBlocked = nil, false
		p.SetBlockedPeers()
	}
}

// The owner takes its standby for exited. The standby claims the room, with another node as its witness.
func TestResetsThatLookLikeTheExitOfAStandbyLoseNoMessage(t *testing.T) {
	t.Parallel()
	for _, isOwnerStoreBlocked := range []bool{false, true} {
		t.Run(fmt.Sprint("owner without store ", isOwnerStoreBlocked), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 4})
			clients := startMixedRoom(c, 1)
			sender, absent := clients[1], clients[2]
			owner, first := c.GetRoles(room)
			second := c.ListStandbys(room)[1]
			farSide := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == owner || node == second })
			owner.IsStoreBlocked, first.IsStoreBlocked, absent.IsOffline = isOwnerStoreBlocked, !isOwnerStoreBlocked, true
			cutOff(c, farSide, true)
			c.Loop.RunFor(400 * time.Millisecond)
			expected := sendNumberedData(c, sender, "", 2, 150*time.Millisecond)
			if isOwnerStoreBlocked {
				expected = nil
			}
			checkDataTexts(t, expected, sender)
			checkTakeoverCount(t, c, 1)
			// The only other member that has seen the messages does not show their index to the next owner.
			sender.IsOffline, clients[0].IsOffline = true, true
			c.Loop.RunFor(6 * time.Second)
			healPartition(c)
			c.Loop.RunFor(2 * time.Second)
			absent.IsOffline = false
			c.Loop.RunFor(3 * time.Second)
			checkDataTexts(t, expected, absent)
			checkDataGapCount(t, 0, absent)
		})
	}
}

func TestMessagesWaitThroughATakeoverWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *cluster, owner *process){
		"drain": func(_ *cluster, owner *process) { owner.Run(func() { owner.Node.Drain(func() {}) }) },
		"short pause": func(c *cluster, owner *process) {
			owner.SetPaused(true)
			c.Loop.RunFor(time.Second)
			owner.SetPaused(false)
		},
	}
	for _, fault := range ownerFaults {
		faults[fault.name] = func(_ *cluster, owner *process) { fault.apply(owner) }
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			owner, _ := c.GetRoles(room)
			c.IsStoreDown = true
			applyFault(c, owner)
			waitForMedia(t, c, time.Second, clients, owner)
			expected := sendNumberedData(c, clients[0], "", 20, 500*time.Millisecond)
			checkDataTexts(t, nil, clients...)
			c.IsStoreDown = false
			c.Loop.RunFor(time.Second)
			checkDataTexts(t, expected, clients...)
			checkDataGapCount(t, 0, clients...)
		})
	}
}

func TestInheritedHistorySpansPagesAndSkipsLaterMembers(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	sender, receiver := startDataClient(c, c.Gateways[1]), startDataClient(c, c.Gateways[0])
	c.Loop.RunFor(2 * time.Second)
	owner, first := c.GetRoles(room)
	// The owner's side is the minority, and has the store.
	cutOff(c, []*process{owner, c.Gateways[1]}, false)
	for _, p := range append(slices.Clone(c.Nodes), c.Gateways[0]) {
		p.IsStoreBlocked = p != owner
	}
	c.Loop.RunFor(4 * time.Second)
	receiver.SendData("waiting")
	expected := sendNumberedData(c, sender, largestText[:30_000], 12, 500*time.Millisecond)
	newcomer := startDataClient(c, c.Gateways[1])
	expected = append(expected, sendNumberedData(c, sender, "later ", 1, time.Second)...)
	checkDataTexts(t, expected, sender)
	checkDataTexts(t, nil, receiver)
	newcomer.IsOffline = true
	healPartition(c)
	c.Loop.RunFor(3 * time.Second)
	if actual, _ := c.GetRoles(room); actual != owner {
		t.Fatalf("the owner is %s, expected %s, which has dropped %s", actual.Address, owner.Address, first.Address)
	}
	owner.Kill()
	newcomer.IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, append(expected, "waiting"), sender, receiver)
	checkDataTexts(t, []string{"later 0", "waiting"}, newcomer)
	checkDataGapCount(t, 0, sender, receiver, newcomer)
}

// The owner and its second standby echo with the store. The store then passes to the first standby's side, and they stay unreachable.
func TestEchoedMessagesSurviveAPreviousOwnerThatStaysUnreachable(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := startMixedRoom(c, 1)
	sender, absent := clients[1], clients[2]
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	farSide := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == owner || node == second })
	first.IsStoreBlocked, absent.IsOffline = true, true
	cutOff(c, farSide, true)
	c.Loop.RunFor(400 * time.Millisecond)
	expected := sendNumberedData(c, sender, "", 2, 150*time.Millisecond)
	checkDataTexts(t, expected, sender)
	owner.SetPaused(true)
	second.SetPaused(true)
	healPartition(c)
	absent.IsOffline = false
	c.Loop.RunFor(40 * time.Second)
	owner.SetPaused(false)
	second.SetPaused(false)
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, absent)
	checkDataGapCount(t, 0, absent)
}

// The owner never learns that the join has committed, so its history does not list the newcomer.
func TestInheritedHistorySkipsMemberThatThePreviousOwnerNeverSaw(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	host := c.StartRoom(room, 1)[0]
	sendNumberedData(c, host, "earlier ", 3, 100*time.Millisecond)
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	c.AreStoreRepliesLost = true
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the join commits", func() bool { return len(c.ReadRoster(room).Members) == 2 })
	c.Loop.RunFor(10 * time.Millisecond)
	c.AreStoreRepliesLost = false
	owner.SetPaused(true)
	for _, standby := range standbys {
		standby.Kill()
	}
	c.WaitUntil(5*time.Second, "another node has admitted the newcomer", newcomer.IsAttached)
	owner.SetPaused(false)
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, sendNumberedData(c, host, "later ", 1, time.Second), newcomer)
	checkDataGapCount(t, 0, host, newcomer)
}
