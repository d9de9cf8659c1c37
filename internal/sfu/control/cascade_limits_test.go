package control_test

import (
	"testing"
)

func TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver(t *testing.T) {
	t.Parallel()
	for _, offset := range []uint64{0, 1, 5, 6} {
		seed := *clusterSeed + offset
		c, clients := startLimitedClusterWithSeed(t, 8, 0, 1.15, seed)
		if result := measureCascade(c, clients, hangAfterStall); result.takeoverCount > 0 {
			t.Fatalf("seed %d: one hang caused %+v, expected no takeover from a healthy node", seed, result)
		}
	}
}
