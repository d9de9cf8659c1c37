package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// runWithOwnOutage interrupts the chosen directions of the first member's link, for signalling too, and returns that member's record.
func runWithOwnOutage(t *testing.T, outage checker.Span, isDownlinkOut, isUplinkOut bool, faults string) *checker.Record {
	t.Helper()
	plan := buildPlan(t, fmt.Sprintf(`{duration: %s, links: {good: %s}, rooms: [{size: 2, max_tile_height: 180, links: good, join: {over: 1s}}],
faults: [%s]}`, outage.End+6*time.Second, goodLink, faults))
	interruptLink := func(rates scenario.RateSchedule) scenario.RateSchedule {
		return scenario.RateSchedule{rates[0], {At: outage.Start}, {At: outage.End, Rate: rates[0].Rate}}
	}
	if member := plan.Participants[0]; isDownlinkOut {
		member.Down.Rate = interruptLink(member.Down.Rate)
	}
	if member := plan.Participants[0]; isUplinkOut {
		member.Up.Rate = interruptLink(member.Up.Rate)
	}
	run, err := Run(t.Context(), plan, Options{ThreadCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Check()
	for _, violation := range slices.Concat(verdict.Listed[:]...) {
		t.Error(violation)
	}
	record := verdict.Subjects[0].Record
	if slices.ContainsFunc(record.Rejoins, func(rejoin checker.Rejoin) bool {
		return rejoin.HasNewSession || rejoin.EndAt > outage.End+5*time.Second
	}) {
		t.Errorf("expected the session to continue within 5s of %s, actual %+v", outage.End, record.Rejoins)
	}
	return record
}

func TestOutageOfTheOwnLinkCostsNeitherTheSessionNorAnICERestart(t *testing.T) {
	for _, duration := range []time.Duration{1500 * time.Millisecond, 4 * time.Second, 12 * time.Second, 25 * time.Second} {
		for _, link := range []struct{ isDownlinkOut, isUplinkOut bool }{{true, true}, {true, false}, {false, true}} {
			t.Run(fmt.Sprintf("%s,%+v", duration, link), func(t *testing.T) {
				t.Parallel()
				record := runWithOwnOutage(t, checker.Span{Start: 4 * time.Second, End: 4*time.Second + duration}, link.isDownlinkOut, link.isUplinkOut, "")
				// A request that arrives while the downlink is out cannot be told from one about a failed path.
				if len(record.Rejoins) == 0 || link.isUplinkOut && len(record.RecoveryOffers) > 0 {
					t.Errorf("expected a rejoin without an ICE restart, actual %+v and restarts at %v", record.Rejoins, record.RecoveryOffers)
				}
			})
		}
	}
}

func TestTakeoverDuringAnOutageOfTheOwnLinkKeepsTheSession(t *testing.T) {
	for _, action := range []string{"kill", "pause", "drain"} {
		for _, faultTime := range []time.Duration{4200 * time.Millisecond, 8 * time.Second} {
			t.Run(fmt.Sprintf("%s,%s", action, faultTime), func(t *testing.T) {
				t.Parallel()
				fault := fmt.Sprintf(`{at: %s, action: %s, target: "sfu:busiest"}`, faultTime, action)
				runWithOwnOutage(t, checker.Span{Start: 4 * time.Second, End: 24 * time.Second}, true, true, fault)
			})
		}
	}
}
