package process

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

const smokeScenario = "../../scenarios/smoke.yaml"

// runReportCommand requires exit status 0, which means that every promise held.
func runReportCommand(t *testing.T, arguments ...string) *report.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	output, err := runCommand(append(arguments, "--report", path)...)
	t.Log(output)
	requireNoError(t, err)
	encoded, err := os.ReadFile(path)
	requireNoError(t, err)
	result := &report.Report{}
	requireNoError(t, json.Unmarshal(encoded, result))
	return result
}

func TestLoadCarriesSmokeScenarioThroughCrash(t *testing.T) {
	result := runReportCommand(t, "load", smokeScenario)
	if result.Failover.Affected == 0 || result.Failover.Rejoins != 0 {
		t.Errorf("%d receivers affected and %d rejoins, expected some and none", result.Failover.Affected, result.Failover.Rejoins)
	}
	if quality := *result.Links["good"].QualityMean; quality < 0.7 {
		t.Errorf("quality on good links is %.2f, expected at least 0.7", quality)
	}
	if result.Cost.CPUNanosPerPacket == nil || result.Cost.RSSBytesPerParticipant == nil {
		t.Errorf("cost %+v lacks a figure", result.Cost)
	}
}

func TestLoadRefusesInvalidOptions(t *testing.T) {
	expectCommandFailure(t, "--shard needs --url", "load", smokeScenario, "--shard", "0/2")
	expectCommandFailure(t, "expected I/N", "load", smokeScenario, "--shard", "3/2")
	expectCommandFailure(t, "is not a file written by load --records", "merge", smokeScenario, smokeScenario)
}
