package checker

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// addCall records a call for m1 from 29 s to 32 s.
func (r *Run) addCall(operation scenario.Operation, status int) *APICall {
	call := APICall{Span: Span{29 * second, 32 * second}, Operation: operation, APIReply: APIReply{Status: status}}
	if operation != scenario.OperationEnd {
		call.Identity = "m1"
	}
	r.APICalls = append(r.APICalls, call)
	return &r.APICalls[len(r.APICalls)-1]
}

// addRemoval commits the removal of m1 at 31 s, during a call that gets status.
func (r *Run) addRemoval(status int) *APICall {
	r.removeMember(1, protocol.LeaveRemoved)
	return r.addCall(scenario.OperationRemove, status)
}

func (r *Run) addRead(at time.Duration, version uint64, members ...protocol.Member) {
	r.APICalls = append(r.APICalls, APICall{
		Span: Span{at, at}, Operation: scenario.OperationRead,
		APIReply: APIReply{http.StatusOK, FinalRoster{Version: version, Members: members}},
	})
}

func (r *Run) addSpeech(sender, receiver int, captureAt time.Duration) {
	r.Records[receiver].Voices = []*Voice{{Sender: sender, LastCaptureAt: captureAt}}
}

// addMessage records a message that is echoed and delivered to receivers 100 ms after sentAt.
func (r *Run) addMessage(sender int, sentAt time.Duration, index uint64, receivers ...int) {
	record, at := r.Records[sender], sentAt+100*millisecond
	record.SentMessages = append(record.SentMessages, SentMessage{At: sentAt, EchoAt: at, Index: index})
	for _, receiver := range receivers {
		r.Records[receiver].Deliveries = append(r.Records[receiver].Deliveries, Delivery{
			At: at, Sender: buildMember(sender).Identity, Sequence: uint32(len(record.SentMessages)), Index: index,
		})
	}
}

func TestRestrictions(t *testing.T) {
	const late = 33 * second
	checkRuns(t, PromiseRestrictions, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"speech before the reply":  {func(r *Run) { r.addRemoval(200); r.addSpeech(1, 0, 32*second) }, ""},
		"speech after a 202":       {func(r *Run) { r.addRemoval(202); r.addSpeech(1, 0, late) }, ""},
		"speech after a 503":       {func(r *Run) { r.addRemoval(503); r.addSpeech(1, 0, late) }, ""},
		"speech of the others":     {func(r *Run) { r.addRemoval(200); r.addSpeech(2, 0, late) }, ""},
		"removed member is heard":  {func(r *Run) { r.addRemoval(200); r.addSpeech(1, 0, late) }, "m0 was sent media that m1"},
		"removed member can hear":  {func(r *Run) { r.addRemoval(200); r.addSpeech(0, 1, late) }, "m1 was sent media that m0"},
		"removed member can write": {func(r *Run) { r.addRemoval(200); r.addMessage(1, late, 1, 0, 2) }, "a message that m1 sent"},
		"removed member can read":  {func(r *Run) { r.addRemoval(200); r.addMessage(0, late, 1, 1, 2) }, "m1 received a message"},
		"removed member can send unreliably": {func(r *Run) {
			r.addRemoval(200)
			r.Records[0].UnreliableSendTimes = map[string]time.Duration{"m1": late}
		}, "a message that m1 sent"},
		"repetition gets 404 too early": {func(r *Run) {
			r.addRemoval(404).IsRepetition = true
			r.addSpeech(1, 0, late)
		}, "answered 404"},
		"muted member can hear": {func(r *Run) { r.addCall(scenario.OperationMute, 200); r.addSpeech(0, 1, late) }, ""},
		"muted member is seen": {func(r *Run) {
			r.addCall(scenario.OperationMute, 200)
			r.Records[0].Tiles = []*Tile{{Sender: 1, LastCaptureAt: late}}
		}, "m0 was sent media that m1"},
		"ended room continues": {func(r *Run) { r.addCall(scenario.OperationEnd, 200); r.addSpeech(2, 0, late) }, "after the end"},
		"202 without a commit": {func(r *Run) {
			r.addCall(scenario.OperationRemove, 202)
			r.addRead(late, 3, r.FinalRosters[0].Members...)
		}, "the read at 33.000s lists"},
		"404 for a present member": {func(r *Run) {
			r.addCall(scenario.OperationMute, 404)
			r.addRead(late, 3, r.FinalRosters[0].Members...)
		}, "the read at 33.000s lists"},
	})
}

func TestRemovalNeedsItsRequest(t *testing.T) {
	checkRuns(t, PromiseDroppedCalls, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"request for another member": {func(r *Run) { r.addRemoval(503).Identity = "m2" }, `reason "removed"`},
		"request after the removal":  {func(r *Run) { r.addRemoval(503).Start = 32 * second }, `reason "removed"`},
		"mute":                       {func(r *Run) { r.addRemoval(503).Operation = scenario.OperationMute }, `reason "removed"`},
	})
}

func (r *Run) addStoreLoss() {
	names := []string{"a", "b", "c"}
	r.Faults = append(r.Faults, Fault{At: 10 * second, RecoverAt: 11 * second, Action: "wipe", Nodes: names, StoreMembers: names})
}

func (r *Run) skipVersions() {
	r.FinalRosters[0].Version = 1000
	for _, record := range r.Records {
		history := &record.History
		history.Replacements = []Replacement{{20 * second, len(history.Changes), 1000, r.FinalRosters[0].Members}}
	}
}

// loseRoom loses the store and the roster at 10 s. The first closedCount clients are told.
func (r *Run) loseRoom(closedCount int) {
	r.addStoreLoss()
	r.FinalRosters[0].Version, r.FinalRosters[0].Members, r.ExcusesDestroyedRooms = 0, nil, true
	for _, record := range r.Records[:closedCount] {
		record.EndAt = 20 * second
	}
}

func TestConfirmationsAndSnapshots(t *testing.T) {
	resumeAt := func(r *Run, at time.Duration) { r.Records[1].History.LastConfirmation = Span{at, 40 * second} }
	destroyed := map[int]time.Duration{0: 10 * second}
	loseCommit := func(r *Run, heldVersion uint64) {
		r.ExcusesDestroyedRooms, r.StoreLosses = true, map[int][]StoreLoss{0: {{10 * second, heldVersion}}}
	}
	repeatVersion := func(r *Run, generation string) {
		r.loseRoom(3)
		change := protocol.RosterChange{Version: 3, Kind: protocol.ChangeLeave, Member: buildMember(1)}
		history := &r.Records[0].History
		r.DestroyedRooms, history.Changes = destroyed, append(history.Changes, ObservedChange{15 * second, change, generation})
	}
	checkRuns(t, PromiseRoster, func() *Run { return newRosterRun(3) }, map[string]runTest{
		"resume that overlaps the leave": {func(r *Run) { r.addRemoval(200); resumeAt(r, 30*second) }, ""},
		"resume after the leave":         {func(r *Run) { r.addRemoval(503); resumeAt(r, 32*second) }, "committed by 31.000s"},
		"stale read":                     {func(r *Run) { r.addRead(10*second, 1, buildMember(0)) }, "the server API at version 1"},
		"snapshot without a store loss":  {(*Run).skipVersions, "snapshot of version 1000 after version 3"},
		"snapshot after a store loss":    {func(r *Run) { r.addStoreLoss(); r.skipVersions() }, ""},
		"snapshot that lacks a member": {func(r *Run) {
			r.addStoreLoss()
			r.skipVersions()
			r.Records[0].History.Replacements[0].Members = r.FinalRosters[0].Members[:2]
		}, "it lacks [{3 m2"},
		"lost roster with a surviving copy":  {func(r *Run) { r.loseRoom(3) }, "the final read at version 0"},
		"lost roster without a copy":         {func(r *Run) { r.loseRoom(3); r.DestroyedRooms = destroyed }, ""},
		"client is not told of the loss":     {func(r *Run) { r.loseRoom(2); r.DestroyedRooms = destroyed }, "m2 lists"},
		"read of a commit that no node held": {func(r *Run) { loseCommit(r, 3); r.addRead(9*second, 4) }, ""},
		"lost commit that a node held":       {func(r *Run) { loseCommit(r, 4); r.addRead(9*second, 4) }, "not linearizable"},
		"lost commit that a client saw": {func(r *Run) {
			loseCommit(r, 2)
			r.FinalRosters[0].Members, r.FinalRosters[0].Version = r.FinalRosters[0].Members[:2], 2
		}, "not linearizable"},
		"version repeats in a later generation": {func(r *Run) { repeatVersion(r, "later") }, ""},
		"version repeats in its generation":     {func(r *Run) { repeatVersion(r, "") }, "version 3 is"},
		"disagreement before the loss": {func(r *Run) {
			r.loseRoom(3)
			r.DestroyedRooms = destroyed
			slices.Reverse(r.Records[0].History.Changes)
		}, "saw version 3 after version 1"},
	})
}

func TestRoomMayBeDeletedAfterATimeout(t *testing.T) {
	// The link of m0 fails at 20 s, after which nobody sees its leave.
	deleteRoom := func(at time.Duration, hasOutage bool) func(*Run) {
		return func(r *Run) {
			if hasOutage {
				r.Plan.Participants[0].Down.Rate = append(r.Plan.Participants[0].Down.Rate, scenario.RateStep{At: 20 * second})
			}
			r.Records[0].LastPacketAt = 50 * second
			r.FinalRosters[0] = FinalRoster{RequestAt: at, ReplyAt: at}
		}
	}
	checkRuns(t, PromiseRoster, func() *Run { return newRosterRun(1) }, map[string]runTest{
		"after the retention":  {deleteRoom(11*time.Minute, true), ""},
		"before the retention": {deleteRoom(10*time.Minute+40*second, true), "the final read at version 0"},
		"without an outage":    {deleteRoom(11*time.Minute, false), "the final read at version 0"},
	})
}

func TestDataMessages(t *testing.T) {
	newRun := func() *Run {
		run := newRosterRun(3)
		run.addMessage(0, 1500*millisecond, 1)
		run.addMessage(0, 20*second, 2, 1, 2)
		run.addMessage(1, 58*second, 3, 0, 2)
		run.addMessage(0, 59*second, 4, 1, 2)
		return run
	}
	dropDelivery := func(r *Run, position int) {
		r.Records[2].Deliveries = slices.Delete(r.Records[2].Deliveries, position, position+1)
	}
	addGap := func(r *Run, position int) { r.Records[2].Deliveries[position] = Delivery{At: 59 * second, IsGap: true} }
	destroyMessages := func(r *Run, heldIndex, lastIndex uint64) {
		r.ExcusesDestroyedRooms, r.DestroyedMessages = true, map[int][]MessageLoss{0: {{59 * second, heldIndex, lastIndex}}}
	}
	endNodes := func(r *Run, bytesPerSecond int, names ...string) {
		room := r.Plan.Rooms[0]
		room.Size, room.Signalling.MessageBytes, room.Signalling.MessageInterval.Low = 3, 1500, second
		r.Plan.Scenario.Cluster.DataBytesPerSecond, r.Faults = bytesPerSecond, append(r.Faults, Fault{At: 58 * second, Action: "kill", Nodes: names})
		addGap(r, 1)
	}
	checkRuns(t, PromiseDataMessages, newRun, map[string]runTest{
		"complete":               {func(*Run) {}, ""},
		"last one is in flight":  {func(r *Run) { dropDelivery(r, 2) }, ""},
		"skipped":                {func(r *Run) { dropDelivery(r, 1) }, "never received message 1 of m1"},
		"never delivered":        {func(r *Run) { r.Records[2].Deliveries = nil }, "never received message 2 of m0"},
		"reordered":              {func(r *Run) { slices.Reverse(r.Records[2].Deliveries) }, "after index 4"},
		"two indexes":            {func(r *Run) { r.Records[2].Deliveries[2].Index = 5 }, "with index 5"},
		"one index for two":      {func(r *Run) { r.addMessage(2, 59*second, 4) }, "has the index of"},
		"changed text":           {func(r *Run) { r.Records[2].Deliveries[0].Checksum++ }, "did not send"},
		"repeated":               {func(r *Run) { r.Records[2].Deliveries[1] = r.Records[2].Deliveries[0] }, "twice"},
		"another recipient":      {func(r *Run) { r.Records[0].SentMessages[1].Recipients = []protocol.MemberID{2} }, "recipients are [2]"},
		"from before the join":   {func(r *Run) { r.Records[2].Deliveries[0].Sequence = 1 }, "echoed before the join"},
		"gap":                    {func(r *Run) { addGap(r, 1) }, "was told of a gap"},
		"gap after a store loss": {func(r *Run) { r.addStoreLoss(); addGap(r, 1) }, "was told of a gap"},
		"gap after the loss of the store and a node": {func(r *Run) { r.addStoreLoss(); endNodes(r, 0, "sfu-0") }, ""},
		"gap although every message has a copy": {func(r *Run) {
			r.addStoreLoss()
			endNodes(r, 0, "sfu-0")
			r.ExcusesDestroyedRooms = true
		}, "which had a copy"},
		"gap for a destroyed message":                 {func(r *Run) { destroyMessages(r, 2, 3); addGap(r, 1) }, ""},
		"gap for another than the destroyed message":  {func(r *Run) { destroyMessages(r, 1, 2); addGap(r, 1) }, "which had a copy"},
		"destroyed message without a gap":             {func(r *Run) { destroyMessages(r, 2, 3); dropDelivery(r, 1) }, "never received message 1 of m1"},
		"gap after two nodes ended within the budget": {func(r *Run) { endNodes(r, 0, "sfu-0", "sfu-1") }, "was told of a gap"},
		"gap after one node ended beyond the budget":  {func(r *Run) { endNodes(r, 1000, "sfu-0") }, "was told of a gap"},
		"gap after two nodes ended beyond the budget": {func(r *Run) { endNodes(r, 1000, "sfu-0", "sfu-1") }, "was told of a gap"},
		"two indexes after a store loss": {func(r *Run) {
			r.addStoreLoss()
			r.Records[2].Deliveries[2].Index = 5
		}, "with index 5"},
		"repetition of a destroyed message": {func(r *Run) {
			destroyMessages(r, 3, 4)
			r.Records[0].Deliveries = append(r.Records[0].Deliveries, Delivery{At: 59 * second, IsGap: true})
			r.Records[0].SentMessages[2].Index, r.Records[2].Deliveries[2].Index = 5, 5
		}, ""},
		"two indexes of a destroyed message without a gap": {func(r *Run) {
			destroyMessages(r, 3, 4)
			r.Records[0].SentMessages[2].Index, r.Records[2].Deliveries[2].Index = 5, 5
		}, "with index 4"},
		"skipped before the loss": {func(r *Run) {
			destroyMessages(r, 1, 3)
			r.Records[2].Deliveries = slices.Insert(r.Records[2].Deliveries, 2, Delivery{At: 59 * second, IsGap: true})
			dropDelivery(r, 0)
		}, "never received message 2 of m0"},
		"destroyed messages of one sender are reordered": {func(r *Run) {
			destroyMessages(r, 1, 4)
			deliveries := r.Records[2].Deliveries
			r.Records[2].Deliveries = []Delivery{deliveries[2], {At: 60 * second, IsGap: true}, deliveries[0], deliveries[1]}
		}, "after message 3"},
		"gap in another position": {func(r *Run) {
			destroyMessages(r, 3, 4)
			addGap(r, 2)
			dropDelivery(r, 0)
		}, "never received message 2 of m0"},
	})
}

func TestUnfinishedRequestsAndMessagesAreListed(t *testing.T) {
	run := newRosterRun(3)
	run.addCall(scenario.OperationMute, http.StatusAccepted)
	run.addMessage(0, 50*second, 1, 1)
	run.Records[2].SentMessages = []SentMessage{{At: 50 * second, EchoAt: scenario.Forever}}
	if actual := run.Check().Unfinished; len(actual) != 3 {
		t.Errorf("Unfinished: expected the mute, the delivery to m2 and the echo of m2, actual %v", actual)
	}
}

func TestMissingEchoIsExcusedOnlyWhileTheByteBudgetIsInUse(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond   int
		sentAge, echoAge time.Duration
		expectedCount    int
	}{
		"the backlog uses the budget": {100, 20 * second, second, 0},
		"the budget has capacity":     {1000, 20 * second, second, 1},
		"the room has had no echo":    {100, 20 * second, 6 * second, 1},
		"a recent message has passed": {100, 2 * second, second, 1},
	} {
		run := newRosterRun(2)
		end := run.Records[1].EndAt
		run.Plan.Scenario.Cluster.DataBytesPerSecond, run.Plan.Rooms[0].Signalling.MessageBytes = test.bytesPerSecond, 300
		run.addMessage(0, end-test.sentAge, 1, 1)
		run.Records[0].SentMessages[0].EchoAt, run.Records[1].Deliveries[0].At = end-test.echoAge, end-test.echoAge
		run.Records[1].SentMessages = []SentMessage{{At: end - 10*second, EchoAt: scenario.Forever}}
		if actual := run.Check().Unfinished; len(actual) != test.expectedCount {
			t.Errorf("%s: Unfinished is %v, expected %d elements", name, actual, test.expectedCount)
		}
	}
}

func TestTimeoutMayBeFirstSeenByTheFinalRead(t *testing.T) {
	newRun := func() *Run {
		run, member := newRosterRun(1), buildMember(0)
		run.Plan.Participants[0].Up.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: 5 * second}, {At: 45 * second, Rate: bwe.Mbps}}
		run.Records[0].LastPacketAt = 35 * second
		run.FinalRosters[0] = FinalRoster{RequestAt: 5 * time.Minute, ReplyAt: 5 * time.Minute, Version: 2, Changes: []protocol.RosterChange{
			{Version: 2, Kind: protocol.ChangeLeave, Member: member, Reason: protocol.LeaveTimeout},
		}}
		return run
	}
	checkRuns(t, PromiseDroppedCalls, newRun, map[string]runTest{
		"in the outage":  {func(*Run) {}, ""},
		"after a resume": {func(r *Run) { r.Records[0].History.LastConfirmation = Span{46 * second, 47 * second} }, `reason "timeout"`},
	})
}
