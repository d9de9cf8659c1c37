package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestStallOfOverloadedNodeKeepsTheFailoverDeadline(t *testing.T) {
	s, err := newSimulation(buildPlan(t, `{duration: 18s, cluster: {sfu_nodes: 1}, links: {good: `+goodLink+`},
rooms: [{size: 12, links: good}], faults: [{at: 12s, action: pause, target: "sfu:busiest", recover_after: 400ms}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.cpuPerPacket = 600 * time.Microsecond
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Check()
	for _, failover := range verdict.Failovers {
		if failover.HasRejoined && failover.AudioGap <= time.Second && failover.VideoGap <= 3*time.Second {
			t.Errorf("%s rejoined, although audio resumed after %s and video after %s", failover.Subject.Identity, failover.AudioGap, failover.VideoGap)
		}
	}
	for _, violation := range verdict.Listed[checker.PromiseFailover] {
		t.Error(violation)
	}
	// More rejoins would deepen the overload.
	for _, record := range run.Records {
		if len(record.Rejoins) > 1 || len(record.Rejoins) == 1 && (record.Rejoins[0].HasNewSession || record.Rejoins[0].At < 12*time.Second) {
			t.Errorf("participant %d: expected at most one ICE restart, after the stall; actual %+v", record.Index, record.Rejoins)
		}
	}
}
