package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestMinorityTakesNoRoomWhenSeveralClientsHaveOutages(t *testing.T) {
	expectedfailure.Mark(t, "without the store, a standby takes two clients' silence for the failure of the other zones")
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 4)
	cutOffStandby(c, false)
	c.Loop.RunFor(500 * time.Millisecond)
	reportSilence(c, c.Gateways[0], clients, 400*time.Millisecond)
	checkTakeoverCount(t, c, 0)
}

func TestMemberWhoReachesOnlyIsolatedGatewayIsKept(t *testing.T) {
	expectedfailure.Mark(t, "the owner cannot learn of resumes at a gateway that reaches no node")
	c := controltest.New(t, controltest.Options{})
	member := startMixedRoom(c, 0)[0]
	member.OnlyGateway = c.Gateways[0]
	member.Disconnect()
	c.Gateways[0].SetIsolation(true, true)
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 2)
}
