package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestDistantZonesCauseNoNeedlessTakeover(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 9, GatewayCount: 3, ZoneCount: 3})
	roundTripMillis := [3][3]int{{0, 80, 220}, {80, 0, 150}, {220, 150, 0}}
	processes := slices.Concat(c.Nodes, c.Gateways)
	c.GetExtraDelay = func(source, target *process) time.Duration {
		return time.Duration(roundTripMillis[slices.Index(processes, source)%3][slices.Index(processes, target)%3]) * time.Millisecond / 2
	}
	// The idle processes have time to notice the delay.
	c.Loop.RunFor(5 * time.Second)
	clients := startSurge(c, "", slices.Repeat([]int{6}, 80), 10*time.Second, false)
	c.Loop.RunFor(12 * time.Second)
	waitForMedia(t, c, 5*time.Second, clients)
	checkTakeoverCount(t, c, 0)
	// Each room of the paused node needs one takeover.
	paused := c.Nodes[0]
	roomCount := len(paused.Node.GetStatus().OwnedRooms)
	paused.SetPaused(true)
	waitForMedia(t, c, 5*time.Second, clients, paused)
	c.Loop.RunFor(2 * time.Second)
	checkTakeoverCount(t, c, uint64(roomCount))
}
