package control_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var clusterSeed = flag.Uint64("cluster-seed", 0, "seed of the clusters that measure the balance")

// BenchmarkClusterSize reports the balance and the control traffic after a surge.
func BenchmarkClusterSize(b *testing.B) {
	for _, nodeCount := range []int{10, 12, 100, 400} {
		for _, hasHints := range []bool{false, true} {
			b.Run(fmt.Sprintf("nodes=%d/hints=%t", nodeCount, hasHints), func(b *testing.B) {
				for b.Loop() {
					imbalance, messageRate := measureCluster(b, nodeCount, hasHints)
					b.ReportMetric(imbalance, "busiest/median")
					b.ReportMetric(messageRate, "messages/node/s")
				}
			})
		}
	}
}

// BenchmarkPeakBalance reports the balance after the arrivals of scenarios/full-peak.yaml, without size hints.
func BenchmarkPeakBalance(b *testing.B) {
	for b.Loop() {
		c := startPeak(b, 400, 80*time.Second)
		b.ReportMetric(getImbalance(c), "busiest/median")
		c.Loop.RunFor(10 * time.Second)
		b.ReportMetric(getImbalance(c), "busiest/median-10s-later")
		b.ReportMetric(float64(countHandovers(c)), "moved-rooms")
	}
}

// BenchmarkTenTimesTarget fills 4,000 nodes with 720,000 members, and then kills ten nodes and hangs ten.
// It takes 20 minutes and 12 GB.
func BenchmarkTenTimesTarget(b *testing.B) {
	const nodeCount, failedCount = 4000, 20
	for b.Loop() {
		c, clients := startFullCluster(b, nodeCount, true)
		b.ReportMetric(getImbalance(c), "busiest/median")
		b.ReportMetric(measureMessageRate(c), "messages/node/s")
		failed, roomCount := c.Nodes[:failedCount], 0
		for index, node := range failed {
			roomCount += len(node.Node.GetStatus().OwnedRooms)
			if index%2 == 0 {
				node.Kill()
			} else {
				node.SetPaused(true)
			}
		}
		c.Nodes = c.Nodes[failedCount:]
		c.Loop.RunFor(time.Second)
		memberCount := 0
		for _, count := range listParticipantCounts(c) {
			memberCount += count
		}
		if memberCount != len(clients) || c.CountTakeovers() > uint64(roomCount) {
			b.Fatalf("%d members after %d takeovers, expected %d after at most %d", memberCount, c.CountTakeovers(), len(clients), roomCount)
		}
		c.CheckRosters(clients...)
		b.ReportMetric(float64(c.CountTakeovers()), "takeovers")
	}
}

// BenchmarkJoinSignalling measures a join up to its protection: gateway, owner,
// standby and in-memory store together, plus the scripted client's SDP and JSON.
func BenchmarkJoinSignalling(b *testing.B) {
	c := controltest.New(b, controltest.Options{MaxParticipants: math.MaxInt32})
	for index := 0; b.Loop(); index++ {
		member := c.NewClient(fmt.Sprint(index / 6))
		member.Join.VideoSlots = protocol.DefaultVideoSlots
		member.Start()
		if index%60 == 59 {
			c.Loop.RunFor(400 * time.Millisecond)
		}
	}
}

func measureCluster(t testing.TB, nodeCount int, hasHints bool) (imbalance, messageRate float64) {
	c, _ := startFullCluster(t, nodeCount, hasHints)
	return getImbalance(c), measureMessageRate(c)
}

// startFullCluster joins 30 rooms for each node in 10 s.
func startFullCluster(t testing.TB, nodeCount int, hasHints bool) (*cluster, []*client) {
	c := newLargeCluster(t, nodeCount)
	return c, joinRooms(t, c, "", nodeCount, 10*time.Second, hasHints)
}

// startPeak joins 72% of the rooms at leisure and then the rest in a surge, without size hints.
func startPeak(t testing.TB, nodeCount int, earlyDuration time.Duration) *cluster {
	c, earlyCount := newLargeCluster(t, nodeCount), nodeCount*72/100
	joinRooms(t, c, "early-", earlyCount, earlyDuration, false)
	c.Loop.RunFor(earlyDuration / 4)
	joinRooms(t, c, "surge-", nodeCount-earlyCount, 10*time.Second, false)
	return c
}

func newLargeCluster(t testing.TB, nodeCount int) *cluster {
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: min(max(4, nodeCount/20), 40), ZoneCount: 3, Seed: *clusterSeed})
	c.WaitUntil(time.Minute, "the gateways have connected to every node", func() bool { return c.Gateways[0].Gateway.GetStatus().NodeCount == nodeCount })
	return c
}

// peakRoomSizes are the 30 rooms of one node, with a mean size of 6.
var peakRoomSizes = []int{2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6, 6, 6, 8, 8, 8, 12, 12, 12, 18, 30}

func setSizeHints(clients []*client) {
	sizes := map[string]int{}
	for _, member := range clients {
		sizes[member.Claims.Room]++
	}
	for _, member := range clients {
		member.Claims.SizeHint = sizes[member.Claims.Room]
	}
}

// joinRooms joins setCount sets of peakRoomSizes within duration.
func joinRooms(t testing.TB, c *cluster, prefix string, setCount int, duration time.Duration, hasHints bool) []*client {
	clients := startSurge(c, prefix, slices.Repeat(peakRoomSizes, setCount), duration, true)
	if hasHints {
		setSizeHints(clients)
	}
	c.Loop.RunFor(duration + time.Second)
	if count := len(listAdmitted(clients)); count != len(clients) {
		t.Fatalf("%d of %d joins were admitted", count, len(clients))
	}
	return clients
}

// measureMessageRate returns the messages that a node sends in a second, on average.
func measureMessageRate(c *cluster) (rate float64) {
	for _, node := range c.Nodes {
		node.SentCount = 0
	}
	c.Loop.RunFor(time.Second)
	for _, node := range c.Nodes {
		rate += float64(node.SentCount) / float64(len(c.Nodes))
	}
	return rate
}

func getImbalance(c *cluster) float64 {
	counts := slices.Sorted(slices.Values(listParticipantCounts(c)))
	return float64(counts[len(counts)-1]) / float64(counts[len(counts)/2])
}

func countHandovers(c *cluster) (count uint64) {
	for _, node := range c.Nodes {
		count += node.Node.GetStatus().HandoverCount
	}
	return count
}
