package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestTokensExpireByTheCorrectedClock(t *testing.T) {
	c := controltest.New(t, controltest.Options{GatewayCount: 1})
	for _, clockError := range []time.Duration{controltest.TokenLifetime + 5*time.Minute, 0} {
		c.Gateways[0].SetClockError(clockError)
		member := c.NewClient(room).Start()
		c.Loop.RunFor(time.Second)
		if hasJoined := member.MemberID != 0; hasJoined != (clockError == 0) {
			t.Errorf("clock %s ahead: member ID is %d, with errors %v", clockError, member.MemberID, member.Errors)
		}
	}
}

func TestClockSkewDoesNotEndTheWaitForASilentNode(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	for _, node := range c.Nodes {
		node.SetClockError(-time.Hour)
	}
	c.Gateways[0].SetClockError(time.Hour)
	owner.SetPaused(true)
	loseStore(c, memstore.New())
	c.Loop.RunFor(10 * time.Second)
	c.Gateways[1].SetClockError(2 * time.Hour)
	c.Loop.RunFor(10 * time.Second)
	if committed, err := readThroughGateway(c, c.Gateways[1]); err == nil {
		t.Errorf("read %+v 20 s after the loss, expected the gateways to wait for the paused owner", committed)
	}
}
