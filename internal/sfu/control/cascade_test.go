package control_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

var cascadeCoreCount = flag.Float64("core-count", 2, "mean cores of a node in BenchmarkCascade")

// cascadeFault makes node fail, and returns all the nodes that it has hit.
type cascadeFault func(c *cluster, node *process) (failed []*process)

// hangAfterStall selects the longer takeover timeout, so that the gateways give the node up before its standbys do.
func hangAfterStall(c *cluster, node *process) []*process {
	pauseNode(c, node, 140*time.Millisecond)
	c.Loop.RunFor(500 * time.Millisecond)
	node.SetPaused(true)
	return []*process{node}
}

// stealCPU leaves the node running on a machine that has lost over half of its CPU time.
func stealCPU(c *cluster, node *process) []*process {
	pauseNode(c, node, 140*time.Millisecond)
	c.Loop.RunFor(500 * time.Millisecond)
	node.CoreCount *= 0.45
	pauseNode(c, node, 500*time.Millisecond)
	return []*process{node}
}

// hangWithStandbys leaves some rooms with no holder, so that their clients rejoin.
func hangWithStandbys(c *cluster, node *process) []*process {
	failed := append(c.ListStandbys(node.Node.GetStatus().OwnedRooms[0].Name), node)
	for _, hung := range failed {
		hung.SetPaused(true)
	}
	return failed
}

func pauseNode(c *cluster, node *process, duration time.Duration) {
	node.SetPaused(true)
	c.Loop.RunFor(duration)
	node.SetPaused(false)
}

// startLimitedCluster returns a cluster with 20 gateways and limited CPU. The nodes of one registry cell, of the
// given depth, have 180 sessions each. Standbys come from the cell, so the other nodes only serve lookups.
func startLimitedCluster(t testing.TB, nodeCount, cellDepth int, coreCount float64) (*cluster, []*client) {
	return startLimitedClusterWithSeed(t, nodeCount, cellDepth, coreCount, *clusterSeed)
}

func startLimitedClusterWithSeed(t testing.TB, nodeCount, cellDepth int, coreCount float64, seed uint64) (*cluster, []*client) {
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: 20, ZoneCount: 3, WorkerCount: 2, Seed: seed})
	idleNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return schema.HashAddress(node.Address)>>(64-cellDepth) == 0 })
	for _, gateway := range c.Gateways {
		gateway.SetBlockedPeers(idleNodes...)
	}
	c.Loop.RunFor(2500 * time.Millisecond)
	clients := startSurge(c, "", slices.Repeat(peakRoomSizes, nodeCount-len(idleNodes)), time.Second, false)
	setSizeHints(clients)
	for _, member := range clients {
		member.SilenceTimeout = 700 * time.Millisecond
	}
	c.Loop.RunFor(1500 * time.Millisecond)
	for _, gateway := range c.Gateways {
		gateway.SetBlockedPeers()
	}
	c.Loop.RunFor(2 * time.Second)
	c.EnableCPUModel(coreCount)
	return c, clients
}

// cascadeResult is what one fault has caused. The takeovers are those from nodes that it has not hit.
type cascadeResult struct{ nodeCount, takeoverCount, rejoinCount, maxConnectionCount int }

// measureCascade applies inject to the busiest node for 3 s.
func measureCascade(c *cluster, clients []*client, inject cascadeFault) (result cascadeResult) {
	startTime, counts := c.Loop.GetWallTime(), listParticipantCounts(c)
	for _, node := range c.Nodes {
		node.ConnectionCount = 0
	}
	for _, member := range clients {
		result.rejoinCount -= member.SessionCount
	}
	busiest := c.Nodes[slices.Index(counts, slices.Max(counts))]
	coreCount := busiest.CoreCount
	failed := inject(c, busiest)
	c.Loop.RunFor(3 * time.Second)
	busiest.CoreCount = coreCount
	for _, node := range failed {
		node.SetPaused(false)
	}
	c.Loop.RunFor(time.Second)
	previousOwners := map[string]bool{}
	for _, node := range c.Nodes {
		result.maxConnectionCount = max(result.maxConnectionCount, node.ConnectionCount)
		for _, takeover := range node.Node.GetStatus().RecentTakeovers {
			hasFailed := slices.ContainsFunc(failed, func(hit *process) bool { return hit.Address == takeover.PreviousOwner })
			if takeover.Time > startTime && !takeover.IsPlanned && !hasFailed {
				previousOwners[takeover.PreviousOwner] = true
				result.takeoverCount++
			}
		}
	}
	for _, member := range clients {
		result.rejoinCount += member.SessionCount
	}
	result.nodeCount = len(previousOwners)
	return result
}

// BenchmarkCascade reports how far six faults spread in a cluster of 400 nodes with limited CPU.
func BenchmarkCascade(b *testing.B) {
	for b.Loop() {
		c, clients := startLimitedCluster(b, 400, 3, *cascadeCoreCount)
		var total cascadeResult
		for _, inject := range slices.Repeat([]cascadeFault{hangAfterStall, stealCPU, hangWithStandbys}, 2) {
			result := measureCascade(c, clients, inject)
			total = cascadeResult{
				total.nodeCount + result.nodeCount, total.takeoverCount + result.takeoverCount,
				total.rejoinCount + result.rejoinCount, max(total.maxConnectionCount, result.maxConnectionCount),
			}
		}
		b.ReportMetric(float64(total.nodeCount), "healthy-nodes-taken-over")
		b.ReportMetric(float64(total.takeoverCount), "needless-takeovers")
		b.ReportMetric(float64(total.rejoinCount), "rejoins")
		b.ReportMetric(float64(total.maxConnectionCount), "new-connections/node")
	}
}

// With lookups at random nodes, or with heartbeats that wait behind other work, these faults take healthy nodes with them.
func TestFaultsDoNotSpreadAmongNodesWithLimitedCPU(t *testing.T) {
	t.Parallel()
	c, clients := startLimitedCluster(t, 120, 2, 1.7)
	for index, inject := range []cascadeFault{hangAfterStall, stealCPU} {
		if result := measureCascade(c, clients, inject); result.takeoverCount > 0 || result.rejoinCount > 0 {
			t.Fatalf("fault %d caused %+v, expected no takeover from a healthy node and no rejoin", index, result)
		}
	}
}

// Every node runs for 100 ms in each 400 ms, out of step with the others.
func TestOverloadCausesNoCascade(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	var clients []*client
	for index := range 8 {
		clients = append(clients, c.StartRoom(fmt.Sprint(index), 2)...)
	}
	for step := range 200 {
		for index, node := range c.Nodes {
			node.SetPaused(step%4 != index)
		}
		c.Loop.RunFor(100 * time.Millisecond)
	}
	if count := c.CountTakeovers(); count > 8 {
		t.Fatalf("%d takeovers, expected at most one for each of 8 rooms", count)
	}
	checkSessionCount(t, clients, 1)
}

func TestICERestartsArePacedAfterTakeover(t *testing.T) {
	t.Parallel()
	const memberCount = 100
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, memberCount)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	waitForMedia(t, c, 200*time.Millisecond, clients, owner)
	protectedCount := 0
	for range 30 {
		c.Loop.RunFor(100 * time.Millisecond)
		status, _ := c.ListStandbys(room)[1].FindStandbyRoom(room)
		if status.ProtectedCount > protectedCount+10 {
			t.Fatalf("%d clients were protected within 100 ms, expected at most 10", status.ProtectedCount-protectedCount)
		}
		protectedCount = status.ProtectedCount
	}
	if protectedCount != memberCount {
		t.Fatalf("the new standby reaches %d clients, expected %d", protectedCount, memberCount)
	}
}

func TestNodeThatWasTakenOverAliveGetsNewWorkLast(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	paused, _ := c.GetRoles(room)
	paused.SetPaused(true)
	waitForMedia(t, c, time.Second, clients, paused)
	paused.SetPaused(false)
	c.Loop.RunFor(10 * time.Second)
	for index := range 6 {
		name := fmt.Sprint("new-", index)
		c.StartRoom(name, 3)
		if owner, standby := c.GetRoles(name); owner == paused || standby == paused {
			t.Fatalf("room %s has owner %s and standby %s, expected neither to be %s", name, owner.Address, standby.Address, paused.Address)
		}
	}
	c.Loop.RunFor(2 * time.Minute)
	c.StartRoom("late", 3)
	if owner, _ := c.GetRoles("late"); owner != paused {
		t.Errorf("owner after the period: expected the empty node %s, actual %s", paused.Address, owner.Address)
	}
}
