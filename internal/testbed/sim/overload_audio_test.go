package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/sim/cpu"
)

// Each node carries its share at full quality with about 80% of its CPU, until the cost of a packet triples.
func TestSuddenOverloadOfEveryNodeCostsNoAudio(t *testing.T) {
	t.Parallel()
	for seed := range 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkSuddenOverload(t, seed)
		})
	}
}

func checkSuddenOverload(t *testing.T, seed int) {
	s, err := newSimulation(buildPlan(t, `{seed: `+strconv.Itoa(seed)+`, duration: 20s, cluster: {sfu_nodes: 3, zones: 3, node_cores: 0.1},
links: {good: `+goodLink+`}, rooms: [{count: 18, size: 6, links: good, join: {over: 2s}}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	costs := cpu.NativeCosts
	s.costs = &costs
	s.scheduler.NewTimer(func() { costs.Packet *= 3 }).SetAt(startTime.Add(10 * time.Second))
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	result := report.Build(run, report.Driver{Name: "sim"})
	checkRange(t, "audio loss", *result.AudioLoss.Mean, 0, 0.01)
	checkRange(t, "takeovers", float64(result.Failover.SpuriousTakeovers), 0, 0)
	checkRange(t, "new sessions", float64(result.Failover.NewSessions), 0, 0)
}
