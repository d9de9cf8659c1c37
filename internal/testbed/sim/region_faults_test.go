package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
)

const regionFaultScenario = `{duration: 24s, links: {good: ` + goodLink + `},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{count: 12, size: 4, cameras: 0, spanning: 50%%, links: good, join: {over: 2s}}],
faults: [{at: 9s, action: %s, target: "region:eu", recover_after: 10s}]}`

func TestPartitionBetweenRegionsMovesOnlySectionsThatAreCutOff(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, fmt.Sprintf(regionFaultScenario, "isolate-peers"))
	checkRange(t, "needless takeovers", float64(result.Failover.NeedlessTakeovers), 0, 0)
	checkRange(t, "new sessions", float64(result.Failover.NewSessions), 0, 0)
	checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 1000)
	const isolatedRegion = 1
	for _, subject := range verdict.Subjects {
		isSeparated := slices.ContainsFunc(subject.Roommates, func(other *checker.Subject) bool {
			return other.Region == isolatedRegion != (subject.Region == isolatedRegion)
		})
		if record := subject.Record; !isSeparated && (len(record.Rejoins) > 0 || len(record.Paths) > 1) {
			t.Errorf("%s: expected no rejoin and one path, actual %+v and %+v", subject.Identity, record.Rejoins, record.Paths)
		}
	}
}

func TestRegionThatWasCutOffTakesNoSectionAsThePartitionEnds(t *testing.T) {
	t.Parallel()
	for seed, duration := range []string{"700ms", "700ms", "1s"} {
		run, err := Run(t.Context(), buildPlan(t, fmt.Sprintf(`{seed: %d, duration: 9s, links: {good: `+goodLink+`}, `+regionalCluster+`,
rooms: [{count: 4, size: 4, cameras: 0, spanning: 100%%, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: isolate-peers, target: "region:eu", recover_after: %s}]}`, seed, duration)), Options{ThreadCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		checkRange(t, "needless takeovers", float64(report.Build(run, report.Driver{Name: "sim"}).Failover.NeedlessTakeovers), 0, 0)
	}
}

func TestJoinsAcrossRegionsCauseNoRejoin(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 18s, links: {good: `+goodLink+`},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{count: 12, size: 10, cameras: 0, spanning: 100%, links: good, join: {over: 12s}}]}`)
	checkNoRejoin(t, verdict)
}

func TestFarStandbysTakeOverALostRegion(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, fmt.Sprintf(regionFaultScenario, "isolate"))
	checkRange(t, "needless takeovers", float64(result.Failover.NeedlessTakeovers), 0, 0)
	checkRange(t, "new sessions", float64(result.Failover.NewSessions), 0, 0)
	checkRange(t, "ICE restarts", float64(result.Failover.ICERestarts), 0, 0)
	checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 1500)
}

// No client has a gateway in another region, and a new connection to one takes three round trips.
func TestRoomsWithinALostRegionAreTakenOverWithoutAGateway(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, strings.Replace(fmt.Sprintf(regionFaultScenario, "isolate"), "spanning: 50%", "spanning: 0%", 1))
	checkRange(t, "needless takeovers", float64(result.Failover.NeedlessTakeovers), 0, 0)
	checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 1000)
}

// The new owner's first keyframes precede the other regions' subscriptions.
func TestVideoOfAnotherRegionResumesWithItsFirstKeyframe(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{seed: 8, duration: 14s,
links: {good: {rtt: [20ms, 60ms], down: {rate: 4Mbps}, up: {rate: 2Mbps}}},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{name: meeting, size: 9, links: good, regions: {us: 1, eu: 1, in: 1}, spanning: 100%, join: {over: 1s}}],
faults: [{at: 8s, action: kill, target: "sfu:busiest", recover_after: 1s}]}`)
	checkRange(t, "mean video stall", *result.VideoStall.Mean, 0, 0.015)
	checkRange(t, "rejoins", float64(result.Failover.AllRejoins), 0, 0)
}

// joinFaultScenario has a call in the failed region, and for 1 s joins to new rooms through its gateways.
const joinFaultScenario = `{duration: 45s, links: {good: ` + goodLink + `},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{size: 3, cameras: 0, links: good, regions: {eu: 1}, join: {over: 1s}},
  {count: 20, size: 1, cameras: 0, links: good, regions: {eu: 1}, join: {start: %s, over: 1s}}],
faults: [{at: 5s, action: %s, target: "region:eu", recover_after: 16s}]}`

func TestJoinWhoseGatewayIsLostWithItsRegionWaitsForOneTimeout(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, fmt.Sprintf(joinFaultScenario, "4.2s", "isolate"))
	checkRange(t, "longest wait for a join, ms", *result.Joins.AckMaxMillis, 3000, 6000)
}

func TestGatewaysOfACutOffRegionSendJoinsElsewhere(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, fmt.Sprintf(joinFaultScenario, "9s", "isolate-peers"))
	checkRange(t, "longest wait for a join, ms", *result.Joins.AckMaxMillis, 1, 3000)
}

func TestJoinAsksOnlyOneGatewayOfACutOffRegion(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, fmt.Sprintf(joinFaultScenario, "9s", "isolate-peers"))
	maxCount := 0
	for _, subject := range verdict.Subjects {
		maxCount = max(maxCount, subject.Record.History.RefusalCount)
	}
	checkRange(t, "most refusals of a join", float64(maxCount), 1, 1)
}

func TestMemberWhoHasJustJoinedReturnsSoonInAPartitionBetweenRegions(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a member without a path to the far standby needs its offer, and first waits for a refusal of its cut-off gateway")
	for seed := 1; seed <= 20 && !t.Failed(); seed++ {
		result := report.Build(runScenario(t, `{seed: `+fmt.Sprint(seed)+`, duration: 12s, links: {good: `+goodLink+`},
cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}},
rooms: [{count: 20, size: 4, cameras: 0, spanning: 100%, regions: {us: 1, eu: 1}, links: good, join: {start: 2s, over: 3s}}],
faults: [{at: 5s, action: isolate-peers, target: "region:eu"}]}`, Options{}), report.Driver{Name: "sim"})
		checkRange(t, "longest audio gap, ms", *result.Failover.AudioGapMaxMillis, 1, 2000)
	}
}
