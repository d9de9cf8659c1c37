package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

// TestAdmissionFollowsMeasuredLoad makes the same joins over 25 s.
func TestSurgeIsAdmittedWithinEgressCapacity(t *testing.T) {
	expectedfailure.Mark(t, "members are admitted before their egress has been measured")
	c := controltest.New(t, controltest.Options{EgressLimit: 200 * bwe.Mbps})
	for _, node := range c.Nodes {
		node.Workers.EgressPerSession = 2 * bwe.Mbps
	}
	clients := startSurge(c, "", slices.Repeat([]int{6}, 50), time.Second, false)
	c.Loop.RunFor(3 * time.Second)
	if count := len(listAdmitted(clients)); count > 200 {
		t.Fatalf("%d joins were admitted, expected at most the 200 that two nodes carry", count)
	}
}
