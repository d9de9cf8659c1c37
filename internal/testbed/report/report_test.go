package report

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestVideoStall(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(run *checker.Run)
		expected float64
		cause    Cause
	}{
		"a gap of 200 ms is none":                {func(run *checker.Run) { stopTile(run, 0, 10, 10.2) }, 0, ""},
		"a longer gap counts whole":              {func(run *checker.Run) { stopTile(run, 0, 10, 10.21) }, 0.21 / 300, CauseDownlinkLoss},
		"a screen share may pause for a second":  {func(run *checker.Run) { stopTile(run, 0, 10, 11).Source = protocol.SourceScreen }, 0, ""},
		"the first two seconds are not measured": {func(run *checker.Run) { stopTile(run, 0, 0, 2.1) }, 0.1 / 300, CauseTileStart},
		"a tile that never plays": {func(run *checker.Run) {
			*run.Records[0].Tiles[0] = checker.Tile{Sender: 1, Heights: []checker.Step{{Value: 360}}, MinDelay: scenario.Forever}
		}, 1.0 / 3, CauseTileStart},
		"an unsubscribed tile has no time": {func(run *checker.Run) {
			tile := stopTile(run, 0, 49, 200)
			tile.Heights = append(tile.Heights, checker.Step{At: 52 * time.Second})
		}, 3.0 / 250, CauseDownlinkLoss},
		"a paused tile that is owed": {func(run *checker.Run) { pauseTile(run, 0, 10, 22) }, 12.0 / 300, CauseDownlinkPaused},
		"paused tiles are left out down to the owed number": {func(run *checker.Run) {
			// 500 kbps owes two tiles, until 3 s after it ends.
			setRate(&run.Plan.Participants[0].Down, 500, 10, 17)
			pauseTile(run, 0, 10, 20)
			pauseTile(run, 1, 15, 20)
		}, 5.0 / 290, CauseDownlinkPaused},
		"the wait after a pause counts": {func(run *checker.Run) {
			setRate(&run.Plan.Participants[0].Down, 300, 10, 30)
			pauseTile(run, 0, 10, 20)
			stopTile(run, 0, 20, 20.1)
		}, 0.1 / 290, CauseDownlinkResume},
		"a slow uplink is apart": {func(run *checker.Run) {
			setRate(&run.Plan.Participants[1].Up, 299, 10, 20)
			stopTile(run, 0, 10, 21)
		}, 1.0 / 290, CauseDownlinkLoss},
		"frames sent into a collapsed link": {func(run *checker.Run) {
			setRate(&run.Plan.Participants[0].Down, 1000, 10, 20)
			stopTile(run, 0, 10, 11)
		}, 1.0 / 300, CauseDownlinkQueue},
		"frames missing behind a lossy uplink": {func(run *checker.Run) {
			tile := stopTile(run, 0, 10, 11)
			tile.Forwarded, run.Plan.Participants[1].Up.Loss = tile.Playing, 0.05
		}, 1.0 / 300, CauseUplinkLoss},
	} {
		t.Run(name, func(t *testing.T) {
			run := newTestRun()
			test.change(run)
			report := Build(run, Driver{})
			expectFigure(t, "mean", test.expected, report.VideoStall.Mean)
			expectFigure(t, "worst 1%", test.expected, report.VideoStall.Worst1Percent)
			expectFigure(t, "receiver's mean", test.expected, report.Links["receiver"].VideoStallMean)
			expectFigure(t, "cause "+string(test.cause), test.expected, new(report.Breakdown.VideoStall.ByLinks["sender>receiver"][test.cause]))
		})
	}
}

func TestSenderStartAndArrivalGapsAreReportedBeside(t *testing.T) {
	run := newTestRun()
	run.Records[2].History.AdmissionRequestAt = 10 * time.Second
	tile := stopTile(run, 1, 0, 11)
	tile.Heights[0].At, tile.PlayingByArrival = 10*time.Second, checker.Spans{buildSpan(11, 20), buildSpan(23, 200)}
	stall := Build(run, Driver{}).VideoStall
	expectFigure(t, "mean", 1.0/292, stall.Mean)
	expectFigure(t, "without sender start", 0, stall.MeanWithoutSenderStart)
	expectFigure(t, "by arrival", 4.0/292, stall.MeanByArrival)
}

func TestAudioLossReportsSlowLinksApart(t *testing.T) {
	run := newTestRun()
	setRate(&run.Plan.Participants[0].Down, 0, 50, 70)
	voice := run.Records[0].Voices[0]
	voice.OnTime = voice.OnTime.Subtract(checker.Spans{buildSpan(0, 2.04), buildSpan(55, 70), buildSpan(102, 103)})
	report := Build(run, Driver{})
	expectFigure(t, "receiver's mean", 0.04/80, report.Links["receiver"].AudioLossMean)
	// Members 2 and 3 hear nothing, and the speaker has no sample.
	expectFigure(t, "mean", (0.04/80+2)/3, report.AudioLoss.Mean)
	expectFigure(t, "on slow links", 0.75, report.AudioLoss.OnSlowLinks)
}

func TestQuality(t *testing.T) {
	const payload = 3*250 + 32.0
	for name, test := range map[string]struct {
		change   func(members []*scenario.Participant)
		expected float64
	}{
		"limited by the layout":   {func([]*scenario.Participant) {}, payload / (3*500 + 32)},
		"limited by the downlink": {func(members []*scenario.Participant) { setRate(&members[0].Down, 1000, 1, 200) }, payload / 1000},
		// 360p needs 120 + 500 + 32 kbps in 80% of the uplink, so 815 kbps.
		"uplink that just fits":   {func(members []*scenario.Participant) { setRate(&members[1].Up, 815, 1, 200) }, payload / (3*500 + 32)},
		"limited by an uplink":    {func(members []*scenario.Participant) { setRate(&members[1].Up, 814, 1, 200) }, payload / (120 + 2*500 + 32)},
		"slow uplink is left out": {func(members []*scenario.Participant) { setRate(&members[1].Up, 200, 1, 200) }, 0.5},
	} {
		run := newTestRun()
		test.change(run.Plan.Participants)
		expectFigure(t, name, test.expected, Build(run, Driver{}).Links["receiver"].QualityMean)
	}
}

func TestEstimateIsMeasuredWhileDemandExceedsIt(t *testing.T) {
	run := newTestRun()
	setRate(&run.Plan.Participants[0].Down, 1000, 1, 200)
	for index, kbps := range [][2]bwe.Bitrate{{100, 2000}, {890, 1000}, {810, 900}, {700, 700}, {1200, 1200}, {1400, 1400}} {
		run.Records[0].Windows = append(run.Records[0].Windows, checker.Window{EndAt: time.Duration(10+index) * time.Second, Sent: kbps[0] * bwe.Kbps, Estimate: kbps[1] * bwe.Kbps})
	}
	link := Build(run, Driver{}).Links["receiver"]
	expectFigure(t, "underrun share", 0.2, link.UnderrunShare)
	expectFigure(t, "estimate error", 0.2, link.EstimateErrorMedian)
}

func TestWorstMean(t *testing.T) {
	for count, expected := range map[int]float64{1: 0, 199: 198, 200: 198.5} {
		var values samples
		for value := range count {
			values = append(values, float64(count-1-value))
		}
		expectFigure(t, fmt.Sprint(count, " samples"), expected, values.getWorstMean())
	}
}

func TestFailoverFigures(t *testing.T) {
	run := newTestRun()
	run.Faults = []checker.Fault{{At: 20 * time.Second, RecoverAt: 30 * time.Second, Action: "kill", MediaAddresses: []netip.AddrPort{ownerAddress}}}
	receiver := run.Records[0]
	run.Plan.Participants[0].HasCamera = true
	receiver.Paths = []checker.Path{{At: time.Second, Address: ownerAddress, Epoch: 1}, {At: convertSeconds(20.4), Address: standbyAddress, Epoch: 2}, {At: time.Minute, Address: ownerAddress, Epoch: 3}}
	receiver.Standbys = []checker.Standby{{Span: buildSpan(1, 20.4), Address: standbyAddress}, {Span: buildSpan(22.4, 200)}}
	receiver.KeyframeRequests = []time.Duration{19 * time.Second, 21 * time.Second, 22 * time.Second, 23 * time.Second}
	buildArrivals := func(resumeAt float64) checker.Arrivals {
		return checker.Arrivals{LatestCaptureAt: runLength, Marks: []checker.Arrival{
			{CaptureAt: time.Second, At: convertSeconds(1.1)}, {PreviousCaptureAt: convertSeconds(19.9), CaptureAt: convertSeconds(resumeAt - 0.1), At: convertSeconds(resumeAt)},
		}}
	}
	for _, sender := range run.Records[1:] {
		sender.Paths = []checker.Path{{At: time.Second}}
	}
	receiver.AudioArrivals = buildArrivals(20.5)
	for position, tile := range receiver.Tiles {
		tile.Arrivals = buildArrivals(21 + float64(position)/10)
	}
	failover := Build(run, Driver{}).Failover
	if failover.Affected != 1 || failover.Rejoins != 0 || failover.SpuriousTakeovers != 1 {
		t.Errorf("expected 1 affected, 0 rejoins and 1 spurious takeover, actual %+v", failover)
	}
	expectFigure(t, "audio gap", 500, failover.AudioGapMaxMillis)
	expectFigure(t, "video gap", 1200, failover.VideoGapP99Millis)
	expectFigure(t, "keyframe requests", 2, failover.KeyframeRequestsPerSenderMax)
	expectFigure(t, "new standby", 2400, failover.NewStandbyP99Millis)
	expectFigure(t, "unprotected share", (2+3*100.4)/(4*100.4), failover.UnprotectedShare)

	receiver.Standbys[0].End = convertSeconds(20.5)
	expectFigure(t, "new standby, if the client learns of the takeover after the move", 2400, Build(run, Driver{}).Failover.NewStandbyP99Millis)
	receiver.Standbys[1].Start = convertSeconds(20.5)
	expectFigure(t, "remaining standby", 500, Build(run, Driver{}).Failover.NewStandbyP99Millis)
}

func encodeJSON(t *testing.T, report *Report) []byte {
	var buffer bytes.Buffer
	if err := report.WriteJSON(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestJSONHasEveryKeyAndNullWithoutSamples(t *testing.T) {
	var document map[string]any
	if err := json.Unmarshal(encodeJSON(t, Build(newTestRun(), Driver{Cost: &Cost{}})), &document); err != nil {
		t.Fatal(err)
	}
	for paths, isNull := range map[string]bool{
		`participants rooms violations.roster violations.decodability violations.failover violations.bitrate violations.dropped_calls
		video_stall.mean video_stall.worst_1_percent audio_loss.mean audio_loss.worst_1_percent failover.affected failover.rejoins
		failover.spurious_takeovers failover.unprotected_share joins.admitted joins.refused joins.ack_p99_ms
		video_stall.worst_1_percent_with_pauses video_stall.worst_1_percent_shown failover.new_sessions failover.planned_moves
		failover.needless_takeovers failover.rejoins_without_fault joins.never_admitted layer_switches_per_tile_minute`: false,
		`links.unused.video_stall_mean links.unused.audio_loss_mean links.unused.quality_mean links.unused.quality_p5 links.unused.delay_p95_ms
		links.unused.estimate_error_median links.unused.underrun_share failover.audio_gap_p99_ms failover.audio_gap_max_ms
		links.unused.paused_share links.unused.fallback_share links.unused.speaker_fallback_share
		links.unused.picture_changes_per_tile_minute links.unused.display_delay_p50_ms links.unused.display_delay_p95_ms
		failover.video_gap_p99_ms failover.video_gap_max_ms failover.keyframe_requests_per_sender_max joins.first_audio_p99_ms
		joins.first_video_p99_ms keyframes_per_sender_minute cost.participants_per_core cost.cpu_ns_per_packet cost.rss_bytes_per_participant`: true,
	} {
		for path := range strings.FieldsSeq(paths) {
			value, isPresent := any(document), false
			for key := range strings.SplitSeq(path, ".") {
				value, isPresent = value.(map[string]any)[key]
			}
			if !isPresent || (value == nil) != isNull {
				t.Errorf("%s: expected null %t, actual %v (present %t)", path, isNull, value, isPresent)
			}
		}
	}
}

func TestSerializedRecordsGiveTheSameReport(t *testing.T) {
	run := newTestRun()
	pauseTile(run, 0, 10, 20)
	expected := encodeJSON(t, Build(run, Driver{}))
	var buffer bytes.Buffer
	slices.Reverse(run.Records)
	if err := gob.NewEncoder(&buffer).Encode(run.Records); err != nil {
		t.Fatal(err)
	}
	run.Records = nil
	if err := gob.NewDecoder(&buffer).Decode(&run.Records); err != nil {
		t.Fatal(err)
	}
	if actual := encodeJSON(t, Build(run, Driver{})); !bytes.Equal(actual, expected) {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}

func TestGetError(t *testing.T) {
	run := newTestRun()
	if err := Build(run, Driver{Generator: &Generator{}}).GetError(); err != nil {
		t.Errorf("expected no error, actual %v", err)
	}
	run.Records[2].History.CloseError = "evicted"
	report := Build(run, Driver{Generator: &Generator{HasFallenBehind: true}})
	var summary strings.Builder
	if err := report.WriteSummary(&summary); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"FAIL: promises were violated: dropped_calls 1", "participant 2 (m2, sender)", "evicted", "generator fell behind"} {
		if !strings.Contains(summary.String(), expected) {
			t.Errorf("expected %q in the summary, actual %s", expected, &summary)
		}
	}
}

func TestTimelineAndHTMLShowAStall(t *testing.T) {
	run := newTestRun()
	stopTile(run, 1, 10, 10.5)
	report := Build(run, Driver{})
	var timeline, page strings.Builder
	if err := report.WriteTimeline(&timeline, "worst"); err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(timeline.String(), " 1X1 "); count != 2 {
		t.Errorf("expected 2 rows with a stalled middle tile, actual %d", count)
	}
	if err := report.WriteTimeline(&timeline, "nobody"); err == nil {
		t.Error(`WriteTimeline("nobody"): expected an error`)
	}
	if err := report.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	if html := page.String(); !strings.Contains(html, "10.00 to 10.50 s, downlink: loss") || strings.Contains(html, "<b>") {
		t.Errorf("expected the stall and an escaped scenario name, actual %s", html)
	}
}
