package scenario

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

func mustBuildPlan(t *testing.T, parsed *Scenario) *Plan {
	t.Helper()
	plan, err := parsed.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func checkSchedule(t *testing.T, schedule RateSchedule) {
	t.Helper()
	for index, step := range schedule {
		if index == 0 && step.At != 0 || index > 0 && step.At <= schedule[index-1].At || step.Rate < 0 {
			t.Fatalf("step %d of %v is out of order or negative", index, schedule)
		}
	}
}

func checkPlanInvariants(t *testing.T, plan *Plan) {
	t.Helper()
	for _, member := range plan.Participants {
		checkSchedule(t, member.Down.Rate)
		checkSchedule(t, member.Up.Rate)
		previousEnd := member.JoinAt
		for _, interval := range member.Speech {
			if interval.Start < previousEnd || interval.End < interval.Start || interval.End > member.LeaveAt {
				t.Fatalf("%s, present from %s to %s, has speech %v", member.Identity, member.JoinAt, member.LeaveAt, member.Speech)
			}
			previousEnd = interval.End
		}
	}
}

func checkNear(t *testing.T, name string, expected, actual, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s: expected %g ± %g, actual %g", name, expected, tolerance, actual)
	}
}

func TestPlanDependsOnlyOnSeed(t *testing.T) {
	first := mustBuildPlan(t, mustParse(t, exampleText))
	checkPlanInvariants(t, first)
	if !reflect.DeepEqual(first, mustBuildPlan(t, mustParse(t, exampleText))) {
		t.Error("one seed gave two plans")
	}
	other := mustBuildPlan(t, mustParse(t, strings.Replace(exampleText, "seed: 7", "seed: 8", 1)))
	if first.Participants[0].JoinAt == other.Participants[0].JoinAt {
		t.Error("two seeds gave the same join time")
	}
}

func TestPlanFollowsDistributions(t *testing.T) {
	plan := mustBuildPlan(t, mustParse(t, exampleText))
	var present, cameras, weak, speakers, rateCount, logRateSum float64
	for _, room := range plan.Rooms {
		members := listPresent(room.Members, 100*time.Second)
		checkEqual(t, "members after replacements", room.Size, len(members))
		for _, member := range members {
			present++
			if member.HasCamera {
				cameras++
			}
			if member.Profile == "weak" {
				weak++
				for _, step := range member.Down.Rate {
					rateCount++
					logRateSum += math.Log(float64(step.Rate))
				}
			}
		}
		for _, member := range room.Members {
			for second := range 100 {
				if member.IsSpeaking(time.Duration(20+second) * time.Second) {
					speakers++
				}
			}
		}
	}
	roomCount := float64(len(plan.Rooms))
	checkNear(t, "mean size", 3.5, present/roomCount, 0.5)
	checkNear(t, "camera share", 0.8, cameras/present, 0.04)
	checkNear(t, "weak share", 0.25, weak/present, 0.05)
	checkNear(t, "simultaneous speakers", 1.1, speakers/100/roomCount, 0.01)
	checkNear(t, "mean log rate", math.Log(300e3*5e6)/2, logRateSum/rateCount, 0.05)
	checkEqual(t, "fault occurrences", 4, len(plan.Faults))
}

func TestSynchronizedLinksShareOneSchedule(t *testing.T) {
	plan := mustBuildPlan(t, mustParse(t, strings.Replace(exampleText, "queue: 800ms", "synchronized: true", 1)))
	schedules := map[string]RateSchedule{}
	for _, member := range plan.Participants {
		if schedules[member.Profile] == nil {
			schedules[member.Profile] = member.Down.Rate
		}
		checkEqual(t, member.Identity, schedules[member.Profile], member.Down.Rate)
	}
	stepped := schedules["stepped"]
	checkEqual(t, "rate in the second period", bwe.Bitrate(0), stepped.GetRate(85*time.Second))
	checkEqual(t, "minimum", 2500*bwe.Kbps, stepped.GetMinRate(40*time.Second, 70*time.Second))
	checkEqual(t, "mean", 2500*bwe.Kbps, stepped.GetMeanRate(10*time.Second, 30*time.Second))
}

func TestClientIsolationBecomesLinkOutage(t *testing.T) {
	plan := mustBuildPlan(t, mustParse(t, `{duration: 20s, links: {a: {rtt: 20ms, down: {rate: 1Mbps}, up: {rate: 1Mbps}}},
rooms: [{size: 1, links: a}], faults: [{at: 8s, action: isolate, target: "client:random", recover_after: 2s}]}`))
	checkEqual(t, "uplink", RateSchedule{{0, bwe.Mbps}, {8 * time.Second, 0}, {10 * time.Second, bwe.Mbps}}, plan.Participants[0].Up.Rate)
	checkEqual(t, "server faults", 0, len(plan.Faults))
}

func TestGroupsOfOneNameGetDistinctRooms(t *testing.T) {
	plan := mustBuildPlan(t, mustParse(t, `{duration: 9s, links: {a: {rtt: 20ms, down: {rate: 1Mbps}, up: {rate: 1Mbps}}},
rooms: [{name: team, size: 1, links: a}, {name: team, size: 2, links: a}]}`))
	checkEqual(t, "names", []string{"team-0", "team-1"}, []string{plan.Rooms[0].Name, plan.Rooms[1].Name})
}
