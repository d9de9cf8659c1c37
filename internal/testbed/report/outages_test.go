package report

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestUncheckedOutageOfExistingClusterFailsTheRun(t *testing.T) {
	stopMedia := func(run *checker.Run) { run.Records[0].LastPacketAt = runLength - 12*time.Second }
	addMove := func(run *checker.Run, gap time.Duration) {
		run.Records[0].Paths = append(run.Records[0].Paths, checker.Path{PreviousAt: time.Minute, At: time.Minute + gap, Address: standbyAddress, Epoch: 2})
	}
	addSilence := func(run *checker.Run) {
		run.Records[0].Silences = []checker.Span{{Start: time.Minute, End: time.Minute + 4800*time.Millisecond}}
	}
	addCrash := func(run *checker.Run, at time.Duration) {
		run.Faults = []checker.Fault{{At: at, RecoverAt: runLength, Action: "crash", Nodes: []string{"node"}, MediaAddresses: []netip.AddrPort{ownerAddress}}}
	}
	for name, test := range map[string]struct {
		changeRun func(*checker.Run)
		isInvalid bool
	}{
		"no outage":                   {func(*checker.Run) {}, false},
		"silence at the end":          {stopMedia, true},
		"declared silence at the end": {func(r *checker.Run) { stopMedia(r); addCrash(r, runLength-12*time.Second) }, true},
		"own link is out":             {func(r *checker.Run) { stopMedia(r); setRate(&r.Plan.Participants[0].Down, 0, 90, 200) }, false},
		"undeclared takeover":         {func(r *checker.Run) { addMove(r, 400*time.Millisecond) }, false},
		"undeclared outage":           {func(r *checker.Run) { addMove(r, 12*time.Second) }, true},
		"declared outage":             {func(r *checker.Run) { addMove(r, 4*time.Second); addCrash(r, time.Minute) }, false},
		"undeclared silence":          {addSilence, true},
		"declared silence":            {func(r *checker.Run) { addSilence(r); addCrash(r, time.Minute) }, false},
		"undeclared pause": {func(r *checker.Run) {
			r.Records[0].Rejoins = []checker.Rejoin{{At: 20 * time.Second, OfferAt: 31 * time.Second, EndAt: 32 * time.Second, IsImmediate: true}}
		}, true},
	} {
		run := newTestRun()
		run.Records[0].Paths = []checker.Path{{At: time.Second, Address: ownerAddress, Epoch: 1}}
		test.changeRun(run)
		expected := "PASS"
		if test.isInvalid {
			expected = "FAIL: the run is invalid, because 1 of 4 participants had no media"
		}
		if summary, _ := formatReport(t, Build(run, Driver{HasExistingCluster: true})); !strings.Contains(summary, expected) {
			t.Errorf("%s: expected %q, actual %s", name, expected, summary)
		}
	}
}
