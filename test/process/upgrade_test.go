package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/devcluster"
)

// restartInterval lets clients resume, and rooms get new standbys, before the next process stops.
const restartInterval = 2 * time.Second

const rollingRestartScenario = `
duration: 45s
links:
  office: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
rooms:
  - {name: steady, count: 3, size: 3, cameras: 2, links: {office: 1}, join: {over: 2s}}
  - {name: churning, count: 2, size: 3, cameras: 0, links: {office: 1}, stay: [4s, 8s], replace: true}
`

func TestRollingRestartUnderLoadKeepsEveryPromise(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 3})
	scenarioPath, reportPath := filepath.Join(t.TempDir(), "scenario.yaml"), filepath.Join(t.TempDir(), "report.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(rollingRestartScenario), 0o600))
	var output bytes.Buffer
	load := exec.CommandContext(t.Context(), executable, "load", scenarioPath, "--report", reportPath,
		"--url", strings.Join(cluster.GatewayURLs, ","), "--secrets.token-key-files", cluster.TokenKeyFile)
	load.Stdout, load.Stderr = &output, &output
	requireNoError(t, load.Start())

	time.Sleep(3 * restartInterval)
	for _, process := range cluster.Processes {
		restartGracefully(t, process)
		time.Sleep(restartInterval)
	}
	participantCount := 0
	for _, node := range cluster.GetProcesses(config.RoleSFU) {
		status, err := node.GetStatus(t.Context())
		requireNoError(t, err)
		participantCount += status.SFU.ParticipantCount
	}
	if participantCount < 9 {
		t.Errorf("%d participants after the last restart, expected at least the 9 steady ones", participantCount)
	}
	err := load.Wait()
	t.Log(output.String())
	requireNoError(t, err)
	var report struct{ Failover struct{ Rejoins int } }
	content, err := os.ReadFile(reportPath)
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &report)))
	if report.Failover.Rejoins > 0 {
		t.Errorf("%d rejoins, expected none", report.Failover.Rejoins)
	}
}
