package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestStandbyThatNoClientCanLearnOfOutwaitsAPauseOfTheOwner(t *testing.T) {
	t.Parallel()
	for pause, expectedCount := range map[time.Duration]uint64{time.Second: 0, 4 * time.Second: 1} {
		c := controltest.New(t, controltest.Options{NodeCount: 5, GatewayCount: 2})
		client := c.NewClient(room)
		client.OnlyGateway = c.Gateways[0]
		c.WaitUntil(time.Second, "the join is confirmed", client.Start().IsConfirmed)
		c.WaitUntilProtected(5*time.Second, room, 1)
		owner, knownStandbys := c.ListOwners(room)[0], c.ListStandbys(room)
		for _, failed := range append(slices.Clone(knownStandbys), c.Gateways[0]) {
			failed.Kill()
		}
		c.Loop.RunFor(4 * time.Second)
		if standbys := c.ListStandbys(room); len(standbys) != 2 {
			t.Fatalf("expected 2 new standbys, actual %d", len(standbys))
		}
		owner.SetPaused(true)
		c.Loop.RunFor(pause)
		owner.SetPaused(false)
		c.Loop.RunFor(time.Second)
		checkTakeoverCount(t, c, expectedCount)
	}
}
