package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startRoomWithCutOffStandby returns a room without media whose first standby waits for a proof beyond a partition.
func startRoomWithCutOffStandby(t *testing.T) (c *cluster, clients []*client, owner, standby *process) {
	c = controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	for range 3 {
		clients = append(clients, startDataClient(c, c.Gateways[1]))
	}
	c.Loop.RunFor(2 * time.Second)
	owner, standby = cutOffStandby(c, false)
	return c, clients, owner, standby
}

// The store answers first, while the connections between the nodes are in backoff.
func TestExpiredGrantTakesNoRoomFromALiveOwnerWhenAPartitionHeals(t *testing.T) {
	t.Parallel()
	for _, hasWitness := range []bool{false, true} {
		t.Run(fmt.Sprint("witness ", hasWitness), func(t *testing.T) {
			c, _, _, standby := startRoomWithCutOffStandby(t)
			c.Loop.RunFor(12 * time.Second)
			standby.IsStoreBlocked = false
			c.Loop.RunFor(2500 * time.Millisecond)
			if hasWitness {
				c.Gateways[0].SetBlockedPeers()
				c.Loop.RunFor(10 * time.Second)
			}
			healPartition(c)
			c.Loop.RunFor(5 * time.Second)
			checkTakeoverCount(t, c, 0)
		})
	}
}

func TestExpiredGrantThatLacksARemovalTakesNoRoomAndConfirmsNoResume(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startRoomWithCutOffStandby(t)
	c.Loop.RunFor(5 * time.Second)
	removeMember(t, c, c.Gateways[1], clients[0].Claims.Identity)
	standby.IsStoreBlocked = false
	c.StoreReplyJitter = 100 * time.Millisecond
	c.Loop.RunFor(10 * time.Second)
	checkTakeoverCount(t, c, 0)
	owner.Kill()
	c.Gateways[0].IsStoreBlocked = false
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], clients[0])
}

func TestFencedStandbyThatReadsItsBacklogAndTakesOverLosesNoMessage(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startRoomWithCutOffStandby(t)
	expected := sendNumberedData(c, clients[0], "first", 1, 6*time.Second)
	// The standby receives what the owner has sent, and its own messages are still delayed.
	standby.SetIsolation(false, true)
	standby.SetBlockedPeers()
	c.Loop.RunFor(20 * time.Millisecond)
	standby.SetIsolation(false, false)
	cutOff(c, []*process{standby, c.Gateways[0]}, false)
	clients[1].OnlyGateway = c.Gateways[0]
	clients[1].Disconnect()
	expected = append(expected, sendNumberedData(c, clients[0], "second", 1, time.Second)...)
	standby.IsStoreBlocked = false
	owner.IsStoreBlocked = true
	c.WaitUntil(10*time.Second, "the standby has taken over", func() bool { _, isOwner := standby.FindRoom(room); return isOwner })
	checkAllAttached(t, c, 5*time.Second, clients[1:2])
	expected = append(expected, sendNumberedData(c, clients[1], "third", 1, time.Second)...)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}
