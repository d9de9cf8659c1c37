package control_test

import (
	"flag"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

var regionNodeCount = flag.Int("region-nodes", 133, "nodes of each region in BenchmarkRegionLoss")

// BenchmarkRegionLoss silences one of three full regions, and logs the messages of the next 5 s by their kind.
func BenchmarkRegionLoss(b *testing.B) {
	for b.Loop() {
		c := controltest.New(b, controltest.Options{
			Regions: regionNames, RegionRoundTrips: regionRoundTrips, NodeCount: 3 * *regionNodeCount, GatewayCount: 24, ZoneCount: 3,
		})
		c.Loop.RunFor(10 * time.Second)
		var clients []*controltest.Client
		for _, region := range regionNames {
			for _, client := range startSurge(c, region, slices.Repeat(peakRoomSizes, *regionNodeCount), 5*time.Second, false) {
				client.Claims.Region, client.ReportsSilence = region, true
				clients = append(clients, client)
			}
		}
		setSizeHints(clients)
		c.Loop.RunFor(12 * time.Second)
		counts, connectionCounts := map[string]int{}, map[*controltest.Process]int{}
		c.ObserveEnvelope = func(_, _ *controltest.Process, envelope *wire.Envelope) {
			counts["names of silent rooms"] += len(envelope.SilentRooms)
			for field, value := range reflect.ValueOf(*envelope).Fields() {
				if !value.IsZero() {
					counts[field.Name]++
				}
			}
		}
		for _, process := range c.ListRegionProcesses("eu") {
			process.SetPaused(true)
		}
		c.Nodes = slices.DeleteFunc(c.Nodes, func(node *controltest.Process) bool { return node.Region == "eu" })
		for _, node := range c.Nodes {
			connectionCounts[node] = -node.ConnectionCount
		}
		for range 5 {
			clear(counts)
			c.Loop.RunFor(time.Second)
			b.Log(counts)
		}
		for _, node := range c.Nodes {
			connectionCounts[node] += node.ConnectionCount
		}
		participantCounts, memberCount := listParticipantCounts(c), 0
		for _, count := range participantCounts {
			memberCount += count
		}
		b.ReportMetric(float64(len(clients)-memberCount), "members-without-owner")
		b.ReportMetric(float64(slices.Max(participantCounts)), "busiest-node")
		b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(connectionCounts)))), "most-new-connections")
	}
}
