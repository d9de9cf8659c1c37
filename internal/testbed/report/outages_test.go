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
	addTakeover := func(run *checker.Run, gap time.Duration) {
		run.Records[0].Paths = append(run.Records[0].Paths, checker.Path{PreviousAt: time.Minute, At: time.Minute + gap, Address: standbyAddress, Epoch: 2})
	}
	addSilence := func(run *checker.Run) {
		run.Records[0].Silences = []checker.Span{{Start: time.Minute, End: time.Minute + 4800*time.Millisecond}}
	}
	addCrash := func(run *checker.Run, at time.Duration) {
		run.Faults = []checker.Fault{{At: at, RecoverAt: runLength, Action: "crash", Nodes: []string{"node"}, MediaAddresses: []netip.AddrPort{ownerAddress}}}
	}
	removePackets := func(run *checker.Run) { run.Records[0].Paths, run.Records[0].LastPacketAt = nil, 0 }
	delayFirstPacket := func(run *checker.Run, delay time.Duration) {
		run.Records[0].Paths[0].At = run.Records[0].History.JoinAckAt + delay
	}
	for name, test := range map[string]struct {
		changeRun func(*checker.Run)
		isInvalid bool
	}{
		"no outage":                           {func(*checker.Run) {}, false},
		"silence at the end":                  {stopMedia, true},
		"declared silence at the end":         {func(r *checker.Run) { stopMedia(r); addCrash(r, runLength-12*time.Second) }, true},
		"own link is out":                     {func(r *checker.Run) { stopMedia(r); setRate(&r.Plan.Participants[0].Down, 0, 90, 200) }, false},
		"undeclared takeover":                 {func(r *checker.Run) { addTakeover(r, 400*time.Millisecond) }, false},
		"undeclared outage":                   {func(r *checker.Run) { addTakeover(r, 12*time.Second) }, true},
		"declared outage":                     {func(r *checker.Run) { addTakeover(r, 4*time.Second); addCrash(r, time.Minute) }, false},
		"undeclared silence":                  {addSilence, true},
		"declared silence":                    {func(r *checker.Run) { addSilence(r); addCrash(r, time.Minute) }, false},
		"no packet in a short call":           {func(r *checker.Run) { removePackets(r); r.Records[0].EndAt = 12 * time.Second }, true},
		"no packet in a signalling-only room": {func(r *checker.Run) { removePackets(r); r.Plan.Rooms[0].IsSignallingOnly = true }, false},
		"first packet at its limit":           {func(r *checker.Run) { delayFirstPacket(r, 5*time.Second) }, false},
		"late first packet":                   {func(r *checker.Run) { delayFirstPacket(r, 5010*time.Millisecond) }, true},
		"late first packet on a link that is out": {func(r *checker.Run) {
			delayFirstPacket(r, 30*time.Second)
			setRate(&r.Plan.Participants[0].Down, 0, 1, 29)
		}, false},
		"late first packet on a link that was briefly slow": {func(r *checker.Run) {
			delayFirstPacket(r, 30*time.Second)
			setRate(&r.Plan.Participants[0].Down, 200, 10, 11)
		}, true},
		"late first packet after a fault":  {func(r *checker.Run) { delayFirstPacket(r, 9*time.Second); addCrash(r, time.Second) }, false},
		"late first packet before a fault": {func(r *checker.Run) { delayFirstPacket(r, 30*time.Second); addCrash(r, 29*time.Second) }, true},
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

func TestLossOfAllSpeechIsAnOutage(t *testing.T) {
	setDeepQueue := func(r *checker.Run) { r.Plan.Participants[1].Up.Queue = 5 * time.Second }
	delaySpeaker := func(r *checker.Run) {
		r.Records[1].History.JoinAckAt, r.Records[1].Paths[0].At = 14*time.Second, 19*time.Second
	}
	crash := checker.Fault{At: time.Minute, RecoverAt: runLength, Action: "crash", MediaAddresses: []netip.AddrPort{ownerAddress}}
	for name, test := range map[string]struct {
		lost      checker.Span
		changeRun func(*checker.Run)
		isInvalid bool
	}{
		"undeclared loss":                   {buildSpan(60, 64), func(*checker.Run) {}, true},
		"brief loss":                        {buildSpan(60, 63), func(*checker.Run) {}, false},
		"declared loss":                     {buildSpan(60, 72), func(r *checker.Run) { r.Faults = []checker.Fault{crash} }, false},
		"speaker connects late":             {buildSpan(0, 20), delaySpeaker, false},
		"speaker's link is out":             {buildSpan(60, 75), func(r *checker.Run) { setRate(&r.Plan.Participants[1].Up, 0, 60, 70) }, false},
		"nobody speaks":                     {buildSpan(60, 70), func(r *checker.Run) { r.Records[1].Spoken = checker.Spans{buildSpan(0, 61), buildSpan(69, 90)} }, false},
		"loss until the end":                {checker.Span{Start: runLength - 4*time.Second, End: runLength}, func(*checker.Run) {}, true},
		"speech is still queued at the end": {checker.Span{Start: runLength - 4*time.Second, End: runLength}, setDeepQueue, false},
		"loss behind a deep queue":          {buildSpan(60, 64), setDeepQueue, true},
		"speaker rejoins after the listener's declared takeover": {buildSpan(61, 65), func(r *checker.Run) {
			r.Faults = []checker.Fault{crash}
			r.Records[0].Paths = append(r.Records[0].Paths, checker.Path{PreviousAt: time.Minute, At: convertSeconds(60.4), Address: standbyAddress, Epoch: 2})
		}, false},
	} {
		run := newTestRun()
		for _, record := range run.Records[:2] {
			record.Paths = []checker.Path{{At: time.Second, Address: ownerAddress, Epoch: 1}}
		}
		run.Records[0].ForwardedSpeech = checker.Spans{{End: runLength}}.Subtract(checker.Spans{test.lost})
		test.changeRun(run)
		if err := checkOutages(run, run.Check().Subjects); (err != nil) != test.isInvalid {
			t.Errorf("%s: expected invalid %t, actual error %v", name, test.isInvalid, err)
		}
	}
}
