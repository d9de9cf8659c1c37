package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestDrainedRegionSuspendsNoTimeout(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 2, 0)
	clients := joinFromRegions(c, "room", "us", "us")
	for _, process := range c.ListRegionProcesses("in") {
		if process.Node != nil {
			c.Gateways[0].Run(func() { c.Gateways[0].Gateway.DrainNode(process.Address, func(*protocol.Error) {}) })
		}
	}
	c.Loop.RunFor(10 * time.Second)
	clients[1].IsOffline = true
	clients[1].Disconnect()
	c.WaitUntil(40*time.Second, "the absent member times out", func() bool { return len(c.ReadRoster("room").Members) == 1 })
}
