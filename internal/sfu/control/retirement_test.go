package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkLostNodes(t *testing.T, c *cluster, expected ...string) {
	t.Helper()
	for _, process := range c.Gateways {
		var actual []string
		for _, node := range process.Gateway.GetStatus().LostNodes {
			actual = append(actual, node.Name)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%s lists the lost nodes %q, expected %q", process.Address, actual, expected)
		}
	}
}

func TestLostNodeIsListedUntilItIsRetired(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	stopNodes(c, c.Nodes[0])
	drainNode(c, c.Nodes[1])
	c.Nodes[2].Kill()
	c.Nodes[3].SetPaused(true)
	c.Loop.RunFor(3 * time.Minute)
	c.Gateways[0].Restart()
	c.Loop.RunFor(2 * time.Second)
	checkLostNodes(t, c, "sfu-2", "sfu-3")
	c.Nodes[2].Restart()
	c.RetireNodes(c.Nodes[3])
	c.Loop.RunFor(time.Second)
	checkLostNodes(t, c)
}

func TestExitDuringAStoreOutageRetiresTheNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.IsStoreDown = true
	stopNodes(c, c.Nodes[0])
	c.IsStoreDown = false
	c.Loop.RunFor(2 * time.Second)
	checkLostNodes(t, c)
}

func TestRetirementOfAZoneSparesItsRunningNodes(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 2})
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	c.Loop.RunFor(time.Second)
	for _, test := range []struct {
		selector      gateway.NodeSelector
		expectedCount int
		expectedCode  protocol.ErrorCode
	}{
		{gateway.NodeSelector{Zone: "zone-0"}, 2, ""},
		{gateway.NodeSelector{Zone: "zone-0"}, 2, ""},
		{gateway.NodeSelector{Node: "sfu-4"}, 0, protocol.ErrorBadRequest},
		{gateway.NodeSelector{Zone: "zone-2"}, 0, protocol.ErrorNotFound},
	} {
		actualCount, actualCode := -1, protocol.ErrorCode("")
		c.Gateways[0].Run(func() {
			c.Gateways[0].Gateway.RetireNodes(test.selector, func(retired []gateway.NodeIdentity, err *protocol.Error) {
				if actualCount = len(retired); err != nil {
					actualCode = err.Code
				}
			})
		})
		if c.Loop.RunFor(time.Second); actualCount != test.expectedCount || actualCode != test.expectedCode {
			t.Errorf("%+v: %d nodes with code %q, expected %d with %q", test.selector, actualCount, actualCode, test.expectedCount, test.expectedCode)
		}
	}
	checkLostNodes(t, c, "sfu-1")
}

func TestRetiredNodeThatStillRunsReturnsAsANewProcess(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	waitForMedia(t, c, 3*time.Second, clients, owner)
	c.RetireNodes(owner)
	owner.SetPaused(false)
	waitForNodeRecordCount(c, 3)
	c.WaitUntil(10*time.Second, "the node is a standby again", func() bool { return slices.Contains(c.ListStandbys(room), owner) })
	checkLostNodes(t, c)
	checkRoomWorks(t, c, clients)
}

func TestRecordOfARetiredNodeIsDeleted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, GatewayCount: 1})
	stopNodes(c, c.Nodes[0])
	c.Loop.RunFor(24 * time.Hour)
	checkKeyCount(t, c, schema.NodePrefix, 0)
	checkKeyCount(t, c, schema.GetRingKey(c.Nodes[0].Address), 0)
}
