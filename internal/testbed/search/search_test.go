package search

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRandomSchedulesFindNoNewFailure(t *testing.T) {
	checkSchedules(t, Options{}, 40)
}

func TestRandomRequestsFindNoNewFailure(t *testing.T) {
	checkSchedules(t, Options{HasRequests: true}, 20)
}

func TestRandomSchedulesWithLimitedCPUFindNoNewFailure(t *testing.T) {
	checkSchedules(t, Options{HasLimitedCPU: true}, 20)
}

func TestRandomAudiencesFindNoNewFailure(t *testing.T) {
	checkSchedules(t, Options{HasAudience: true, HasRequests: true}, 10)
}

func checkSchedules(t *testing.T, options Options, scheduleCount uint64) {
	err := options.Run(t.Context(), 1, scheduleCount, func(finding *Finding) error {
		t.Errorf("this scenario fails:\n%s", finding.FormatYAML())
		return nil
	})
	if err != nil {
		t.Fatal(err)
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
			failure, err := CheckScenario(t.Context(), string(text))
			// That kind ranks last, so it hides no other. TestClusterRecoversWithoutAnOperator reports it.
			if err != nil || failure != nil && (failure.Kind != "operator" || path != operatorScenarioPath) {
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
