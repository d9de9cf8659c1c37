package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startClientAt connects a client to gateway. Unless isPinned, its later connections may use any gateway.
func startClientAt(c *cluster, gateway *process, isPinned, isSignallingOnly bool) *client {
	member := c.NewClient(room)
	member.OnlyGateway, member.Join.IsSignallingOnly = gateway, isSignallingOnly
	if member.Start(); !isPinned {
		member.OnlyGateway = nil
	}
	return member
}

// checkNoResumeAfterLeave sends resumes to Gateways[0] at the acknowledgement of the leave, and 10 s later.
func checkNoResumeAfterLeave(t *testing.T, c *cluster, leaving *client) {
	t.Helper()
	leaving.Leave()
	c.WaitUntil(25*time.Second, "the leave is acknowledged", func() bool { return leaving.HasLeft })
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], leaving)
	c.Loop.RunFor(10 * time.Second)
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], leaving)
}

func TestUnclaimedOwnerConfirmsNoResumeAfterALeaveAtThePreviousOwner(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount, otherCount, otherGatewayIndex int
		isReset, isSignallingOnly                bool
		delay                                    time.Duration
	}{
		{2, 0, 1, false, false, 100 * time.Millisecond},
		{2, 0, 1, true, false, 9 * time.Second},
		{2, 2, 1, false, true, 100 * time.Millisecond},
		{2, 2, 1, true, true, 2 * time.Second},
		{2, 2, 1, false, false, 20 * time.Second},
		{4, 1, 0, true, false, 2 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: test.nodeCount, ZoneCount: 1, GatewayCount: 3})
			for range test.otherCount {
				startClientAt(c, c.Gateways[test.otherGatewayIndex], test.otherGatewayIndex == 1, false)
			}
			leaving := startClientAt(c, c.Gateways[1], true, test.isSignallingOnly)
			c.Loop.RunFor(3 * time.Second)
			cutOffStandby(c, test.isReset)
			c.Loop.RunFor(test.delay)
			checkNoResumeAfterLeave(t, c, leaving)
		})
	}
}

func TestUnclaimedOwnerWithMostNodesConfirmsNoResumeAfterALeave(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 3, ZoneCount: 3})
	leaving := startClientAt(c, c.Gateways[1], true, true)
	c.Loop.RunFor(3 * time.Second)
	side := append(c.ListStandbys(room), c.Gateways[0])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, false)
	checkNoResumeAfterLeave(t, c, leaving)
}

// Gateways[0] reaches only the previous owner, so only Gateways[1] learns of the claim.
func TestOwnerWithoutStandbysAndStoreLearnsOfAClaimFromAnotherGateway(t *testing.T) {
	t.Parallel()
	for _, hasGatewayReset := range []bool{false, true} {
		t.Run(fmt.Sprintf("gateway reset %t", hasGatewayReset), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 3})
			leaving := startClientAt(c, c.Gateways[1], true, true)
			c.Loop.RunFor(3 * time.Second)
			owner, _ := c.GetRoles(room)
			standbys := c.ListStandbys(room)
			owner.IsStoreBlocked = true
			owner.SetBlockedPeers(standbys...)
			c.Gateways[0].SetBlockedPeers(standbys...)
			if hasGatewayReset {
				owner.RefusedPeers = slices.Clone(c.Gateways[1:])
			}
			c.Loop.RunAfter(time.Second, func() { owner.RefusedPeers = nil })
			if !hasGatewayReset {
				pauseNode(c, owner, 300*time.Millisecond)
			}
			checkNoResumeAfterLeave(t, c, leaving)
		})
	}
}
