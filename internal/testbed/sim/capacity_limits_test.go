package sim

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/testbed/report"
)

func TestRelayLeavesANodesOwnMembersTheirShareOfItsEgress(t *testing.T) {
	t.Parallel()
	result := report.Build(runScenario(t, `{duration: 15s, links: {good: `+goodLink+`},
cluster: {regions: {us: 1, eu: 1, in: 1}, node_egress: 12Mbps, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{size: 8, links: good, regions: {eu: 6, us: 1, in: 1}, spanning: 100%, join: {over: 2s}}]}`, Options{}), report.Driver{Name: "sim"})
	checkRange(t, "mean video stall", *result.VideoStall.Mean, 0, 0.05)
}

// This is a tenth of nodes that get 60% of one core, as on a busy host. Its limit is a tenth of what a surge is
// admitted by default, which TestSurgeIsAdmittedOnlyAsFarAsMeasuredCPUAllows in package control checks.
func TestSurgeAndACrashRarelyStallGoodLinksAtTheDefaultLimit(t *testing.T) {
	t.Parallel()
	result := report.Build(runScenario(t, fmt.Sprintf(`{duration: 25s, links: {good: %s},
cluster: {sfu_nodes: 3, zones: 3, node_cores: 0.06, node_max_participants: %d},
rooms: [{count: 2, size: 6, cameras: 80%%, links: good, join: {over: 2s}},
  {count: 17, size: 6, cameras: 80%%, links: good, join: {start: 6s, over: 4s}}],
faults: [{at: 16s, action: kill, target: "sfu:busiest"}]}`, goodLink, placement.UnmeasuredParticipantsPerWorker/10), Options{}), report.Driver{Name: "sim"})
	checkRange(t, "mean video stall with pauses", *result.VideoStall.MeanWithPauses, 0, 0.01)
}
