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
	}{{0, 0, time.Second}, {3, 1, 45 * time.Second}} {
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
	c, sender, _ := recoverBeyondPartition(t)
	newcomer, expected := joinBeforeOldOwnerEchoes(t, c, sender)
	healPartition(c)
	c.Loop.RunFor(4 * time.Second)
	checkDataTexts(t, expected, newcomer)
	checkDataGapCount(t, 0, newcomer)
}

// After historyTimeout, the log comes from a standby of the old owner.
func TestMemberWhoJoinsDuringALongInheritanceGetsEveryLaterMessageFromAStandby(t *testing.T) {
	c, sender, other := recoverBeyondPartition(t)
	newcomer, expected := joinBeforeOldOwnerEchoes(t, c, sender)
	c.Loop.RunFor(26 * time.Second)
	healPartition(c)
	c.Loop.RunFor(4 * time.Second)
	checkDataTexts(t, append(expected, sendNumberedData(c, other, "later ", 1, time.Second)...), newcomer)
	checkDataGapCount(t, 0, newcomer, other)
}

// The old owner echoes without a pause, and the first pages of its log are in transit for replyDelay.
func TestMemberWhoJoinsDuringALongInheritanceGetsNoEarlierMessage(t *testing.T) {
	for _, replyDelay := range []time.Duration{0, 250 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(fmt.Sprint(replyDelay), func(t *testing.T) {
			c, sender, _ := recoverBeyondPartition(t)
			c.Loop.RunFor(6 * time.Second)
			texts := sendNumberedData(c, sender, "earlier ", 100, 30*time.Millisecond)
			newcomer, earlierCount := c.NewClient(room), len(texts)
			newcomer.OnlyGateway = c.Gateways[1]
			for newcomer.Start(); !newcomer.IsAttached() && len(texts) < 2*earlierCount; {
				texts = append(texts, sendNumberedData(c, sender, fmt.Sprint("concurrent ", len(texts), " "), 1, 30*time.Millisecond)...)
			}
			const laterCount = 10
			texts = append(texts, sendNumberedData(c, sender, "later ", laterCount, 30*time.Millisecond)...)
			oldOwner := slices.DeleteFunc(c.ListOwners(room), func(p *process) bool { return !p.IsStoreBlocked })[0]
			arrivalTime := c.Loop.Now().Add(replyDelay)
			c.GetExtraDelay = func(source, destination *process) time.Duration {
				if source != oldOwner || destination.Node == nil {
					return 0
				}
				return max(0, arrivalTime.Sub(c.Loop.Now()))
			}
			healPartition(c)
			c.Loop.RunFor(replyDelay + 4*time.Second)
			count := min(max(len(newcomer.Data), laterCount), len(texts)-earlierCount)
			checkDataTexts(t, texts[len(texts)-count:], newcomer)
			checkDataGapCount(t, 0, newcomer)
		})
	}
}

func TestMemberWhoJoinsDuringALongInheritanceGetsAGapForExpiredMessages(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 5})
	var senders []*client
	for range 15 {
		senders = append(senders, startDataClient(c, c.Gateways[0]))
	}
	startRoomAndRecoverBeyondPartition(c)
	newcomer, _ := joinBeforeOldOwnerEchoes(t, c, senders[0])
	for _, sender := range senders {
		sendNumberedData(c, sender, largestText[:32_000], 9, 50*time.Millisecond)
	}
	healPartition(c)
	c.Loop.RunFor(4 * time.Second)
	checkDataGapCount(t, 1, newcomer)
}

// killOwnerDuringInheritance kills the new owner after joinBeforeOldOwnerEchoes, and ends the partition once its standby has taken over.
func killOwnerDuringInheritance(t *testing.T) (earlierMember, newcomer *client, texts []string) {
	c, sender, earlierMember := recoverBeyondPartition(t)
	newcomer, texts = joinBeforeOldOwnerEchoes(t, c, sender)
	getOwnerWithStore(c).Kill()
	c.Loop.RunFor(2 * time.Second)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	return earlierMember, newcomer, texts
}

func TestTakeoverDuringAnInheritanceFetchesTheEarlierOwnersLog(t *testing.T) {
	earlierMember, newcomer, texts := killOwnerDuringInheritance(t)
	checkDataTexts(t, append([]string{"before the partition 0", "earlier 0"}, texts...), earlierMember)
	checkDataGapCount(t, 0, earlierMember)
	if len(newcomer.DataGaps) == 0 {
		checkDataTexts(t, texts, newcomer)
	}
}

func TestMemberWhoJoinedDuringAnInheritanceGetsEveryLaterMessageAfterATakeover(t *testing.T) {
	_, newcomer, texts := killOwnerDuringInheritance(t)
	checkDataTexts(t, texts, newcomer)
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
