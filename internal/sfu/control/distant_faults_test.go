package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// zoneDistances are the round trips between zones 0 and 1, 0 and 2, and 1 and 2, in milliseconds.
var zoneDistances = [][3]int{{80, 220, 150}, {250, 250, 250}, {2, 250, 250}, {30, 30, 30}}

// startDistantCluster returns nodeCount nodes and three gateways in three zones, with one call of three for each node and zone.
func startDistantCluster(t *testing.T, nodeCount int, roundTripMillis [3]int) (*cluster, []*client) {
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: 3, ZoneCount: 3, Seed: *clusterSeed})
	processes := slices.Concat(c.Nodes, c.Gateways)
	c.GetExtraDelay = func(source, target *process) time.Duration {
		sourceZone, targetZone := slices.Index(processes, source)%3, slices.Index(processes, target)%3
		if sourceZone == targetZone {
			return 0
		}
		return time.Duration(roundTripMillis[sourceZone+targetZone-1]) * time.Millisecond / 2
	}
	c.Loop.RunFor(6 * time.Second)
	clients := startSurge(c, "", slices.Repeat([]int{3}, 3*nodeCount), 3*time.Second, false)
	c.Loop.RunFor(10 * time.Second)
	checkTakeoverCount(t, c, 0)
	return c, clients
}

// runAcrossDistances calls check for each zone's first node, in clusters of each size and distance.
func runAcrossDistances(t *testing.T, check func(t *testing.T, c *cluster, clients []*client, node *process)) {
	for _, roundTripMillis := range zoneDistances {
		for _, nodeCount := range []int{3, 6} {
			for zoneIndex := range 3 {
				t.Run(fmt.Sprintf("%v ms/%d nodes/zone %d", roundTripMillis, nodeCount, zoneIndex), func(t *testing.T) {
					t.Parallel()
					c, clients := startDistantCluster(t, nodeCount, roundTripMillis)
					check(t, c, clients, c.Nodes[zoneIndex])
				})
			}
		}
	}
}

func TestFailureInDistantZonesMovesEachRoomOnceAndInTime(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name    string
		inject  func(*process)
		timeout time.Duration
	}{
		{"kill", (*process).Kill, 300 * time.Millisecond},
		{"pause", func(node *process) { node.SetPaused(true) }, 600 * time.Millisecond},
		{"media blocked", func(node *process) { node.IsMediaBlocked = true }, 850 * time.Millisecond},
	} {
		t.Run(fault.name, func(t *testing.T) {
			runAcrossDistances(t, func(t *testing.T, c *cluster, clients []*client, node *process) {
				roomCount := len(node.Node.GetStatus().OwnedRooms)
				fault.inject(node)
				waitForMedia(t, c, fault.timeout, clients, node)
				c.Loop.RunFor(3 * time.Second)
				checkTakeoverCount(t, c, uint64(roomCount))
				checkSessionCount(t, clients, 1)
			})
		})
	}
}

func TestDrainHandsRoomsToDistantStandbys(t *testing.T) {
	t.Parallel()
	runAcrossDistances(t, func(t *testing.T, c *cluster, clients []*client, node *process) {
		node.Run(func() { node.Node.Drain(func() {}) })
		waitForMedia(t, c, 2*time.Second, clients, node)
		checkTakeoverCount(t, c, 0)
		checkSessionCount(t, clients, 1)
	})
}

func TestDistantZoneThatIsCutOffTakesNoRoom(t *testing.T) {
	t.Parallel()
	runAcrossDistances(t, func(t *testing.T, c *cluster, _ []*client, node *process) {
		var inside, outside []*process
		for index, member := range slices.Concat(c.Nodes, c.Gateways) {
			if index%3 == slices.Index(c.Nodes, node) {
				inside = append(inside, member)
			} else {
				outside = append(outside, member)
			}
		}
		for _, member := range inside {
			member.SetBlockedPeers(outside...)
			member.IsStoreBlocked = true
		}
		c.Loop.RunFor(2 * time.Second)
		if count := node.Node.GetStatus().TakeoverCount; count > 0 {
			t.Fatalf("%s took %d rooms from beyond the partition, expected 0", node.Address, count)
		}
	})
}

func TestLookupAwaitsDistantHoldersOfARoom(t *testing.T) {
	t.Parallel()
	c, clients := startDistantCluster(t, 6, [3]int{250, 250, 250})
	name := clients[0].Claims.Room
	owner, _ := c.GetRoles(name)
	holders := append(c.ListStandbys(name), owner)
	resolver := c.Nodes[slices.IndexFunc(c.Nodes, func(node *process) bool { return !slices.Contains(holders, node) })]
	status, _ := owner.FindRoom(name)
	// The holders answer 450 ms after the query, which is 200 ms late for those in other zones.
	for _, holder := range holders {
		holder.SetBlockedPeers(resolver)
	}
	resolver.Run(func() {
		resolver.Node.HandleEnvelope(c.Gateways[0].Address, &wire.Envelope{Locate: &wire.Locate{Room: name, LostEpoch: status.Epoch, IsAdmitted: true}})
	})
	c.Loop.RunFor(450 * time.Millisecond)
	for _, holder := range holders {
		holder.SetBlockedPeers()
	}
	c.Loop.RunFor(2 * time.Second)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}
