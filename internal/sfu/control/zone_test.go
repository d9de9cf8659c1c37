package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRoomHasTwoStandbysAndTheFirstInAnotherZone(t *testing.T) {
	t.Parallel()
	for _, options := range []controltest.Options{{NodeCount: 3, ZoneCount: 2}, {NodeCount: 4, ZoneCount: 3}, {NodeCount: 25, ZoneCount: 2}} {
		c := controltest.New(t, options)
		for index := range 6 {
			name := fmt.Sprint("room-", index)
			c.StartRoom(name, 2)
			c.Loop.RunFor(5 * time.Second)
			owner, first := c.GetRoles(name)
			if count := len(c.ListStandbys(name)); count != 2 || first.Zone == owner.Zone {
				t.Errorf("%d nodes: expected 2 standbys and the first outside %s, actual %d and %s", options.NodeCount, owner.Zone, count, first.Zone)
			}
		}
	}
}
