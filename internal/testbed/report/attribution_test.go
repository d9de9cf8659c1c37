package report

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
)

// newSpeechRun has member 1 start a turn at 25 s, whose first lostSeconds do not reach member 0.
func newSpeechRun(lostSeconds float64) *checker.Run {
	run := newTestRun()
	for _, record := range run.Records {
		record.Paths = []checker.Path{{At: time.Second, Address: ownerAddress, Epoch: 1}}
	}
	run.Records[1].Spoken = checker.Spans{buildSpan(25, 75)}
	heard := checker.Spans{buildSpan(25+lostSeconds, 75)}
	run.Records[0].Voices[0] = &checker.Voice{Sender: 1, OnTime: heard, Forwarded: heard}
	return run
}

func addOwnerFault(run *checker.Run, at, recoverAt time.Duration) {
	run.Faults = append(run.Faults, checker.Fault{
		At: at, RecoverAt: recoverAt, Action: "kill", Nodes: []string{"sfu-0"}, MediaAddresses: []netip.AddrPort{ownerAddress},
	})
}

func addMove(record *checker.Record, silence checker.Span, epoch profile.Epoch) {
	record.Paths = append(record.Paths, checker.Path{PreviousAt: silence.Start, At: silence.End, Address: standbyAddress, Epoch: epoch})
}

func TestAudioLostInALongOutageBelongsToItsFault(t *testing.T) {
	outage := buildSpan(20, 37)
	for name, addOutage := range map[string]func(*checker.Run){
		"receiver moves late": func(run *checker.Run) { addMove(run.Records[0], outage, 2) },
		"sender moves late":   func(run *checker.Run) { addMove(run.Records[1], outage, 2) },
		"node continues":      func(run *checker.Run) { run.Records[0].Silences = []checker.Span{outage} },
	} {
		run := newSpeechRun(12)
		addOwnerFault(run, 20*time.Second, 35*time.Second)
		addOutage(run)
		causes := Build(run, Driver{}).Breakdown.AudioLoss.ByLinks["sender>receiver"]
		expectFigure(t, name, 12.0/50, new(causes[CauseFailover]))
	}
}

func TestSpeechStartCoversOnlyTheStartOfATurn(t *testing.T) {
	causes := Build(newSpeechRun(12), Driver{}).Breakdown.AudioLoss.ByLinks["sender>receiver"]
	expectFigure(t, "speech start", 0.1/50, new(causes[CauseSpeechStart]))
	expectFigure(t, "withheld", 11.9/50, new(causes[CauseWithheld]))
}

func TestReportShowsParticipantWithLittleVideoAndNoStall(t *testing.T) {
	run := newTestRun()
	setRate(&run.Plan.Participants[0].Down, 250, 0, 200)
	for position := range run.Records[0].Tiles {
		pauseTile(run, position, 12, 200)
	}
	summary, page := formatReport(t, Build(run, Driver{}))
	if expected := "participant 0 (m0, receiver) played 10.00%"; !strings.Contains(summary, expected) {
		t.Errorf("expected %q, actual %s", expected, summary)
	}
	if expected := "Least video, rank 1"; !strings.Contains(page, expected) {
		t.Errorf("expected a chart %q, actual none", expected)
	}
}

func TestFailedVerdictCountsThoseNeverAdmitted(t *testing.T) {
	run := newTestRun()
	addUnadmitted(run, 10)
	run.Records[2].History.CloseError = "evicted"
	summary, _ := formatReport(t, Build(run, Driver{}))
	if _, verdict, _ := strings.Cut(summary, "FAIL: "); strings.Count(verdict, "\n") != 1 || !strings.HasSuffix(verdict, "never admitted: 1 of 5\n") {
		t.Errorf("expected one line that ends with the number never admitted, actual %q", verdict)
	}
}

func TestMovesAndRejoinsWithoutAFault(t *testing.T) {
	run := newSpeechRun(0)
	receiver := run.Records[0]
	addOwnerFault(run, 20*time.Second, 25*time.Second)
	for epoch, at := range []float64{20, 50, 60, 70} {
		addMove(receiver, buildSpan(at, at+0.3), profile.Epoch(epoch+2))
	}
	receiver.PlannedEpochs = []profile.Epoch{2, 4}
	for _, at := range []time.Duration{10 * time.Second, 21 * time.Second, 29 * time.Second, 40 * time.Second} {
		receiver.Rejoins = append(receiver.Rejoins, checker.Rejoin{At: at, EndAt: at + time.Second})
	}
	failover := Build(run, Driver{}).Failover
	actual := [...]int{failover.SpuriousTakeovers, failover.PlannedMoves, failover.NeedlessTakeovers, failover.RejoinsWithoutFault}
	if expected := [...]int{3, 1, 2, 2}; actual != expected {
		t.Errorf("spurious, planned, needless and rejoins: expected %v, actual %v", expected, actual)
	}
}
