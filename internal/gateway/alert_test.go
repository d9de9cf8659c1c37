package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// maxDetectionTime is a heartbeat interval, the node timeout, and a tick for each.
const maxDetectionTime = 550 * time.Millisecond

func startLargeCluster(t *testing.T, gatewayCount int, seed uint64) *controltest.Cluster {
	c := controltest.New(t, controltest.Options{NodeCount: 40, GatewayCount: gatewayCount, ZoneCount: 3, Seed: seed})
	c.Loop.RunFor(3*time.Second + time.Duration(seed)*37*time.Millisecond)
	return c
}

func haveNodeCount(gateways []*controltest.Process, count int) bool {
	return !slices.ContainsFunc(gateways, func(process *controltest.Process) bool { return process.Gateway.GetStatus().NodeCount != count })
}

func TestHeartbeatsToANodeDoNotGrowWithTheGateways(t *testing.T) {
	const duration = 10 * time.Second
	for _, gatewayCount := range []int{2, 5, 20} {
		c := startLargeCluster(t, gatewayCount, 1)
		for _, process := range c.Gateways {
			process.SentCount = 0
		}
		c.Loop.RunFor(duration)
		var rate float64
		for _, process := range c.Gateways {
			rate += float64(process.SentCount) / duration.Seconds() / float64(len(c.Nodes))
		}
		if rate < 9 || rate > 13 {
			t.Errorf("%d gateways send each node %.1f messages a second, expected 10, and a few more that fill the gaps between slots", gatewayCount, rate)
		}
	}
}

func TestEveryGatewayDetectsHungNodesInTime(t *testing.T) {
	for seed := range uint64(6) {
		for _, hungCount := range []int{1, 13} {
			c := startLargeCluster(t, 20, seed)
			for _, node := range c.Nodes[:hungCount] {
				node.SetPaused(true)
			}
			c.WaitUntil(maxDetectionTime, "every gateway has given up the hung nodes", func() bool { return haveNodeCount(c.Gateways, len(c.Nodes)-hungCount) })
		}
	}
}

func TestIsolatedGatewayDetectsItInTimeAndMisleadsNoOther(t *testing.T) {
	c := startLargeCluster(t, 20, 1)
	c.Gateways[0].SetIsolation(true, false)
	c.WaitUntil(maxDetectionTime, "the isolated gateway has given up every node", func() bool {
		if !haveNodeCount(c.Gateways[1:], len(c.Nodes)) {
			t.Fatal("another gateway has given up a node")
		}
		return haveNodeCount(c.Gateways[:1], 0)
	})
}

func TestLateRepliesDoNotMultiplyTheHeartbeats(t *testing.T) {
	const nodeCount, groupCount, pause, maxRate = 240, 4, 150 * time.Millisecond, 25
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, GatewayCount: 20})
	// runOverloaded pauses half of the nodes at any time, and returns the gateways' messages for each node and second.
	runOverloaded := func(stepCount int) (rate float64) {
		for _, process := range c.Gateways {
			process.SentCount = 0
		}
		for step := range stepCount {
			for index, node := range c.Nodes {
				node.SetPaused((index+step)%groupCount < groupCount/2)
			}
			c.Loop.RunFor(pause / 2)
		}
		for _, process := range c.Gateways {
			rate += float64(process.SentCount) / nodeCount / (float64(stepCount) * pause.Seconds() / 2)
		}
		return rate
	}
	runOverloaded(80)
	if rate := runOverloaded(40); rate > maxRate {
		t.Errorf("the gateways send each node %.1f messages a second, expected at most %d", rate, maxRate)
	}
}
