package checker

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestStrictFailover(t *testing.T) {
	addRequest := func(r *Run, requestDelay, audioGap time.Duration) {
		r.addRejoin(faultAt + 800*millisecond)
		r.Records[0].Rejoins[0].RequestAt, r.Records[0].AudioArrivals = faultAt+requestDelay, buildArrivals(audioGap)
	}
	pauseTile := func(r *Run, duration time.Duration) {
		r.Records[0].Tiles[1].Pauses = []Pause{{Span{faultAt, faultAt + duration}, protocol.PauseOverload}}
	}
	for name, test := range map[string]runTest{
		"media in time":      {func(*Run) {}, ""},
		"request in time":    {func(r *Run) { addRequest(r, second, 6*second) }, ""},
		"request that waits": {func(r *Run) { addRequest(r, 1010*millisecond, 4*second) }, "a rejoin came at 21.010s"},
		"notice without a request": {func(r *Run) {
			addRequest(r, 0, 2*second)
			r.Records[0].Rejoins[0].RequestAt = 0
		}, "a rejoin came at never"},
		"cancelled request": {func(r *Run) {
			addRequest(r, 800*millisecond, 2*second)
			r.Records[0].Rejoins[0].IsCancelled, r.Records[0].Rejoins[0].CancelledAt = true, faultAt+2*second
		}, "a rejoin came at never"},
		"slow rejoin": {func(r *Run) { addRequest(r, second, 6010*millisecond) }, "missing for 5.010s"},
		"slow rejoin while two processes have failed": {func(r *Run) {
			addRequest(r, second, 9*second)
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second})
		}, ""},
		"slow rejoin after the second process has returned": {func(r *Run) {
			addRequest(r, second, 9010*millisecond)
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second})
		}, "missing for 5.010s"},
		"picture in a tile that resumes in time": {func(r *Run) { pauseTile(r, 3*second) }, ""},
		"picture in a tile that stays paused":    {func(r *Run) { pauseTile(r, 3010*millisecond) }, "2 of 2 tiles were owed"},
	} {
		t.Run(name, func(t *testing.T) {
			run := newFailoverRun()
			run.Plan.Scenario = &scenario.Scenario{Cluster: scenario.Cluster{SFUNodes: 3, Gateways: 2}}
			test.change(run)
			verdict := run.Check()
			expectViolation(t, &verdict.Findings, PromiseFailover, "")
			expectViolation(t, run.CheckStrictFailover(verdict), PromiseFailover, test.expected)
		})
	}
}
