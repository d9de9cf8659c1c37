package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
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
			gateway.Gateway.RemoveMember(name, identity, func(err *protocol.Error) {
				if err != nil {
					t.Errorf("the removal in room %q failed: %+v", name, err)
				}
			})
		})
	}
	c.Loop.RunFor(delay)
	checkKeyCount(t, c, schema.RemovalPrefix, scannedRoomCount)
	return c
}

func checkRevocationsSurviveLossOfStore(t *testing.T, c *cluster) {
	t.Helper()
	loseStore(c, memstore.New())
	c.Loop.RunFor(10 * time.Second)
	checkKeyCount(t, c, schema.RemovalPrefix, scannedRoomCount)
}

func TestRevocationsHaveCopiesSoonAfterAllNodesRestart(t *testing.T) {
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
			checkRevocationsSurviveLossOfStore(t, c)
		})
	}
}

func TestRevocationsHaveCopiesAlthoughANodeRestartsDuringItsFirstScan(t *testing.T) {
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
	expectedfailure.Mark(t, "a node loads no room whose header names an owner, even one that has crashed")
	c := newClusterAfterRemovals(t, time.Second)
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(30 * time.Second)
	checkRevocationsSurviveLossOfStore(t, c)
}

func TestScanAdoptsEveryOrphanAlthoughANodeKeepsRestarting(t *testing.T) {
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
