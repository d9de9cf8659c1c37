package checker

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

// newAudienceRun is newRosterRun(4) with m1 in the audience, and a final read that has the log.
func newAudienceRun() *Run {
	run := newRosterRun(4)
	final := &run.FinalRosters[0]
	run.Plan.Participants[1].IsAudience, final.Members[1].IsAudience = true, true
	for index, member := range final.Members {
		final.Changes = append(final.Changes, protocol.RosterChange{Version: uint64(member.ID), Kind: protocol.ChangeJoin, Member: member})
		history := &run.Records[index].History
		history.Snapshot = listVisibleMembers(final.Members[:index+1], member.ID)
		history.Changes = slices.DeleteFunc(history.Changes, func(observed ObservedChange) bool { return observed.Change.Version == 2 })
	}
	return run
}

func TestRosterWithAnAudience(t *testing.T) {
	checkRuns(t, PromiseRoster, newAudienceRun, map[string]runTest{
		"only the audience is skipped": {func(*Run) {}, ""},
		"listed change is skipped": {func(r *Run) {
			r.Records[0].History.Changes = r.Records[0].History.Changes[1:]
		}, "m0 saw version 4 after version 1"},
		"audience misses a listed change": {func(r *Run) { r.Records[1].History.Changes = nil }, "m1 never saw version 3"},
		"change of the audience is sent to another": {func(r *Run) {
			history := &r.Records[0].History
			history.Changes = slices.Insert(history.Changes, 0, ObservedChange{At: 3 * second, Change: r.FinalRosters[0].Changes[1]})
		}, "concerns another member of the audience"},
		"snapshot has the audience": {func(r *Run) { r.Records[3].History.Snapshot = r.FinalRosters[0].Members }, "wrongly holds [{2 m1"},
		"acknowledged join of the audience is lost": {func(r *Run) {
			r.FinalRosters[0].Members = slices.Delete(r.FinalRosters[0].Members, 1, 2)
		}, "it lacks [{2 m1"},
		"member without the claim is hidden": {func(r *Run) { r.Plan.Participants[1].IsAudience = false }, "lacks it as member 2"},
	})
}
