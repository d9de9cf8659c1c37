package sim

import (
	"slices"
	"testing"
)

// The restarted node has no session, so only a probe can show that clients reach it.
func TestRestartedNodeBecomesAStandbyAfterClientsHaveProbedIt(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 25s, cluster: {sfu_nodes: 4}, links: {good: `+goodLink+`},
rooms: [{count: 12, size: 4, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 4s, action: kill, target: "sfu:busiest", recover_after: 2s}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkNoRejoin(t, run.Check())
	index := slices.IndexFunc(s.nodes, func(node *process) bool { return node.instance.countParticipants() == 0 })
	if load := s.nodes[index].instance.node.GetStatus().Load; load.InheritedCount == 0 {
		t.Error("the restarted node has InheritedCount 0, expected standby duty")
	}
}
