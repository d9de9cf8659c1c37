package control_test

import "testing"

func TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver(t *testing.T) {
	c, clients := startLimitedCluster(t, 8, 0, 1.15)
	if result := measureCascade(c, clients, hangAfterStall); result.takeoverCount > 0 {
		t.Fatalf("one hang caused %+v, expected no takeover from a healthy node", result)
	}
}
