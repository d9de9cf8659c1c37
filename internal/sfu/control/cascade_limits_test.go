package control_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver(t *testing.T) {
	expectedfailure.Mark(t, "heartbeat replies wait on the control loop, which an inheritance beyond the node's CPU delays by over 450 ms")
	c, clients := startLimitedCluster(t, 8, 0, 1.15)
	if result := measureCascade(c, clients, hangAfterStall); result.takeoverCount > 0 {
		t.Fatalf("one hang caused %+v, expected no takeover from a healthy node", result)
	}
}
