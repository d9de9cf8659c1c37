package report

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func formatReport(t *testing.T, report *Report) (summary, page string) {
	t.Helper()
	var summaryText, pageText strings.Builder
	if err := report.WriteSummary(&summaryText); err != nil {
		t.Fatal(err)
	}
	if err := report.WriteHTML(&pageText); err != nil {
		t.Fatal(err)
	}
	return summaryText.String(), pageText.String()
}

// addUnadmitted adds a participant who requests a join at joinSeconds and is never admitted.
func addUnadmitted(run *checker.Run, joinSeconds float64) *checker.Record {
	room, joinAt := run.Plan.Rooms[0], convertSeconds(joinSeconds)
	member := *room.Members[1]
	member.Index, member.Identity, member.JoinAt = len(room.Members), "newcomer", joinAt
	room.Members = append(room.Members, &member)
	record := &checker.Record{Index: member.Index, EndAt: runLength, History: checker.History{
		JoinRequestAt: joinAt, AdmissionRequestAt: joinAt, JoinAckAt: scenario.Forever, LeaveRequestAt: scenario.Forever, LeaveAckAt: scenario.Forever,
	}}
	run.Plan.Participants, run.Records = room.Members, append(run.Records, record)
	return record
}

func addKill(run *checker.Run, atSeconds float64, recoverAt time.Duration, nodes ...string) {
	run.Faults = append(run.Faults, checker.Fault{At: convertSeconds(atSeconds), RecoverAt: recoverAt, Action: "kill", Target: "store:random", Nodes: nodes})
}

func TestVerdictCoversMissingParticipantsAndFaults(t *testing.T) {
	const (
		unserved = "FAIL: the run is invalid, because 1 of 5 participants were neither admitted nor refused"
		excused  = "PASS: every promise held; participants never admitted: 1 of 5\n"
	)
	rebind := scenario.Fault{At: time.Second, Action: scenario.ActionRebind, Target: scenario.TargetRandomClient}
	for name, test := range map[string]struct {
		changeRun func(*checker.Run)
		expected  string
	}{
		"complete run":         {func(*checker.Run) {}, "PASS: every promise held\n"},
		"unanswered join":      {func(r *checker.Run) { addUnadmitted(r, 90) }, unserved},
		"fatal refusal":        {func(r *checker.Run) { addUnadmitted(r, 101).History.CloseError = "invalid-token" }, "got the error invalid-token"},
		"refusal for capacity": {func(r *checker.Run) { addUnadmitted(r, 10).History.WasRefusedForCapacity = true }, excused},
		"join at the end":      {func(r *checker.Run) { addUnadmitted(r, 101) }, excused},
		"link outage":          {func(r *checker.Run) { addUnadmitted(r, 10); setRate(&r.Plan.Participants[4].Up, 0, 5, 200) }, excused},
		"store outage":         {func(r *checker.Run) { addUnadmitted(r, 10); addKill(r, 5, scenario.Forever, "store-0", "store-1") }, excused},
		"past store outage":    {func(r *checker.Run) { addUnadmitted(r, 10); addKill(r, 5, 20*time.Second, "store-0", "store-1") }, unserved},
		"one store member":     {func(r *checker.Run) { addUnadmitted(r, 10); addKill(r, 5, scenario.Forever, "store-0") }, unserved},
		"no participant": {func(r *checker.Run) {
			r.Plan.Participants, r.Plan.Rooms, r.Records, r.FinalRosters = nil, nil, nil, nil
		}, "FAIL: the run is invalid, because no participant joins"},
		"server fault without target": {func(r *checker.Run) { addKill(r, 5, scenario.Forever) }, "FAIL: the run is invalid, because the fault kill store:random never had a target"},
		"client fault without target": {func(r *checker.Run) { r.Plan.ClientFaults = []scenario.Fault{rebind} }, "FAIL: the run is invalid, because the fault rebind client:random never"},
		"repetition without target": {func(r *checker.Run) {
			addKill(r, 5, scenario.Forever, "store-0")
			addKill(r, 6, scenario.Forever)
		}, "kill store:random at 6 s: it had no target\nPASS: every promise held; faults not run: 1\n"},
		"fault after the end": {func(r *checker.Run) {
			r.Plan.Scenario.Faults = []scenario.Fault{{At: 200 * time.Second, Action: scenario.ActionKill, Target: scenario.TargetBusiestSFU}}
		}, "kill sfu:busiest at 200 s: the run ended first\nPASS: every promise held; faults not run: 1\n"},
	} {
		run := newTestRun()
		run.Plan.Scenario.Cluster = scenario.Cluster{SFUNodes: 3, Gateways: 2}
		test.changeRun(run)
		if summary, _ := formatReport(t, Build(run, Driver{})); !strings.Contains(summary, test.expected) {
			t.Errorf("%s: expected %q, actual %s", name, test.expected, summary)
		}
	}
}

func TestHTMLShowsGapOnSlowLink(t *testing.T) {
	run := newTestRun()
	setRate(&run.Plan.Participants[0].Down, 0, 10, 17)
	stopTile(run, 0, 10, 17)
	voice := run.Records[0].Voices[0]
	voice.OnTime = voice.OnTime.Subtract(checker.Spans{buildSpan(10, 17)})
	_, page := formatReport(t, Build(run, Driver{}))
	page, _, _ = strings.Cut(page, "</svg>")
	for text, expected := range map[string]int{"10.00 to 17.00 s, " + slowLinkTitle: 2, "2.00 to 10.00 s, layer 1": 1, "2.00 to 102.00 s, layer 1": 2} {
		if actual := strings.Count(page, ">"+text); actual != expected {
			t.Errorf("blocks %q: expected %d, actual %d", text, expected, actual)
		}
	}
}

func TestWorstParticipantsIncludeShortStays(t *testing.T) {
	run := newTestRun()
	run.Records[2].Tiles = []*checker.Tile{new(*run.Records[0].Tiles[0])}
	run.Records[0].EndAt = 20 * time.Second
	stopTile(run, 1, 5, 15)
	report := Build(run, Driver{})
	if worst := report.Breakdown.VideoStall.Worst; len(worst) != 1 || worst[0].Index != 0 {
		t.Errorf("worst participants: expected participant 0, actual %+v", worst)
	}
	if actual := report.findMeasurement("worst").Index; actual != 0 {
		t.Errorf("timeline of worst: expected participant 0, actual %d", actual)
	}
	if summary, _ := formatReport(t, report); !strings.Contains(summary, "the worst 1% omits 1 who stayed under 30s") {
		t.Errorf("expected the omitted count in the summary, actual %s", summary)
	}
}
