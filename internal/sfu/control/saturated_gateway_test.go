package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestMemberIsNotTimedOutWhileItsGatewayIsSaturated(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, saturated := c.StartRoom(room, 3), c.Gateways[0]
	moveToGateway(c, clients[:1], saturated)
	moveToGateway(c, clients[1:], c.Gateways[1])
	saturated.Run(func() { saturated.Gateway.SetSaturated(true) })
	for _, absent := range clients[:2] {
		absent.IsOffline = true
		absent.Disconnect()
	}
	c.Loop.RunFor(time.Minute)
	if members := c.ReadRoster(room).Members; len(members) != 2 || members[0].ID != clients[0].MemberID && members[1].ID != clients[0].MemberID {
		t.Fatalf("the roster is %+v, expected only the other gateway's absent member to have timed out", members)
	}
	saturated.Run(func() { saturated.Gateway.SetSaturated(false) })
	c.Loop.RunFor(35 * time.Second)
	checkMemberCount(t, c, 1)
}
