package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/testbed/report"
)

const smokeScenario = "../../scenarios/smoke.yaml"

// getVerdictError returns the error of a run of sim, load or merge, unless its only cause is the generator's lag
// on a host that has stalled. A violation, or any other reason why the run is invalid, adds a line to the error.
func getVerdictError(output string, err error, hasHostStalled bool) error {
	if hasHostStalled && strings.HasSuffix(strings.TrimSpace(output), "\nsteadycall: the run is invalid, because the load generator fell behind") {
		return nil
	}
	return err
}

// runReportCommand requires that every promise held.
func runReportCommand(t *testing.T, arguments ...string) *report.Report {
	t.Helper()
	return runWatchedReportCommand(t, watchHost(t), arguments...)
}

func runWatchedReportCommand(t *testing.T, hasHostStalled func() bool, arguments ...string) *report.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	output, err := runCommand(append(arguments, "--report", path)...)
	t.Log(output)
	requireNoError(t, getVerdictError(output, err, hasHostStalled()))
	return readReport(t, path)
}

// checkNoRejoin allows rejoins only on a host that has stalled, where promise 3 can require them, and a new session never.
func checkNoRejoin(t *testing.T, result *report.Report) {
	t.Helper()
	if failover := result.Failover; failover.NewSessions > 0 || failover.Rejoins > 0 && !result.Generator.HasFallenBehind {
		t.Errorf("%d rejoins and %d new sessions, expected none", failover.Rejoins, failover.NewSessions)
	}
}

func TestLoadCarriesSmokeScenarioThroughCrash(t *testing.T) {
	result := runReportCommand(t, "load", smokeScenario)
	if result.Failover.Affected == 0 {
		t.Error("no receiver is affected, expected some")
	}
	checkNoRejoin(t, result)
	// A generator that pauses delays every packet, which the estimator rightly takes for congestion.
	if quality := *result.Links["good"].QualityMean; quality < 0.7 && !result.Generator.HasFallenBehind {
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

// The nodes are failed by the test, so merge has to find the fault in the shards' records.
func TestShardsMergeIntoOneReportWithExternalFault(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 2})
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "pairs.yaml")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(`
duration: 12s
cluster: {sfu_nodes: 2}
links: {good: {rtt: 20ms, down: {rate: 5Mbps}, up: {rate: 2Mbps}}}
rooms: [{name: pairs, count: 4, size: 2, links: {good: 1}, join: {start: 0s, over: 1s}}]
`), 0o600))
	start := time.Now().Add(3 * time.Second)
	paths := []string{filepath.Join(directory, "0.records"), filepath.Join(directory, "1.records")}
	hasHostStalled := watchHost(t)
	var shards sync.WaitGroup
	for index, path := range paths {
		shards.Go(func() {
			output, err := runCommand("load", scenarioPath, "--url", cluster.GatewayURLs[0], "--secrets.token-key-files", cluster.TokenKeyFile,
				"--shard", fmt.Sprintf("%d/2", index), "--start-at", start.Format(time.RFC3339Nano), "--records", path, "--fault-at", "6s")
			if getVerdictError(output, err, hasHostStalled()) != nil {
				t.Errorf("shard %d: %v\n%s", index, err, output)
			}
		})
	}
	time.Sleep(time.Until(start.Add(7 * time.Second)))
	findOwner(t, cluster).Kill()
	shards.Wait()
	result := runWatchedReportCommand(t, hasHostStalled, "merge", scenarioPath, paths[0], paths[1], "--fault-at", "6s")
	if result.Participants != 8 || result.Failover.Affected == 0 || len(result.Failover.Faults) != 1 || result.Failover.SpuriousTakeovers != 0 {
		t.Errorf("%d participants and failover %+v, expected 8, some affected by one fault, and no spurious takeover", result.Participants, result.Failover)
	}
	expectCommandFailure(t, "both hold shard 0/2", "merge", scenarioPath, paths[0], paths[0])
	expectCommandFailure(t, "comes from another plan", "merge", scenarioPath, paths[0], paths[1], "--seed", "99")
}
