package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/controltest"
)

// recoverBeyondPartition separates the room's holders and Gateways[0] from the other processes and the store, until another node has claimed the room.
func recoverBeyondPartition(t *testing.T) (c *cluster, oldOwnerMember, newOwnerMember *client) {
	c = controltest.New(t, controltest.Options{NodeCount: 5})
	oldOwnerMember, newOwnerMember = startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])
	sendNumberedData(c, newOwnerMember, "before the partition ", 1, 2*time.Second)
	side := slices.Concat(c.ListOwners(room), c.ListStandbys(room), c.Gateways[:1])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, false)
	c.WaitUntil(10*time.Second, "another node has claimed the room", func() bool { return len(c.ListOwners(room)) == 2 })
	return c, oldOwnerMember, newOwnerMember
}

func TestMemberWhoJoinsAtTheNewOwnerGetsEveryLaterMessage(t *testing.T) {
	c, sender, _ := recoverBeyondPartition(t)
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway = c.Gateways[1]
	sendNumberedData(c, sender, "earlier ", 1, 100*time.Millisecond)
	c.Loop.RunAfter(2*time.Second, func() { healPartition(c) })
	c.WaitUntil(4*time.Second, "the newcomer has joined", newcomer.Start().IsAttached)
	expected := sendNumberedData(c, sender, "later ", 10, 500*time.Millisecond)
	checkDataTexts(t, expected, newcomer)
	checkDataGapCount(t, 0, sender, newcomer)
}

func TestMemberWhoJoinsDuringALongInheritanceGetsAGapIfItMayLackMessages(t *testing.T) {
	for _, test := range []struct {
		messageCount, gapCount int
		partitionDuration      time.Duration
	}{{0, 0, time.Second}, {3, 1, time.Second}, {3, 1, 26 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c, sender, other := recoverBeyondPartition(t)
			newcomer := c.NewClient(room)
			newcomer.OnlyGateway = c.Gateways[1]
			sendNumberedData(c, sender, "earlier ", 1, 100*time.Millisecond)
			c.WaitUntil(6*time.Second, "the newcomer has joined", newcomer.Start().IsAttached)
			sendNumberedData(c, sender, "during ", test.messageCount, 100*time.Millisecond)
			if count := sender.GetPendingCount(); count != 0 {
				t.Fatalf("%d messages have no echo from the old owner, expected 0", count)
			}
			c.Loop.RunFor(test.partitionDuration)
			healPartition(c)
			c.Loop.RunFor(4 * time.Second)
			checkDataTexts(t, sendNumberedData(c, other, "later ", 1, time.Second), newcomer)
			checkDataGapCount(t, test.gapCount, newcomer)
		})
	}
}

// The new owner closes the sender's connection. The next one reaches the old owner, and its gateway moves it when the partition ends.
func TestMovedConnectionWithoutFirstPendingSkipsNoMessage(t *testing.T) {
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
	checkTakeoverCount(t, c, 2)
	checkDataTexts(t, expected, receiver)
	checkDataGapCount(t, 0, receiver, newcomer)
}
