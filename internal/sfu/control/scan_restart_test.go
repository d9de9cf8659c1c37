package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const scannedRoomCount = 60

// newClusterWithRevocations returns a cluster with scannedRoomCount released rooms that have one revocation each.
func newClusterWithRevocations(t *testing.T) *cluster {
	t.Helper()
	return newClusterAfterRemovals(t, 10*time.Second)
}

// newClusterAfterRemovals removes the only member of each of scannedRoomCount rooms, and returns the cluster delay after the last removal.
func newClusterAfterRemovals(t *testing.T, delay time.Duration) *cluster {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	for index := range scannedRoomCount {
		name, gateway := fmt.Sprint("ended-", index), c.Gateways[0]
		identity := c.StartRoom(name, 1)[0].Claims.Identity
		gateway.Run(func() {
			gateway.Gateway.RemoveMember(name, identity, controltest.MapPending(func(err *protocol.Error) {
				if err != nil {
					t.Errorf("the removal in room %q failed: %+v", name, err)
				}
			}))
		})
	}
	c.Loop.RunFor(delay)
	checkKeyCount(t, c, schema.RemovalPrefix, scannedRoomCount)
	return c
}

func TestRevocationsHaveCopiesSoonAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{0, 12 * time.Second} {
		t.Run(fmt.Sprint("store outage of ", outageDuration), func(t *testing.T) {
			c := newClusterWithRevocations(t)
			restartWithStore(c, c.Database.Clone())
			c.Loop.RunFor(2 * time.Second)
			c.IsStoreDown = true
			c.Loop.RunFor(outageDuration)
			c.IsStoreDown = false
			c.Loop.RunFor(15 * time.Second)
			c.Nodes[0].Kill()
			c.Nodes[1].Kill()
			checkRevocationsSurviveLossOfStore(t, c, c.Nodes[:2]...)
		})
	}
}

func TestRevocationsHaveCopiesAlthoughANodeRestartsDuringItsFirstScan(t *testing.T) {
	t.Parallel()
	c := newClusterWithRevocations(t)
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(3 * time.Second)
	for range 3 {
		c.Nodes[1].Restart()
		c.Loop.RunFor(25 * time.Second)
	}
	checkRevocationsSurviveLossOfStore(t, c)
}

func TestRevocationsOfUnreleasedRoomsHaveCopiesSoonAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	c := newClusterAfterRemovals(t, time.Second)
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(30 * time.Second)
	checkRevocationsSurviveLossOfStore(t, c)
}

func TestRevocationsOfRoomsWithVanishedMembersHaveCopiesSoonAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	c := newClusterWithRevocations(t)
	for _, member := range joinScannedRooms(c) {
		member.IsOffline = true
	}
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(30 * time.Second)
	checkRevocationsSurviveLossOfStore(t, c)
	c.WaitUntil(6*time.Minute, "every member has timed out", func() bool {
		c.Loop.RunFor(time.Second)
		return countScannedMembers(c) == 0
	})
}

// joinScannedRooms adds one member to each room of newClusterAfterRemovals.
func joinScannedRooms(c *cluster) (members []*client) {
	for index := range scannedRoomCount {
		members = append(members, c.NewClient(fmt.Sprint("ended-", index)).Start())
	}
	for _, member := range members {
		c.WaitUntil(10*time.Second, "the member has joined", member.IsAttached)
	}
	return members
}

func countScannedMembers(c *cluster) (memberCount int) {
	for index := range scannedRoomCount {
		memberCount += len(c.ReadRoster(fmt.Sprint("ended-", index)).Members)
	}
	return memberCount
}

func TestScannedCopyRestoresNoMemberWhoHasLeftSince(t *testing.T) {
	t.Parallel()
	c := newClusterWithRevocations(t)
	members := joinScannedRooms(c)
	for _, member := range members {
		member.IsOffline = true
	}
	c.AddNode()
	c.AddNode()
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(10 * time.Second)
	for _, member := range members {
		member.IsOffline = false
		member.Leave()
	}
	c.WaitUntil(20*time.Second, "every member has left", func() bool {
		return !slices.ContainsFunc(members, func(member *client) bool { return !member.HasLeft })
	})
	checkRevocationsSurviveLossOfStore(t, c)
	if memberCount := countScannedMembers(c); memberCount != 0 {
		t.Fatalf("the restored rooms have %d members, expected 0", memberCount)
	}
}

// newClusterAfterHoldersRestart restarts the holders of unreleased rooms with revocations, while a node without a copy keeps running.
func newClusterAfterHoldersRestart(t *testing.T) *cluster {
	t.Helper()
	c := newClusterWithRevocations(t)
	members := joinScannedRooms(c)
	holders, scanner := addIsolatedNode(c)
	c.Loop.RunFor(10 * time.Second)
	for _, member := range members {
		member.Leave()
	}
	c.Loop.RunFor(time.Second)
	for _, holder := range holders {
		holder.Kill()
	}
	for _, holder := range holders {
		holder.Restart()
	}
	scanner.SetBlockedPeers()
	return c
}

func TestScanLoadsTheRevocationsOfUnreleasedRoomsWhoseHoldersHaveCrashed(t *testing.T) {
	t.Parallel()
	c := newClusterAfterHoldersRestart(t)
	c.Loop.RunFor(65 * time.Second)
	checkRevocationsSurviveLossOfStore(t, c)
}

func TestRevocationsHaveCopiesSoonAfterTheirHoldersCrashWhileTheScanningNodeRuns(t *testing.T) {
	t.Parallel()
	c := newClusterAfterHoldersRestart(t)
	c.Loop.RunFor(15 * time.Second)
	checkRevocationsSurviveLossOfStore(t, c)
}

func TestJoinsSurviveInAStandbyThatScannedWhileItReachedNoPeer(t *testing.T) {
	t.Parallel()
	for nodeIndex := range 3 {
		t.Run(fmt.Sprint("node ", nodeIndex), func(t *testing.T) {
			c := newClusterWithRevocations(t)
			survivor, others := c.Nodes[nodeIndex], slices.Delete(slices.Clone(c.Nodes), nodeIndex, nodeIndex+1)
			survivor.Restart()
			outageTime := c.Loop.Now().Add(4700 * time.Millisecond)
			c.Loop.RunFor(2 * time.Second)
			joinScannedRooms(c)
			c.Loop.RunFor(outageTime.Sub(c.Loop.Now()))
			survivor.RefusedPeers = others
			for _, other := range others {
				survivor.ResetConnection(other)
			}
			c.Loop.RunFor(10 * time.Millisecond)
			joinScannedRooms(c)
			c.Loop.RunFor(700 * time.Millisecond)
			joinScannedRooms(c)
			survivor.RefusedPeers = nil
			c.Loop.RunFor(3 * time.Second)
			for _, other := range others {
				other.Kill()
			}
			checkRevocationsSurviveLossOfStore(t, c, others...)
			if actual, expected := countScannedMembers(c), 3*scannedRoomCount; actual != expected {
				t.Fatalf("the restored rooms have %d members, expected %d", actual, expected)
			}
		})
	}
}

func TestScanAdoptsEveryOrphanAlthoughANodeKeepsRestarting(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	var names []string
	for index := range scannedRoomCount {
		names = append(names, fmt.Sprint("abandoned-", index))
		c.StartRoom(names[index], 1)[0].IsOffline = true
	}
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunEvery(27*time.Second, c.Nodes[1].Restart)
	c.WaitUntil(6*time.Minute, "every member has timed out", func() bool {
		c.Loop.RunFor(time.Second)
		return !slices.ContainsFunc(names, func(name string) bool { return len(c.ReadRoster(name).Members) > 0 })
	})
}
