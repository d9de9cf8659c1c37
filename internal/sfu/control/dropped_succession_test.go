package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestSuccessorOfADroppedHolderConfirmsNoResumeWithoutAMajority(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"drain", "restart"} {
		t.Run(fault, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
			clients := startMixedRoom(c, 0)
			moveToGateway(c, clients, c.Gateways[1])
			member, second := clients[0], c.ListStandbys(room)[1]
			owner, first := cutOffStandby(c, false)
			second.IsStoreBlocked = true
			cutOff(c, []*process{first, second, c.Gateways[0]}, false)
			c.Loop.RunFor(10 * time.Second)
			if fault == "drain" {
				first.Run(func() { first.Node.Drain(func() {}) })
			} else {
				first.Restart()
			}
			c.WaitUntil(30*time.Second, "the second standby owns the room", func() bool {
				_, isOwner := second.FindRoom(room)
				return isOwner
			})
			first.Kill()
			first.IsStoreBlocked = false
			first.SetBlockedPeers()
			cutOff(c, []*process{second, c.Gateways[0]}, false)
			first.Restart()
			c.Loop.RunFor(8 * time.Second)
			restartNodeAfter(c, owner, 0)
			member.IsOffline = true
			member.Disconnect()
			runOperation(c, "remove", member)
			checkMemberCount(t, c, 1)
			member.IsOffline, member.OnlyGateway = false, c.Gateways[0]
			for range 1000 {
				if c.Loop.RunFor(10 * time.Millisecond); member.IsConfirmed() {
					t.Fatal("the removed member has resumed at the cut-off gateway")
				}
			}
		})
	}
}
