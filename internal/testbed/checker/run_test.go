package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func buildMember(index int) protocol.Member {
	return protocol.Member{ID: protocol.MemberID(index + 1), Identity: newTestPlan(index + 1).Participants[index].Identity}
}

// newRosterRun returns a run that keeps every promise. Member i joins at second i+1, as roster version i+1.
func newRosterRun(memberCount int) *Run {
	run := &Run{Plan: newTestPlan(memberCount)}
	var members []protocol.Member
	for index := range memberCount {
		requestAt, version := time.Duration(index+1)*second, uint64(index+1)
		members = append(members, buildMember(index))
		run.announceChange(requestAt+50*millisecond, protocol.RosterChange{Version: version, Kind: protocol.ChangeJoin, Member: members[index]})
		run.Records = append(run.Records, &Record{Index: index, EndAt: time.Minute, LastPacketAt: time.Minute, History: History{
			JoinRequestAt: requestAt, AdmissionRequestAt: requestAt, JoinAckAt: requestAt + 50*millisecond, MemberID: members[index].ID,
			Snapshot: slices.Clone(members), SnapshotVersion: version, LeaveRequestAt: scenario.Forever, LeaveAckAt: scenario.Forever,
		}})
	}
	run.FinalRosters = []FinalRoster{{RequestAt: time.Minute, ReplyAt: time.Minute + second, Version: uint64(memberCount), Members: members}}
	return run
}

// announceChange delivers a change to every member that is present.
func (r *Run) announceChange(at time.Duration, change protocol.RosterChange) {
	for _, record := range r.Records {
		if record.EndAt > at {
			record.History.Changes = append(record.History.Changes, ObservedChange{At: at, Change: change})
		}
	}
}

// removeMember commits the leave of a member at 30 s.
func (r *Run) removeMember(index int, reason protocol.LeaveReason) {
	record, final := r.Records[index], &r.FinalRosters[0]
	final.Version++
	final.Members = slices.DeleteFunc(final.Members, func(member protocol.Member) bool { return member == buildMember(index) })
	record.EndAt = 30 * second
	if reason == protocol.LeaveRequested {
		record.History.LeaveRequestAt, record.History.LeaveAckAt, record.History.LeaveVersion = 30*second, 31*second, final.Version
	}
	r.announceChange(31*second, protocol.RosterChange{Version: final.Version, Kind: protocol.ChangeLeave, Member: buildMember(index), Reason: reason})
}

// deleteRoom has leaveCount members leave, and the final read find no room at the given time.
func (r *Run) deleteRoom(leaveCount int, at time.Duration) {
	for index := range leaveCount {
		r.removeMember(index, protocol.LeaveRequested)
	}
	r.FinalRosters[0] = FinalRoster{RequestAt: at, ReplyAt: at}
}

// restartRoom has two members leave, and the third join as member 1 at the given time.
func (r *Run) restartRoom(at time.Duration) {
	earlier, record, member := newRosterRun(2), r.Records[2], buildMember(2)
	earlier.deleteRoom(2, at)
	earlier.Records[1].History.Changes = nil
	member.ID = 1
	record.EndAt, record.LastPacketAt = at, at
	history := &record.History
	history.JoinRequestAt, history.JoinAckAt, history.MemberID, history.SnapshotVersion, history.Snapshot = at, at, 1, 1, []protocol.Member{member}
	r.Records = []*Record{earlier.Records[0], earlier.Records[1], record}
	r.FinalRosters[0] = FinalRoster{RequestAt: at, ReplyAt: at, Version: 1, Members: history.Snapshot}
}

// addStoreFault records a fault of the named store members, and makes the final read fail.
func (r *Run) addStoreFault(action scenario.Action, target scenario.Target, recoverAt time.Duration, names ...string) {
	r.FinalRosters[0].Error = "deadline exceeded"
	r.Faults = append(r.Faults, Fault{At: 5 * second, RecoverAt: recoverAt, Action: string(action), Target: string(target), Nodes: names, StoreMembers: names})
}

type runTest struct {
	change   func(r *Run)
	expected string
}

func checkRuns(t *testing.T, promise Promise, newRun func() *Run, tests map[string]runTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			run := newRun()
			test.change(run)
			expectViolation(t, &run.Check().Findings, promise, test.expected)
		})
	}
}

func TestRoster(t *testing.T) {
	checkRuns(t, PromiseRoster, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"joins and a leave": {func(r *Run) { r.removeMember(1, protocol.LeaveRequested) }, ""},
		"leaves that nobody else saw": {func(r *Run) {
			for index := range 3 {
				r.removeMember(index, protocol.LeaveRequested)
			}
		}, ""},
		"room is deleted after its retention":            {func(r *Run) { r.deleteRoom(3, 11*time.Minute) }, ""},
		"room is deleted too early":                      {func(r *Run) { r.deleteRoom(3, 10*time.Minute) }, "the final read at version 0"},
		"room is deleted with a member":                  {func(r *Run) { r.deleteRoom(2, time.Hour) }, "the final read at version 0"},
		"room restarts after its retention":              {func(r *Run) { r.restartRoom(11 * time.Minute) }, ""},
		"room restarts too early":                        {func(r *Run) { r.restartRoom(10 * time.Minute) }, "not linearizable"},
		"join that committed without an acknowledgement": {func(r *Run) { r.Records[2].History.JoinAckAt = scenario.Forever }, ""},
		"acknowledged join is lost": {func(r *Run) {
			r.FinalRosters[0].Members = r.FinalRosters[0].Members[:2]
		}, "the read by the final read at version 3, between 60.000s and 61.000s is illegal: it lacks [{3 m2"},
		"store is rolled back": {func(r *Run) {
			r.FinalRosters[0].Members, r.FinalRosters[0].Version = r.FinalRosters[0].Members[:2], 2
		}, "the final read at version 2, between 60.000s and 61.000s is ordered before the join of m2"},
		"acknowledged leave is lost": {func(r *Run) {
			r.removeMember(1, protocol.LeaveRequested)
			r.FinalRosters[0].Members = append(r.FinalRosters[0].Members, buildMember(1))
		}, "wrongly holds [{2 m1"},
		"leave is acknowledged before its commit": {func(r *Run) {
			r.removeMember(1, protocol.LeaveRequested)
			r.Records[1].History.LeaveVersion--
		}, "acknowledged at version 3, but committed at version 4"},
		"members disagree about a version": {func(r *Run) { r.Records[1].History.Changes[0].Change.Member.Name = "other" }, "version 3 is"},
		"stored log disagrees with the members": {func(r *Run) {
			r.FinalRosters[0].Changes = []protocol.RosterChange{{Version: 2, Kind: protocol.ChangeJoin, Member: buildMember(2)}}
		}, "for the final read"},
		"changes out of order": {func(r *Run) { slices.Reverse(r.Records[0].History.Changes) }, "m0 saw version 3 after version 1"},
		"repeated change": {func(r *Run) {
			history := &r.Records[1].History
			history.Changes = append(history.Changes, history.Changes[0])
		}, "m1 saw version 3 after version 3"},
		"member never sees a change": {func(r *Run) { r.Records[1].History.Changes = nil }, "m1 never saw version 3"},
		"snapshot lacks a member":    {func(r *Run) { r.Records[2].History.Snapshot = r.Records[2].History.Snapshot[1:] }, "it lacks [{1 m0"},
		"snapshot lacks its reader":  {func(r *Run) { r.Records[2].History.Snapshot = r.Records[2].History.Snapshot[:2] }, "lacks it as member 3"},
		"retry joins twice": {func(r *Run) {
			r.announceChange(4*second, protocol.RosterChange{Version: 4, Kind: protocol.ChangeJoin, Member: protocol.Member{ID: 4, Identity: "m2"}})
		}, "became members 3 and 4"},
		"order contradicts real time": {func(r *Run) {
			r.Records[0].History.JoinRequestAt, r.Records[0].History.JoinAckAt = 1, 10*second
			r.Records[0].History.Changes[0].At, r.Records[0].History.Changes[1].At = 10*second, 10*second
			r.Records[1].History.JoinRequestAt, r.Records[1].History.JoinAckAt = 9*second, 10*second
			r.Records[1].History.Changes[0].At = 10 * second
		}, "is ordered before the join of m2"},
		"failed final read": {func(r *Run) { r.FinalRosters[0].Error = "deadline exceeded" }, "deadline exceeded"},
		"no final read":     {func(r *Run) { r.FinalRosters = nil }, "no final read"},
		"scenario leaves the store down": {func(r *Run) {
			r.addStoreFault(scenario.ActionKill, scenario.TargetAllStores, scenario.Forever, "a", "b", "c")
		}, ""},
		"scenario leaves a zone with two store members down": {func(r *Run) {
			r.addStoreFault(scenario.ActionKill, scenario.TargetRandomZone, scenario.Forever, "a", "b")
		}, ""},
		"failed final read with one store member in a failed zone": {func(r *Run) {
			r.addStoreFault(scenario.ActionKill, scenario.TargetRandomZone, scenario.Forever, "a")
			r.Faults[0].Nodes = []string{"a", "sfu-0", "gateway-0"}
		}, "deadline exceeded"},
		"failed final read with two faults of one store member": {func(r *Run) {
			r.addStoreFault(scenario.ActionPause, scenario.TargetStoreLeader, scenario.Forever, "a")
			r.addStoreFault(scenario.ActionKill, scenario.TargetRandomZone, scenario.Forever, "a")
		}, "deadline exceeded"},
		"failed final read after a restart of the paused store members": {func(r *Run) {
			r.addStoreFault(scenario.ActionPause, scenario.TargetRandomStore, scenario.Forever, "a", "b")
			r.addStoreFault(scenario.ActionKill, scenario.TargetAllStores, 20*second, "a", "b", "c")
		}, "deadline exceeded"},
		"failed final read with packet loss": {func(r *Run) {
			r.addStoreFault(scenario.ActionPacketLoss, scenario.TargetAllStores, scenario.Forever, "a", "b", "c")
		}, "deadline exceeded"},
		"failed final read with a rate limit": {func(r *Run) {
			r.addStoreFault(scenario.ActionRateLimit, scenario.TargetAllStores, scenario.Forever, "a", "b", "c")
		}, "deadline exceeded"},
		"failed final read with a fault that affects only clients": {func(r *Run) {
			r.addStoreFault(scenario.ActionIsolateClients, scenario.TargetAllStores, scenario.Forever, "a", "b", "c")
		}, "deadline exceeded"},
	})
}

func TestRosterWithManyConcurrentJoins(t *testing.T) {
	run := newRosterRun(300)
	run.FinalRosters[0].RequestAt, run.FinalRosters[0].ReplyAt = time.Hour, time.Hour
	for _, record := range run.Records {
		record.History = History{
			JoinAckAt: second, MemberID: record.History.MemberID, Snapshot: run.FinalRosters[0].Members, SnapshotVersion: 300,
			LeaveRequestAt: scenario.Forever, LeaveAckAt: scenario.Forever,
		}
	}
	expectViolation(t, &run.Check().Findings, PromiseRoster, "")
	run.FinalRosters[0].Members = run.FinalRosters[0].Members[1:]
	expectViolation(t, &run.Check().Findings, PromiseRoster, "it lacks [{1 m0")
}

func TestDroppedCalls(t *testing.T) {
	checkRuns(t, PromiseDroppedCalls, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"requested leave":          {func(r *Run) { r.removeMember(1, protocol.LeaveRequested) }, ""},
		"removal":                  {func(r *Run) { r.removeMember(1, protocol.LeaveRemoved) }, `member 2 with reason "removed"`},
		"timeout on a usable link": {func(r *Run) { r.removeMember(1, protocol.LeaveTimeout) }, `member 2 with reason "timeout"`},
		"timeout in an outage of the member's link": {func(r *Run) {
			r.Plan.Participants[1].Up.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: 5 * second}}
			r.removeMember(1, protocol.LeaveTimeout)
		}, ""},
		"timeout 19 s after an outage of 11 s": {func(r *Run) {
			r.Plan.Participants[1].Up.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: second}, {At: 12 * second, Rate: bwe.Mbps}}
			r.removeMember(1, protocol.LeaveTimeout)
		}, `member 2 with reason "timeout"`},
		"timeout on a slow link that carries audio": {func(r *Run) {
			r.Plan.Participants[1].Up.Rate = scenario.RateSchedule{{Rate: 250 * bwe.Kbps}}
			r.removeMember(1, protocol.LeaveTimeout)
		}, `member 2 with reason "timeout"`},
		"fatal error":          {func(r *Run) { r.Records[1].History.CloseError = "no-capacity: full" }, "no-capacity: full"},
		"media stops for good": {func(r *Run) { r.Records[1].LastPacketAt = 20 * second }, "in the last 40.000s"},
		"rejoin never completes": {func(r *Run) {
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second, IsImmediate: true, OfferAt: 21 * second, EndAt: scenario.Forever}}
		}, "rejoin at 20.000s never ended"},
		"rejoin whose request waits for ever": {func(r *Run) {
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second, EndAt: scenario.Forever}}
		}, "rejoin at 20.000s never ended"},
		"SDK reports the end of a rejoin without a packet after the offer": {func(r *Run) {
			r.Records[1].LastPacketAt = 50 * second
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second, IsImmediate: true, OfferAt: 51 * second, EndAt: 52 * second, HasNewSession: true}}
		}, "rejoin at 20.000s never ended"},
		"rejoin completes": {func(r *Run) {
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second, IsImmediate: true, OfferAt: 21 * second, EndAt: 22 * second}}
		}, ""},
	})
}
