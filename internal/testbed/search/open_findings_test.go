package search

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim"
)

func TestOpenFindingsKeepTheFailoverDeadline(t *testing.T) {
	checkOpenFindings(t, "testdata/open")
}

func TestTakeoverDuringALossOfTheStoreCausesNoGap(t *testing.T) {
	loaded, err := scenario.Load("testdata/message-repeats-after-rollback-and-takeover.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := loaded.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), plan, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range run.Records {
		if slices.ContainsFunc(record.Deliveries, func(delivery checker.Delivery) bool { return delivery.IsGap }) {
			t.Errorf("participant %d: expected no gap, actual one", record.Index)
		}
	}
}

// Each schedule fails on few other seeds, so they share one marker.
func TestNodesTogetherStayWithinTheEstimateThroughOverlappingFaults(t *testing.T) {
	expectedfailure.Mark(t, "each node has its own limiter, and leaves room for the others only for 4.5 s after a sign of them")
	paths, _ := filepath.Glob("testdata/open-bitrate/*.yaml")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		checkSeeds(t, string(text))
	}
}

func TestOpenFindingsConverge(t *testing.T) {
	checkOpenFindings(t, "testdata/open-convergence")
}

const operatorScenarioPath = "testdata/released-room-dies-after-wipe.yaml"

func TestClusterRecoversWithoutAnOperator(t *testing.T) {
	expectedfailure.Mark(t, "after the loss of every disk and node, no process knows whether an absent node has a room's only copy")
	text, err := os.ReadFile(operatorScenarioPath)
	if err != nil {
		t.Fatal(err)
	}
	if failure, err := CheckScenario(t.Context(), string(text)); err != nil || failure != nil {
		t.Errorf("failure %+v, error %v", failure, err)
	}
}

const openFindingSeedCount = 60

var seedPattern = regexp.MustCompile(`(?m)^seed: \d+`)

// checkOpenFindings runs each scenario of directory, whose first line describes its failure. An unrelated change can
// move a failure to another seed, so it tries others too.
func checkOpenFindings(t *testing.T, directory string) {
	paths, _ := filepath.Glob(directory + "/*.yaml")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		reason, _, _ := strings.Cut(strings.TrimPrefix(string(text), "# "), "\n")
		t.Run(filepath.Base(path), func(t *testing.T) {
			expectedfailure.Mark(t, reason)
			checkSeeds(t, string(text))
		})
	}
}

// checkSeeds runs the scenario with its own seed and then with others, until one fails.
func checkSeeds(t *testing.T, text string) {
	for index := range openFindingSeedCount {
		seeded := text
		if index > 0 {
			seeded = seedPattern.ReplaceAllString(seeded, fmt.Sprintf("seed: %d", index))
		}
		if failure, err := CheckScenario(t.Context(), seeded); err != nil || failure != nil {
			t.Fatalf("run %d: failure %+v, error %v", index, failure, err)
		}
	}
}
