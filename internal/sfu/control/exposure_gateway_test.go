package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestEndIsConfirmedIfAGatewayExitsBetweenTwoNodeCrashes(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	member := startMixedRoom(c, 0)[0]
	owner, standby := c.GetRoles(room)
	for _, p := range []*process{standby, c.Gateways[0], owner} {
		p.Kill()
		c.Loop.RunFor(10 * time.Second)
	}
	checkOperationCode(t, c, "end", member, "")
}

func TestEndIsConfirmedIfAGatewayStartsJustAfterAStandbyCrash(t *testing.T) {
	t.Parallel()
	c, clients, _ := startAudioCall(t, controltest.Options{NodeCount: 4, ZoneCount: 3, GatewayCount: 3})
	c.Gateways[0].Kill()
	c.Gateways[2].Kill()
	c.Loop.RunFor(15 * time.Second)
	_, standby := c.GetRoles(room)
	standby.Kill()
	c.Loop.RunFor(2 * time.Second)
	c.Gateways[2].Restart()
	c.Loop.RunFor(time.Second)
	checkOperationCode(t, c, "end", clients[0], "")
}
