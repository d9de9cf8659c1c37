package process

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
)

func writeScenario(t *testing.T, suffix string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	requireNoError(t, os.WriteFile(path, []byte(`---
duration: 3s
links: {good: {rtt: 20ms, down: {rate: 5Mbps}, up: {rate: 2Mbps}}}
rooms: [{size: 2, links: good, cameras: 0, join: {start: 1s, over: 0s}}]
`+suffix), 0o600))
	return path
}

func TestSimDoesNotPassWithoutItsFaults(t *testing.T) {
	const faults = `faults: [{at: 2500ms, action: kill, target: "sfu:standby-of-busiest"}]`
	path, latePath := writeScenario(t, faults+"\n---\n"), writeScenario(t, strings.Replace(faults, "2500ms", "3s", 1))
	expectCommandFailure(t, "line 5: a second YAML document", "sim", writeScenario(t, "---\n"+faults))
	expectCommandFailure(t, "never had a target", "sim", path, "--sfu-nodes", "1")
	expectCommandFailure(t, "no participant joins", "sim", path, "--duration", "1s")
	expectCommandFailure(t, "faults[0].at is 3s, expected less than the duration of 3s", "sim", latePath)
	if skipped := runReportCommand(t, "sim", latePath, "--duration", "4s").SkippedFaults; len(skipped) != 0 {
		t.Errorf("skipped faults of a lengthened run: expected none, actual %q", skipped)
	}
	if skipped := runReportCommand(t, "sim", path, "--duration", "2s").SkippedFaults; len(skipped) != 1 {
		t.Errorf("skipped faults of a shortened run: expected one, actual %q", skipped)
	}
}

func TestFailedLoadKeepsEarlierRecords(t *testing.T) {
	keyPath, recordsPath := filepath.Join(t.TempDir(), "token.key"), filepath.Join(t.TempDir(), "records")
	_, err := runCommand("keygen", "--secret", keyPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(recordsPath, []byte("earlier"), 0o600))
	expectCommandFailure(t, "is not an http", "load", smokeScenario, "--url", "no-scheme", "--secrets.token-key-files", keyPath, "--records", recordsPath)
	if content, err := os.ReadFile(recordsPath); string(content) != "earlier" {
		t.Errorf("records: expected the earlier content, actual %q, %v", content, err)
	}
}

func TestLoadLetsDrainFinishBeforeRestart(t *testing.T) {
	directory := t.TempDir()
	path := writeScenario(t, `faults: [{at: 2s, action: drain, target: "sfu:busiest", recover_after: 1ms}]`)
	// The verdict depends on the generator's lag, so only the logs are checked.
	output, _ := runCommand("load", path, "--duration", "10s", "--workers", "1", "--log-directory", directory)
	logPaths, err := filepath.Glob(filepath.Join(directory, "sfu-*.log"))
	requireNoError(t, err)
	for _, logPath := range logPaths {
		content, err := os.ReadFile(logPath)
		requireNoError(t, err)
		if _, laterLog, isFound := strings.Cut(string(content), "drain finished"); isFound && strings.Contains(laterLog, "forwarding node started") {
			return
		}
	}
	t.Errorf("expected a node that finished its drain and started again, actual none; load printed %s", output)
}

func TestCrashDuringDrainIsReported(t *testing.T) {
	exitedNames := make(chan string, 4)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: executable, StoreCount: 1, GatewayCount: 1, SFUCount: 1, WorkerCount: 1,
		HandleExit: func(process *devcluster.Process, _ error) { exitedNames <- process.Name },
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	node := cluster.GetProcesses("sfu")[0]
	pid := node.GetPID()
	node.Pause()
	node.Terminate()
	requireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	waitUntil(t, "the report of the exit", func() bool { return len(exitedNames) > 0 })
}
