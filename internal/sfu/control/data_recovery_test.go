package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// recoverBeyondPartition separates the room's holders and Gateways[0] from the other processes and the store, until another node has claimed the room.
func recoverBeyondPartition(t *testing.T) (c *cluster, oldOwnerMember, newOwnerMember *client) {
	c = controltest.New(t, controltest.Options{NodeCount: 5})
	oldOwnerMember, newOwnerMember = startRoomAndRecoverBeyondPartition(c)
	return c, oldOwnerMember, newOwnerMember
}

// startRoomAndRecoverBeyondPartition is recoverBeyondPartition for an existing cluster with five running nodes.
func startRoomAndRecoverBeyondPartition(c *cluster) (oldOwnerMember, newOwnerMember *client) {
	oldOwnerMember, newOwnerMember = startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])
	sendNumberedData(c, newOwnerMember, "before the partition ", 1, 2*time.Second)
	side := slices.Concat(c.ListOwners(room), c.ListStandbys(room), c.Gateways[:1])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, false)
	c.WaitUntil(10*time.Second, "another node has claimed the room", func() bool { return len(c.ListOwners(room)) == 2 })
	return oldOwnerMember, newOwnerMember
}

func getOwnerWithStore(c *cluster) *process {
	return slices.DeleteFunc(c.ListOwners(room), func(p *process) bool { return p.IsStoreBlocked })[0]
}

func applyToNodes(c *cluster, isStoreBlocked bool, apply func(*process)) {
	for _, node := range c.Nodes {
		if node.IsStoreBlocked == isStoreBlocked {
			apply(node)
		}
	}
}

// Members send on both sides of a partition, a newcomer joins the store's side, and a further fault follows.
func TestPartitionOfAllHoldersLosesNoMessage(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*cluster){
		"no fault":        func(*cluster) {},
		"new owner exits": func(c *cluster) { getOwnerWithStore(c).Kill() },
		"new owner hangs": func(c *cluster) { getOwnerWithStore(c).SetPaused(true) },
		"new owner drains": func(c *cluster) {
			owner := getOwnerWithStore(c)
			owner.Run(func() { owner.Node.Drain(func() {}) })
		},
		"new holders restart": func(c *cluster) { applyToNodes(c, false, (*process).Restart) },
		"old holders restart": func(c *cluster) { applyToNodes(c, true, (*process).Restart) },
		"old holders exit":    func(c *cluster) { applyToNodes(c, true, (*process).Kill) },
		"both owners exit": func(c *cluster) {
			for _, owner := range c.ListOwners(room) {
				owner.Kill()
			}
		},
	} {
		for _, duration := range []time.Duration{0, 2 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprintf("%s, partition for %s more", name, duration), func(t *testing.T) {
				t.Parallel()
				c, separated, other := recoverBeyondPartition(t)
				earlier := append([]string{"before the partition 0"}, sendNumberedData(c, other, "earlier ", 30, 30*time.Millisecond)...)
				newcomer := startDataClient(c, c.Gateways[1])
				waiting := sendNumberedData(c, separated, "waiting ", 3, 100*time.Millisecond)
				later := sendNumberedData(c, other, "later ", 10, 30*time.Millisecond)
				checkDataTexts(t, earlier[:1], separated)
				checkDataTexts(t, later, newcomer)
				applyFault(c)
				c.Loop.RunFor(duration)
				healPartition(c)
				c.Loop.RunFor(10 * time.Second)
				checkDataTexts(t, slices.Concat(earlier, later, waiting), separated, other)
				checkDataTexts(t, slices.Concat(later, waiting), newcomer)
				checkDataGapCount(t, 0, separated, other, newcomer)
			})
		}
	}
}

// The sender's connection reaches the old owner, and its gateway moves it when the partition ends.
func TestMovedConnectionWithoutFirstPendingSkipsNoMessage(t *testing.T) {
	t.Parallel()
	c, receiver, sender := recoverBeyondPartition(t)
	c.Loop.RunFor(100 * time.Millisecond)
	sender.OnlyGateway, sender.UplinkDelay, receiver.Data = c.Gateways[0], 200*time.Millisecond, nil
	c.Loop.RunAfter(time.Second, func() { cutOff(c, c.Gateways[:1], false) })
	c.Loop.RunAfter(1300*time.Millisecond, func() { healPartition(c) })
	expected := sendNumberedData(c, sender, "", 200, 25*time.Millisecond)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, receiver)
}

// The second standby follows the old owner during a partition. It then gets only the first standby's snapshot, which lacks the newcomer, and takes over.
func TestSecondTakeoverAfterAnOutdatedSnapshotRepeatsNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 1})
	startDataClient(c, c.Gateways[0])
	receiver := startDataClient(c, c.Gateways[1])
	expected := sendNumberedData(c, receiver, "earlier ", 1, 2*time.Second)
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	side := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways[:1]), func(p *process) bool { return p == owner || p == second })
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, false)
	c.WaitUntil(2500*time.Millisecond, "the first standby has taken over", func() bool { return len(c.ListOwners(room)) == 2 })
	newcomer := startDataClient(c, c.Gateways[1])
	expected = append(expected, sendNumberedData(c, newcomer, "later ", 3, 10*time.Millisecond)...)
	c.ObserveEnvelope = func(source, destination *process, envelope *wire.Envelope) {
		if source == first && destination == second && envelope.Replication != nil {
			c.ObserveEnvelope = nil
			c.Loop.RunAfter(0, func() { cutOff(c, []*process{first}, true) })
			c.Loop.RunAfter(time.Second, func() { healPartition(c) })
		}
	}
	healPartition(c)
	first.IsStoreBlocked = true
	c.Loop.RunFor(10 * time.Second)
	// The owner has dropped the first standby, so it keeps the room until it fails.
	owner.Kill()
	c.Loop.RunFor(5 * time.Second)
	checkTakeoverCount(t, c, 2)
	checkDataTexts(t, expected, receiver)
	checkDataGapCount(t, 0, receiver, newcomer)
}
