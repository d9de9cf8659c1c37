package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startInheritedRoom returns a room of 20 that owner has just taken over.
func startInheritedRoom(t *testing.T) (c *cluster, clients []*client, owner *process) {
	c = controltest.New(t, controltest.Options{NodeCount: 4})
	clients = c.StartRoom(room, 20)
	failed, owner := c.GetRoles(room)
	failed.Kill()
	waitForMedia(t, c, time.Second, clients, failed)
	c.Loop.RunFor(time.Second)
	return c, clients, owner
}

func TestNodeMeasuresItsCPUWhileEveryProbeIsLate(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, WorkerCount: 1})
	startMixedRoom(c, 2)
	node := c.Nodes[0]
	node.Workers.ProbeDelay = 399 * time.Millisecond
	c.Loop.RunEvery(time.Millisecond, func() {
		node.Run(func() { node.Node.HandleEnvelope(c.Gateways[0].Address, &wire.Envelope{Heartbeat: &wire.Heartbeat{}}) })
	})
	c.Loop.RunFor(time.Second)
	node.Workers.CPUPerSession = 0.5
	c.Loop.RunFor(6 * time.Second)
	if utilization := node.Node.GetStatus().CPUUtilization; utilization < 0.5 {
		t.Errorf("CPUUtilization is %.2f, expected at least 0.5", utilization)
	}
}

func TestNewOwnerWhoseFirstStallIsLongIsNotTakenOver(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a first silence of over 450 ms cannot be distinguished from a second failure")
	c, _, owner := startInheritedRoom(t)
	pauseNode(c, owner, 700*time.Millisecond)
	c.Loop.RunFor(time.Second)
	checkTakeoverCount(t, c, 1)
}

// maxDampedGap is the timeout of 450 ms, plus a heartbeat interval and the nomination.
const maxDampedGap = 650 * time.Millisecond

// stallRepeatedly pauses node four times, each time for less than its takeover timeout.
func stallRepeatedly(c *cluster, node *process) {
	for _, duration := range []time.Duration{160 * time.Millisecond, 230 * time.Millisecond, 230 * time.Millisecond, 230 * time.Millisecond} {
		pauseNode(c, node, duration)
		c.Loop.RunFor(1200 * time.Millisecond)
	}
}

func TestOwnerWithSpareCPUIsTakenOverWithinDampedTimeout(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, *process){
		"hang after repeated stalls": func(c *cluster, owner *process) {
			stallRepeatedly(c, owner)
			owner.SetPaused(true)
		},
		"hang after one late reply": func(c *cluster, owner *process) {
			pauseNode(c, owner, 170*time.Millisecond)
			c.Loop.RunFor(300 * time.Millisecond)
			owner.SetPaused(true)
		},
		"inbound isolation": func(_ *cluster, owner *process) { owner.SetIsolation(true, false) },
	} {
		t.Run(name, func(t *testing.T) {
			c, clients, owner := startInheritedRoom(t)
			injectFault(c, owner)
			checkTakeoverCount(t, c, 1)
			waitForMedia(t, c, maxDampedGap, clients, owner)
			checkSessionCount(t, clients, 1)
		})
	}
}
