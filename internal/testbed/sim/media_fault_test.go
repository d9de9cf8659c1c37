package sim

import (
	"fmt"
	"testing"
	"time"
)

// The estimators discard heavy loss as outages, so no session reports it as its loss rate.
func TestNodeThatLosesMostOfItsMediaIsEmptiedAndReturns(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 36s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{count: 6, size: 3, cameras: 0, links: good, join: {over: 1s}}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	faulty := s.nodes[0]
	s.scheduler.RunAfter(5*time.Second, func() { faulty.egress.dropProbability = 0.75 })
	s.scheduler.RunAfter(15*time.Second, func() {
		if status := faulty.instance.node.GetStatus(); status.IsReady || status.ParticipantCount > 0 {
			t.Errorf("after 10 s of loss: ready %t with %d participants, expected false and 0", status.IsReady, status.ParticipantCount)
		}
		faulty.egress.dropProbability = 0
	})
	if _, err := s.runPlan(t.Context()); err != nil {
		t.Fatal(err)
	}
	if !faulty.instance.node.GetStatus().IsReady {
		t.Error("the node is not ready 21 s after its repair")
	}
}

func TestLossOnTheClientsLinksTakesNoNodeOutOfService(t *testing.T) {
	for name, link := range map[string]string{
		"loss":    `loss: 25%, down: {rate: 2Mbps}`,
		"policer": `loss: 10%, down: {steps: [[0s, 2Mbps], [5s, 120kbps]], policer: 100ms}`,
		"queue":   `loss: 10%, down: {steps: [[0s, 2Mbps], [5s, 100kbps], [9s, 2Mbps]], repeat: 10s}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := newSimulation(buildPlan(t, fmt.Sprintf(`{duration: 40s, cluster: {sfu_nodes: 3}, links: {venue: {rtt: 80ms, synchronized: true, %s, up: {rate: 2Mbps}}},
rooms: [{count: 3, size: 4, cameras: 1, links: venue, join: {over: 1s}}]}`, link)), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := s.runPlan(t.Context()); err != nil {
				t.Fatal(err)
			}
			for _, node := range s.nodes {
				if status := node.instance.node.GetStatus(); !status.IsReady || status.HandoverCount > 0 {
					t.Errorf("%s: ready %t with %d rooms received, expected true and 0", node.name, status.IsReady, status.HandoverCount)
				}
			}
		})
	}
}
