package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// The model's client answers the standby within 40 ms. At a round trip of 400 ms, those are responses to earlier checks.
func TestResponsesSoonerThanARoundTripCauseNoTakeover(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.NewClient(room)
	member.ReportedRoundTrip = 400 * time.Millisecond
	member.Start()
	c.WaitUntilProtected(2*time.Second, room, 1)
	c.Loop.RunFor(3 * time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsEgressBlocked = true
	c.Loop.RunFor(550 * time.Millisecond)
	checkTakeoverCount(t, c, 0)
	waitForMedia(t, c, 400*time.Millisecond, []*client{member}, owner)
}
