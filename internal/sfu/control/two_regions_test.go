package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// checkCallGathersAfterElection cuts off one of two regions with the store's leader, whose replacement takes electionDuration.
func checkCallGathersAfterElection(t *testing.T, electionDuration time.Duration) {
	t.Helper()
	c := controltest.New(t, controltest.Options{
		Regions: regionNames[:2], NodeCount: 4, GatewayCount: 2, RegionRoundTrips: regionRoundTrips,
	})
	c.Loop.RunFor(5 * time.Second)
	clients := joinFromRegions(c, room, "us", "us", "eu", "eu")
	c.Loop.RunFor(3 * time.Second)
	isolated := c.ListRegionProcesses("eu")
	for _, p := range isolated {
		p.IsStoreBlocked = true
	}
	cutOff(c, isolated, false)
	c.IsStoreDown = true
	c.Loop.RunFor(electionDuration)
	c.IsStoreDown = false
	waitForMedia(t, c, 10*time.Second, clients, isolated...)
}

func TestSectionOfACutOffRegionIsTakenOverAfterTheStoresElection(t *testing.T) {
	t.Parallel()
	for _, electionDuration := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		t.Run(electionDuration.String(), func(t *testing.T) { checkCallGathersAfterElection(t, electionDuration) })
	}
}

func TestSectionOfACutOffRegionIsTakenOverAfterASlowElection(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the far standby's grant expires before the store gives its only proof")
	checkCallGathersAfterElection(t, 4*time.Second)
}
