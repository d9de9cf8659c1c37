package checker

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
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

// newPromotionRun is newAudienceRun with a promotion of m1 at 31 s.
func newPromotionRun() *Run {
	run := newAudienceRun()
	final := &run.FinalRosters[0]
	final.Members = slices.Clone(final.Members)
	final.Members[1].IsAudience, final.Version = false, 5
	change := protocol.RosterChange{Version: 5, Kind: protocol.ChangeUpdate, Member: final.Members[1]}
	final.Changes = append(final.Changes, change)
	for index, record := range run.Records {
		if change.Kind = protocol.ChangeJoin; index == 1 {
			change.Kind = protocol.ChangeUpdate
		}
		record.History.Changes = append(record.History.Changes, ObservedChange{At: 31 * second, Change: change})
	}
	run.addCall(scenario.OperationPromote, http.StatusOK)
	return run
}

func TestRosterWithAPromotion(t *testing.T) {
	checkRuns(t, PromiseRoster, newPromotionRun, map[string]runTest{
		"others see a join": {func(*Run) {}, ""},
		"no request":        {func(r *Run) { r.APICalls = nil }, "without a request"},
		"another sees an update": {func(r *Run) {
			r.Records[3].History.Changes[0].Change.Kind = protocol.ChangeUpdate
		}, "m3 saw version 5 with kind update, expected join"},
		"another misses it": {func(r *Run) { r.Records[3].History.Changes = nil }, "m3 never saw version 5"},
	})
	checkRuns(t, PromiseRestrictions, newPromotionRun, map[string]runTest{
		"later read has it": {func(r *Run) { r.addRead(33*second, 5, r.FinalRosters[0].Members...) }, ""},
		"confirmed without an effect": {func(r *Run) {
			*r = *newAudienceRun()
			r.addCall(scenario.OperationPromote, http.StatusOK)
			r.addRead(33*second, 4, r.FinalRosters[0].Members...)
		}, "the read at"},
	})
}

// newDestroyedPromotionRun is newPromotionRun in which the first roster of m1 has its promotion, and the room is destroyed at 40 s.
func newDestroyedPromotionRun() *Run {
	run := newPromotionRun()
	history := &run.Records[1].History
	history.JoinAckAt, history.SnapshotVersion, history.Snapshot, history.Changes = 31*second, 5, run.FinalRosters[0].Members, nil
	run.addStoreLoss()
	run.ExcusesDestroyedRooms, run.DestroyedRooms = true, map[int]time.Duration{0: 40 * second}
	run.FinalRosters[0].Version, run.FinalRosters[0].Members, run.FinalRosters[0].Changes = 0, nil, nil
	for _, record := range run.Records {
		record.EndAt = 45 * second
	}
	return run
}

func TestPromotionInADestroyedRoom(t *testing.T) {
	answerNotFound := func(r *Run, span Span) { r.APICalls[0].Span, r.APICalls[0].Status = span, http.StatusNotFound }
	setMemberID := func(r *Run, id protocol.MemberID) {
		r.Records[1].History.JoinAckAt = scenario.Forever
		for _, index := range []int{0, 2, 3} {
			changes := r.Records[index].History.Changes
			changes[len(changes)-1].Change.Member.ID = id
		}
	}
	checkRuns(t, PromiseRoster, newDestroyedPromotionRun, map[string]runTest{
		"nobody saw the join":          {func(*Run) {}, ""},
		"viewer is not answered":       {func(r *Run) { setMemberID(r, 2) }, ""},
		"no request":                   {func(r *Run) { r.APICalls = nil }, "without a request"},
		"404 after the loss":           {func(r *Run) { answerNotFound(r, Span{29 * second, 41 * second}) }, ""},
		"404 before the loss":          {func(r *Run) { answerNotFound(r, Span{29 * second, 39 * second}) }, "without a request"},
		"request after the promotion":  {func(r *Run) { answerNotFound(r, Span{35 * second, 41 * second}) }, "without a request"},
		"ID is that of another member": {func(r *Run) { setMemberID(r, 3) }, "with kind join, expected update"},
		"ID follows the promotion":     {func(r *Run) { setMemberID(r, 6) }, "presence before it is false"},
		"join is requested too late":   {func(r *Run) { r.Records[1].History.JoinRequestAt = 20 * second }, "is ordered before"},
		"viewer never requests a join": {func(r *Run) { r.Records[1].History.JoinRequestAt = 32 * second }, "before it was requested"},
		"final read lacks the join": {func(r *Run) {
			r.DestroyedRooms, r.FinalRosters = nil, newPromotionRun().FinalRosters
			r.FinalRosters[0].Changes = slices.Delete(r.FinalRosters[0].Changes, 1, 2)
		}, "presence before it is false"},
	})
}
