package sim

import (
	"testing"
)

// The clients' own checks still reach that standby.
func TestStandbyThatCannotSendToClientsIsPassedOverByADrain(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 20s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{size: 3, cameras: 0, links: good, join: {over: 0s}}],
faults: [{at: 4s, action: isolate-clients-outbound, target: "sfu:standby-of-busiest"},
  {at: 12s, action: drain, target: "sfu:busiest"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range s.nodes {
		if node.name == run.Faults[0].Nodes[0] && node.instance.node.GetStatus().HandoverCount > 0 {
			t.Errorf("%s cannot send to clients, and was handed the room", node.name)
		}
	}
	checkNoRejoin(t, run.Check())
}
