package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// measureWorkers returns the summed busy time and shedding level of the running nodes' workers.
func (s *simulation) measureWorkers() (busyTime time.Duration, level float64) {
	for _, node := range s.nodes {
		if node.instance != nil {
			for _, reply := range node.instance.node.GetStatus().Workers {
				busyTime, level = busyTime+reply.BusyTime, level+reply.SheddingLevel
			}
		}
	}
	return busyTime, level
}

// The room's worker needs twice its CPU from the takeover at 10 s until 26 s.
func TestNewOwnerShedsOverloadAndRecovers(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 40s, cluster: {sfu_nodes: 2}, links: {good: `+goodLink+`},
rooms: [{size: 6, links: good, join: {over: 1s}}], faults: [{at: 10s, action: kill, target: "sfu:busiest"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	runAt := func(seconds int, callback func()) {
		s.scheduler.NewTimer(callback).SetAt(startTime.Add(time.Duration(seconds) * time.Second))
	}
	// measureSpan passes the utilization of four seconds, and the shedding level at their end.
	measureSpan := func(endSeconds int, handle func(utilization, level float64)) {
		var startBusyTime time.Duration
		runAt(endSeconds-4, func() { startBusyTime, _ = s.measureWorkers() })
		runAt(endSeconds, func() {
			busyTime, level := s.measureWorkers()
			handle((busyTime-startBusyTime).Seconds()/4, level)
		})
	}
	var fullUtilization float64
	measureSpan(9, func(utilization, _ float64) { fullUtilization = utilization })
	runAt(10, func() { s.cpuPerPacket = time.Duration(2 / fullUtilization * float64(defaultCPUPerPacket)) })
	measureSpan(26, func(utilization, level float64) {
		if s.cpuPerPacket = defaultCPUPerPacket; utilization < 0.7 || utilization > 1 {
			t.Errorf("utilization in overload: expected 0.7 to 1, actual %.2f at shedding level %.1f", utilization, level)
		}
	})
	measureSpan(39, func(utilization, level float64) {
		if level != 0 || utilization < 0.9*fullUtilization {
			t.Errorf("after the overload: expected level 0 and utilization %.4f, actual %.1f and %.4f", fullUtilization, level, utilization)
		}
	})
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	verdict, result := run.Check(), report.Build(run, report.Driver{Name: "sim"})
	for _, violation := range slices.Concat(verdict.Listed[:]...) {
		t.Error(violation)
	}
	checkNoRejoin(t, verdict)
	// The takeover's gap is about 2% of the run.
	if stall, audioLoss := *result.VideoStall.Mean, *result.AudioLoss.Mean; stall > 0.04 || audioLoss > 0.02 {
		t.Errorf("expected at most 4%% stall and 2%% audio loss, actual %.4f and %.4f", stall, audioLoss)
	}
}

func TestOverloadedNewOwnerSendsEachTileAPicture(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 20s, cluster: {sfu_nodes: 2}, links: {good: `+goodLink+`},
rooms: [{size: 16, links: good}], faults: [{at: 12s, action: kill, target: "sfu:busiest"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.cpuPerPacket = 600 * time.Microsecond
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	failovers := run.Check().Failovers
	if len(failovers) != 16 {
		t.Fatalf("expected 16 affected receivers, actual %d", len(failovers))
	}
	for _, failover := range failovers {
		if failover.HasRejoined || failover.VideoGap > 2*time.Second {
			t.Errorf("%s: expected no rejoin and a video gap of at most 2s, actual %t and %s", failover.Subject.Identity, failover.HasRejoined, failover.VideoGap)
		}
	}
}
