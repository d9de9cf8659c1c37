package search

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestRandomSchedulesFindNoNewFailure(t *testing.T) {
	options := Options{DrawSchedule: DrawSchedule, FirstSeed: 1, SeedCount: 40}
	err := Run(t.Context(), options, func(finding *Finding) error {
		t.Errorf("this scenario fails:\n%s", finding.FormatYAML())
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRandomSchedulesWithSpreadRoomsFindNoNewFailure(t *testing.T) {
	options := Options{DrawSchedule: DrawSpreadSchedule, FirstSeed: 1, SeedCount: 12}
	err := Run(t.Context(), options, func(finding *Finding) error {
		t.Errorf("this scenario fails:\n%s", finding.FormatYAML())
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestMutationsStayWithinTheLimitsOfASchedule(t *testing.T) {
	original, random := DrawSchedule(1), rand.New(rand.NewPCG(1, 1))
	schedule, distinctTexts := original, map[string]bool{}
	const mutationCount = 500
	for range mutationCount {
		schedule = schedule.drawMutation(random)
		distinctTexts[schedule.FormatYAML()] = true
		parsed, err := scenario.Parse([]byte(schedule.FormatYAML()), "")
		if err != nil {
			t.Fatal(err)
		}
		for index, fault := range parsed.Faults {
			if index >= maxFaultCount || fault.At > activeTime || fault.RecoverAfter > maxFaultLength {
				t.Fatalf("fault %d exceeds the limits:\n%s", index, schedule.FormatYAML())
			}
		}
	}
	if len(distinctTexts) < mutationCount/2 || original.FormatYAML() != DrawSchedule(1).FormatYAML() {
		t.Errorf("expected distinct mutations and an unchanged original, actual %d of:\n%s",
			len(distinctTexts), original.FormatYAML())
	}
}

func TestPastFindingsStayFixed(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.yaml")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if failure, err := CheckScenario(t.Context(), string(text)); err != nil || failure != nil {
				t.Errorf("failure %+v, error %v", failure, err)
			}
		})
	}
}

func TestMinimizationKeepsOnlyTheCause(t *testing.T) {
	const permanentFault = `{at: 3s, action: kill, target: "sfu:random"}`
	finding := &Finding{Failure: Failure{Kind: "convergence"}, Schedule: Schedule{
		Cluster: "{sfu_nodes: 3}",
		Rooms:   []string{"{size: 2, cameras: 0, links: clean}"},
		Faults:  []string{`{at: 1s, action: pause, target: "store:random", recover_after: 1s}`, permanentFault},
	}}
	if err := finding.removeItems(t.Context(), &finding.Schedule.Faults, 0); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(finding.Schedule.Faults, []string{permanentFault}) || finding.Failure.Detail == "" {
		t.Errorf("expected only the permanent fault, actual:\n%s", finding.FormatYAML())
	}
}
