package checker

import (
	"net/netip"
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
		run.announce(requestAt+50*millisecond, protocol.RosterChange{Version: version, Kind: protocol.ChangeJoin, Member: members[index]})
		run.Records = append(run.Records, &Record{Index: index, EndAt: time.Minute, LastPacketAt: time.Minute, History: History{
			JoinRequestAt: requestAt, AdmissionRequestAt: requestAt, JoinAckAt: requestAt + 50*millisecond, MemberID: members[index].ID,
			Snapshot: slices.Clone(members), SnapshotVersion: version, LeaveRequestAt: scenario.Forever, LeaveAckAt: scenario.Forever,
		}})
	}
	run.FinalRosters = []FinalRoster{{RequestAt: time.Minute, ReplyAt: time.Minute + second, Version: uint64(memberCount), Members: members}}
	return run
}

// announce delivers a change to every member that is present.
func (r *Run) announce(at time.Duration, change protocol.RosterChange) {
	for _, record := range r.Records {
		if record.EndAt > at {
			record.History.Changes = append(record.History.Changes, ObservedChange{at, change})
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
	r.announce(31*second, protocol.RosterChange{Version: final.Version, Kind: protocol.ChangeLeave, Member: buildMember(index), Reason: reason})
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
			r.announce(4*second, protocol.RosterChange{Version: 4, Kind: protocol.ChangeJoin, Member: protocol.Member{ID: 4, Identity: "m2"}})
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
			r.FinalRosters[0].Error = "deadline exceeded"
			r.Faults = []Fault{{At: 5 * second, RecoverAt: scenario.Forever, Target: "store:all", Nodes: []string{"a", "b", "c"}}}
		}, ""},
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
			r.Plan.Participants[1].Up.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: 10 * second}}
			r.removeMember(1, protocol.LeaveTimeout)
		}, ""},
		"fatal error":          {func(r *Run) { r.Records[1].History.CloseError = "no-capacity: full" }, "no-capacity: full"},
		"media stops for good": {func(r *Run) { r.Records[1].LastPacketAt = 20 * second }, "in the last 40.000s"},
		"rejoin never completes": {func(r *Run) {
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second}}
			r.Records[1].Paths = []Path{{At: 4 * second}, {At: 21 * second}}
		}, "rejoin at 20.000s never yielded"},
		"rejoin completes": {func(r *Run) {
			r.Records[1].Rejoins = []Rejoin{{At: 20 * second}}
			r.Records[1].Paths = []Path{{At: 4 * second}, {At: 21 * second, SessionStartAt: 20 * second}}
		}, ""},
	})
}

const faultAt = 20 * second

// newFailoverRun kills the node of member 0, who hears member 1 and sees members 1 and 2. Media resumes after 500 ms.
func newFailoverRun() *Run {
	run := newRosterRun(3)
	run.Faults = []Fault{{At: faultAt, RecoverAt: scenario.Forever, Action: "kill", MediaAddresses: []netip.AddrPort{ownerAddress}}}
	receiver := run.Records[0]
	receiver.Paths = []Path{{At: second, Address: ownerAddress, Epoch: 1}}
	receiver.AudioArrivals = buildArrivals(500 * millisecond)
	run.Records[1].Spoken = Spans{{5 * second, time.Minute}}
	for sender := 1; sender <= 2; sender++ {
		run.Records[sender].Paths = []Path{{At: 4 * second}}
		receiver.Tiles = append(receiver.Tiles, &Tile{
			Sender: sender, Source: protocol.SourceCamera, Heights: []Step{{4 * second, 360}}, Arrivals: buildArrivals(500 * millisecond),
		})
	}
	return run
}

// addRejoin gives member 0 a rejoin that yields a new session 10 s after the fault.
func (r *Run) addRejoin(at time.Duration) {
	record := r.Records[0]
	record.Rejoins = append(record.Rejoins, Rejoin{At: at})
	record.Paths = append(record.Paths, Path{At: faultAt + 10*second, Address: standbyAddress, SessionStartAt: at})
}

// buildArrivals returns a flow with a delay of 50 ms that stops at the fault and resumes after gap.
func buildArrivals(gap time.Duration) (arrivals Arrivals) {
	const delay = 50 * millisecond
	for at := 5 * second; at < time.Minute; at += 10 * millisecond {
		if at < faultAt-delay || at >= faultAt+gap-delay {
			arrivals.add(at, at+delay, nil)
		}
	}
	return arrivals
}

func TestFailover(t *testing.T) {
	delayAudio := func(r *Run, gap time.Duration) { r.Records[0].AudioArrivals = buildArrivals(gap) }
	delayTile := func(r *Run, gap time.Duration) { r.Records[0].Tiles[1].Arrivals = buildArrivals(gap) }
	pauseTile := func(r *Run) {
		delayTile(r, time.Hour)
		r.Records[0].Tiles[1].Pauses = []Pause{{Span{faultAt + second, scenario.Forever}, protocol.PauseDownlink}}
	}
	halving := scenario.RateSchedule{{Rate: 4 * bwe.Mbps}, {At: faultAt + 500*millisecond, Rate: 2 * bwe.Mbps}}
	showLaterTile := func(r *Run, delay time.Duration) {
		pauseTile(r)
		r.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 300 * bwe.Kbps}}
		later := r.Records[0].Tiles[0]
		later.Heights, later.Arrivals = []Step{{faultAt + second, 360}}, buildArrivals(delay)
	}
	checkRuns(t, PromiseFailover, newFailoverRun, map[string]runTest{
		"at the limits":       {func(r *Run) { delayAudio(r, second); delayTile(r, 3*second) }, ""},
		"late audio":          {func(r *Run) { delayAudio(r, 1010*millisecond) }, "audio resumed at 21.010s"},
		"audio never resumes": {func(r *Run) { delayAudio(r, time.Hour) }, "audio resumed at never"},
		"one late tile":       {func(r *Run) { delayTile(r, 3010*millisecond) }, "camera of 2 (paused false, resumed at 23.010s)"},
		"media fails some time after the fault": {func(r *Run) {
			delayAudio(r, 1500*millisecond)
			r.Faults[0].At = faultAt - 4*second
			r.Records[0].Paths = append(r.Records[0].Paths, Path{faultAt + 1400*millisecond, standbyAddress, 2, faultAt, 0})
		}, "whose last packet came at 20.000s, audio resumed at 21.500s"},
		"another node failed": {func(r *Run) { delayAudio(r, 2*second); r.Faults[0].MediaAddresses[0] = standbyAddress }, ""},
		"nobody else speaks": {func(r *Run) {
			delayAudio(r, 5*second)
			r.Records[0].Spoken, r.Records[1].Spoken = r.Records[1].Spoken, nil
		}, ""},
		"rejoin in time": {func(r *Run) {
			delayAudio(r, 4*second)
			delayTile(r, 4*second)
			r.addRejoin(faultAt + 900*millisecond)
		}, ""},
		"rejoin too late for audio": {func(r *Run) {
			delayAudio(r, 4*second)
			r.addRejoin(faultAt + 2*second)
		}, "a rejoin came at 22.000s"},
		"rejoin in time for video": {func(r *Run) {
			delayTile(r, 6*second)
			r.addRejoin(faultAt + 2*second)
		}, ""},
		"rejoin cancelled as media resumes": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[0].Rejoins = []Rejoin{{At: faultAt + 800*millisecond, IsCancelled: true, CancelledAt: faultAt + 2*second}}
		}, ""},
		"rejoin cancelled while a tile stays missing": {func(r *Run) {
			delayTile(r, 6*second)
			r.Records[0].Rejoins = []Rejoin{{At: faultAt + 800*millisecond, IsCancelled: true, CancelledAt: faultAt + 2*second}}
		}, "the clock ran for 4.000s"},
		"second rejoin too long after a cancelled one": {func(r *Run) {
			delayAudio(r, 4*second)
			r.Records[0].Rejoins = []Rejoin{
				{At: faultAt + 800*millisecond, IsCancelled: true, CancelledAt: faultAt + second},
				{At: faultAt + 2500*millisecond, IsCancelled: true, CancelledAt: faultAt + 4*second},
			}
		}, "the clock ran for 1.500s"},
		"rejoin cancelled before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[0].Rejoins = []Rejoin{{At: faultAt - 2*second, IsCancelled: true, CancelledAt: faultAt - second}}
		}, "a rejoin came at never"},
		"rejoin pending since before a takeover": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[0].Paths = append(r.Records[0].Paths, Path{At: faultAt - second, Address: ownerAddress})
			r.addRejoin(faultAt - 8*second)
		}, ""},
		"rejoin complete before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[0].Rejoins = []Rejoin{{At: faultAt - 2*second}}
			r.Records[0].Paths = append(r.Records[0].Paths, Path{At: faultAt - second, Address: ownerAddress, SessionStartAt: faultAt - 2*second})
		}, "a rejoin came at never"},
		"a rejoining speaker is no excuse": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[1].Rejoins = []Rejoin{{At: faultAt + 800*millisecond}}
			r.Records[1].Paths = append(r.Records[1].Paths, Path{At: faultAt + 1900*millisecond, PreviousAt: faultAt, SessionStartAt: faultAt + second})
		}, "a sender who was rejoining"},
		"senders that never connected": {func(r *Run) {
			delayAudio(r, time.Hour)
			delayTile(r, time.Hour)
			r.Records[1].Paths, r.Records[2].Paths = nil, nil
		}, ""},
		"halving of the speaker's link stops the clock": {func(r *Run) { delayAudio(r, 1900*millisecond); r.Plan.Participants[1].Up.Rate = halving }, ""},
		"halving stops the clock for only a second": {func(r *Run) {
			delayAudio(r, 2100*millisecond)
			r.Plan.Participants[0].Down.Rate = halving
		}, "the clock ran for 1.100s"},
		"another member's halving stops nothing": {func(r *Run) { delayAudio(r, 1900*millisecond); r.Plan.Participants[2].Up.Rate = halving }, "audio resumed"},
		"slow link of a tile's sender stops the clock": {func(r *Run) {
			delayTile(r, 20*second)
			r.Plan.Participants[2].Up.Rate = scenario.RateSchedule{{Rate: 299 * bwe.Kbps}}
		}, ""},
		"paused tile that is owed":   {pauseTile, "2 of 2 tiles were owed"},
		"later tile is the owed one": {func(r *Run) { showLaterTile(r, 2*second) }, ""},
		"later tile is late too":     {func(r *Run) { showLaterTile(r, 4*second) }, "1 of 2 tiles were owed"},
		"paused tile that is not owed": {func(r *Run) {
			pauseTile(r)
			r.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 400 * bwe.Kbps}}
		}, ""},
	})
}

func TestFailoverGapsAreRaw(t *testing.T) {
	run := newFailoverRun()
	run.Records[0].Tiles[0].Arrivals = buildArrivals(4 * second)
	run.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 200 * bwe.Kbps}}
	failovers := run.Check().Failovers
	if len(failovers) != 1 || failovers[0].AudioGap != 500*millisecond || failovers[0].VideoGap != 4*second {
		t.Errorf("expected one failover with gaps 500ms and 4s, actual %+v", failovers)
	}
}
