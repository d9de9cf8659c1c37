package control_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkClusterSize reports the balance and the control traffic after a surge.
func BenchmarkClusterSize(b *testing.B) {
	for _, nodeCount := range []int{10, 100, 400} {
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

// measureCluster joins 30 rooms for each node, with a mean size of 6, in 10 s.
func measureCluster(t testing.TB, nodeCount int, hasHints bool) (imbalance, messageRate float64) {
	sizes := []int{2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6, 6, 6, 8, 8, 8, 12, 12, 12, 18, 30}
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: max(4, nodeCount/20), ZoneCount: 3})
	clients := startSurge(c, "", slices.Repeat(sizes, nodeCount), 10*time.Second, true)
	for first := 0; hasHints && first < len(clients); {
		for _, size := range sizes {
			for _, member := range clients[first : first+size] {
				member.Claims.SizeHint = size
			}
			first += size
		}
	}
	c.Loop.RunFor(11 * time.Second)
	if count := len(listAdmitted(clients)); count != len(clients) {
		t.Fatalf("%d of %d joins were admitted", count, len(clients))
	}
	for _, node := range c.Nodes {
		node.SentCount = 0
	}
	c.Loop.RunFor(time.Second)
	for _, node := range c.Nodes {
		messageRate += float64(node.SentCount) / float64(nodeCount)
	}
	counts := slices.Sorted(slices.Values(listParticipantCounts(c)))
	return float64(counts[nodeCount-1]) / float64(counts[nodeCount/2]), messageRate
}
