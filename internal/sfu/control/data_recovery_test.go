package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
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

func TestMemberWhoJoinsDuringALongInheritanceGetsEveryLaterMessage(t *testing.T) {
	expectedfailure.Mark(t, "nothing orders the old owner's messages relative to a join that the new owner admits after joinDeferralTimeout")
	c, sender, _ := recoverBeyondPartition(t)
	newcomer, expected := joinBeforeOldOwnerEchoes(t, c, sender)
	healPartition(c)
	c.Loop.RunFor(4 * time.Second)
	checkDataTexts(t, expected, newcomer)
}

// The second owner admits the newcomer and hangs. The third gets its log, and then the first owner's.
func TestMemberWhoJoinedDuringAnInheritanceGetsAGapAfterASecondRecovery(t *testing.T) {
	for _, partitionDuration := range []time.Duration{0, 5 * time.Second, 45 * time.Second} {
		t.Run(fmt.Sprint(partitionDuration), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 8})
			stoppedNodes := c.Nodes[5:]
			for _, node := range stoppedNodes {
				node.Kill()
			}
			c.Loop.RunFor(90 * time.Second)
			sender, other := startRoomAndRecoverBeyondPartition(c)
			newcomer, _ := joinBeforeOldOwnerEchoes(t, c, sender)
			holders := slices.DeleteFunc(slices.Concat(c.ListOwners(room), c.ListStandbys(room)), func(p *process) bool { return p.IsStoreBlocked })
			for _, node := range stoppedNodes {
				node.Restart()
			}
			for _, node := range holders {
				node.SetPaused(true)
			}
			c.WaitUntil(20*time.Second, "a node without a replica has claimed the room", func() bool {
				return slices.ContainsFunc(c.ListOwners(room), func(p *process) bool { return slices.Contains(stoppedNodes, p) })
			})
			c.Loop.RunFor(200 * time.Millisecond)
			for _, node := range holders {
				node.SetPaused(false)
			}
			c.Loop.RunFor(partitionDuration)
			healPartition(c)
			c.Loop.RunFor(10 * time.Second)
			checkDataTexts(t, sendNumberedData(c, other, "later ", 1, time.Second), newcomer)
			checkDataGapCount(t, 1, newcomer)
		})
	}
}

// joinBeforeOldOwnerEchoes admits newcomer at the new owner. The old owner then echoes sender's messages with texts.
func joinBeforeOldOwnerEchoes(t *testing.T, c *cluster, sender *client) (newcomer *client, texts []string) {
	t.Helper()
	newcomer = c.NewClient(room)
	newcomer.OnlyGateway = c.Gateways[1]
	sendNumberedData(c, sender, "earlier ", 1, 100*time.Millisecond)
	c.WaitUntil(6*time.Second, "the newcomer has joined", newcomer.Start().IsAttached)
	texts = sendNumberedData(c, sender, "during ", 3, 100*time.Millisecond)
	if count := sender.GetPendingCount(); count != 0 {
		t.Fatalf("%d messages have no echo from the old owner, expected 0", count)
	}
	return newcomer, texts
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
