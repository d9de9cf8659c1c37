package control_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "heartbeat replies wait on the control loop, which an inheritance beyond the node's CPU delays by over 450 ms")
	// The bug shows at about half of the seeds.
	for _, offset := range []uint64{0, 1, 5, 6} {
		seed := *clusterSeed + offset
		c, clients := startLimitedClusterWithSeed(t, 8, 0, 1.15, seed)
		if result := measureCascade(c, clients, hangAfterStall); result.takeoverCount > 0 {
			t.Fatalf("seed %d: one hang caused %+v, expected no takeover from a healthy node", seed, result)
		}
	}
}
