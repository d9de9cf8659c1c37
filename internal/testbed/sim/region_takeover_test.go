package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
)

// regionalCallsScenario has only rooms within the region eu. It takes the links and the faults.
const regionalCallsScenario = `{duration: 20s, links: {link: %s},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{count: 12, size: 4, cameras: 0, links: link, regions: {eu: 1}, join: {over: 2s}}], faults: [%s]}`

func TestGapReportsShortenTheAudioGapAfterTheLossOfARegion(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, fmt.Sprintf(regionalCallsScenario, goodLink, `{at: 8s, action: isolate, target: "region:eu", recover_after: 4s}`))
	checkRange(t, "median audio gap, ms", *result.Failover.AudioGapP50Millis, 1, 550)
	checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 650)
}

func TestGapsOfLossyLinksMoveNoRoomOfACutOffRegion(t *testing.T) {
	t.Parallel()
	const lossyLink = `{rtt: [60ms, 160ms], loss: 15%, burst_length: 4, down: {rate: 2Mbps}, up: {rate: 2Mbps}}`
	verdict, _ := runHealthyScenario(t, fmt.Sprintf(regionalCallsScenario, lossyLink, `{at: 8s, action: isolate-peers, target: "region:eu", recover_after: 4s}`))
	checkSinglePaths(t, verdict)
}

// The lost region has the store's majority, and one client.
func TestCallBetweenOnlyTwoRegionsSurvivesTheLossOfOneWithoutAGateway(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, `{seed: 1, duration: 24s, links: {good: `+goodLink+`},
cluster: {regions: {us: 2, eu: 2}, zones: 2, region_rtt: {us-eu: 90ms}},
rooms: [{size: 2, cameras: 0, links: good, spanning: 100%, join: {over: 1s}}],
faults: [{at: 8s, action: isolate, target: "region:us", recover_after: 4s}]}`)
	if verdict.Subjects[0].Region == verdict.Subjects[1].Region {
		t.Fatalf("both members are in region %d, expected one in each", verdict.Subjects[0].Region)
	}
	checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 900)
}

// This has the faults and limits of test/browser/experiments/regions.test.js.
func TestCallBetweenTwoRegionsKeepsItsSessionsThroughTheLossOfEachInTurn(t *testing.T) {
	t.Parallel()
	run := runScenario(t, `{duration: 29s, links: {good: `+goodLink+`}, `+regionalCluster+`,
rooms: [{size: 3, max_tile_height: 180, spanning: 100%, regions: {us: 1, eu: 1}, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: pause, target: "region:us", recover_after: 5s}, {at: 24s, action: pause, target: "region:eu"}]}`, Options{})
	checkFailoverPromise(t, run)
	checkSharpGap(t, run)
	failover := report.Build(run, report.Driver{Name: "sim"}).Failover
	checkRange(t, "longest audio gap, ms", *failover.AudioGapMaxMillis, 1, 1500)
	checkRange(t, "new sessions", float64(failover.NewSessions), 0, 0)
}

func TestBriefPauseOfARegionsOnlyNodeMovesNoRoom(t *testing.T) {
	t.Parallel()
	scenario := fmt.Sprintf(regionalCallsScenario, goodLink, `{at: 8s, action: pause, target: "sfu:busiest", recover_after: 330ms}`)
	verdict, _ := runHealthyScenario(t, strings.Replace(scenario, "eu: 2,", "eu: 1,", 1))
	checkSinglePaths(t, verdict)
}

func checkSinglePaths(t *testing.T, verdict *checker.Verdict) {
	t.Helper()
	for _, subject := range verdict.Subjects {
		if paths := subject.Record.Paths; len(paths) != 1 {
			t.Errorf("%s: expected one path, actual %+v", subject.Identity, paths)
		}
	}
}
