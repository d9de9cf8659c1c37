package checker

import (
	"testing"
	"time"
)

func TestRevivalInADestroyedRoom(t *testing.T) {
	// The removal is answered at 32 s.
	reviveMember := func(r *Run, status int, lossAt time.Duration) {
		r.addRemoval(status)
		r.addStoreLoss()
		r.Plan.Scenario.Cluster.Gateways = 2
		r.Faults[0].At, r.Faults[0].RecoverAt = lossAt, lossAt+second
		r.ExcusesDestroyedRooms, r.DestroyedRooms = true, map[int]time.Duration{0: lossAt}
		r.addRead(40*second, 3, buildMember(0), buildMember(1), buildMember(2))
	}
	checkRuns(t, PromiseRestrictions, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"enforced removal":    {func(r *Run) { reviveMember(r, 200, 34*second) }, "the read at 40.000s lists"},
		"pending removal":     {func(r *Run) { reviveMember(r, 202, 34*second) }, ""},
		"loss right after it": {func(r *Run) { reviveMember(r, 200, 32500*millisecond) }, ""},
		"loss of one gateway": {func(r *Run) {
			reviveMember(r, 200, 34*second)
			r.Faults = append(r.Faults, Fault{At: 34 * second, RecoverAt: 35 * second, Action: "kill", Nodes: []string{"gateway-0"}})
		}, "the read at 40.000s lists"},
		"loss of every gateway": {func(r *Run) {
			reviveMember(r, 200, 34*second)
			r.Faults = append(r.Faults, Fault{At: 34 * second, RecoverAt: 35 * second, Action: "kill", Nodes: []string{"gateway-0", "gateway-1"}})
		}, ""},
	})
}
