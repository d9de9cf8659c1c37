package sim

import (
	"testing"
	"time"
)

func TestRoomLeavesNodeThatLosesAQuarterOfItsMedia(t *testing.T) {
	s, err := newSimulation(buildPlan(t, `{duration: 35s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{size: 6, cameras: 1, links: good, join: {over: 1s}}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var owner *process
	s.scheduler.RunAfter(5*time.Second, func() {
		for _, node := range s.nodes {
			if node.instance.countParticipants() > 0 {
				owner, node.egress.dropProbability = node, 0.25
			}
		}
	})
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, subject := range run.Check().Subjects {
		if path, _ := subject.FindPath(35 * time.Second); path.Address == owner.mediaAddress {
			t.Errorf("%s is on %s after 30 s of 25%% loss, expected a standby", subject.Identity, owner.name)
		}
	}
}
