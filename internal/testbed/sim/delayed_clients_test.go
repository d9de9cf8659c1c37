package sim

import (
	"fmt"
	"testing"
	"time"
)

// The delayed members have the same round trip to every node.
func TestDelayedClientsMoveNoRoom(t *testing.T) {
	for _, roundTrip := range []string{"2800ms", "[1s, 5s]"} {
		t.Run(roundTrip, func(t *testing.T) {
			t.Parallel()
			s, err := newSimulation(buildPlan(t, fmt.Sprintf(`{duration: 60s, cluster: {sfu_nodes: 3},
links: {good: %s, delayed: {rtt: %s, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{count: 6, size: 2, cameras: 0, links: good, join: {over: 1s}},
  {count: 9, size: 2, cameras: 0, links: delayed, join: {start: 3s, over: 5s}}]}`, goodLink, roundTrip)), Options{})
			if err != nil {
				t.Fatal(err)
			}
			for at := 3 * time.Second; at < s.plan.Scenario.Duration; at += time.Second {
				s.scheduler.RunAfter(at, func() {
					for _, node := range s.nodes {
						if status := node.instance.node.GetStatus(); status.Load.HasMediaFault || status.HandoverCount+status.TakeoverCount > 0 {
							t.Errorf("%s at %s: HasMediaFault %t with %d rooms received, expected false and 0",
								node.name, at, status.Load.HasMediaFault, status.HandoverCount+status.TakeoverCount)
						}
					}
				})
			}
			if _, err := s.runPlan(t.Context()); err != nil {
				t.Fatal(err)
			}
		})
	}
}
