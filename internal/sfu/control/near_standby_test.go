package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// The far standby has its proof from the store, before any node of the owner's region has answered it.
func TestFarStandbyLeavesRoomsWithoutMediaToTheNearOne(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 90 * time.Millisecond} {
		c := controltest.New(t, controltest.Options{
			Regions: []string{"us", "eu"}, NodeCount: 6, GatewayCount: 2, ZoneCount: 2,
			RegionRoundTrips: map[[2]string]time.Duration{{"us", "eu"}: roundTrip},
		})
		c.Loop.RunFor(5 * time.Second)
		for index := range 12 {
			client := c.NewClient(fmt.Sprint("room-", index))
			client.Claims.Region, client.Join.IsSignallingOnly = "eu", true
			client.Start()
		}
		c.Loop.RunFor(5 * time.Second)
		crashed, _ := c.GetRoles("room-0")
		roomCount := len(crashed.Node.GetStatus().OwnedRooms)
		crashed.Kill()
		c.Loop.RunFor(2 * time.Second)
		checkTakeoverCount(t, c, uint64(roomCount))
	}
}
