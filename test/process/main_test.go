// Package process tests the steadycall binary as real processes on loopback.
package process

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

// waitTimeout bounds every wait for a condition. It is a limit for hangs, not a speed goal.
const waitTimeout = 60 * time.Second

var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "steadycall-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "steadycall")
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/steadycall").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: expected %s", waitTimeout, description)
		}
	}
}

// startCluster fails the test if a process ends by itself, and prints the logs of a failed test.
func startCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Executable, options.WorkerCount = cmp.Or(options.Executable, executable), 1
	options.HandleExit = func(process *devcluster.Process, cause error) { t.Errorf("%s ended: %v", process.Name, cause) }
	cluster, err := devcluster.Start(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, process := range cluster.Processes {
				log, _ := os.ReadFile(process.GetLogPath())
				t.Logf("log of %s:\n%s", process.Name, log)
			}
		}
		requireNoError(t, cluster.Close())
	})
	return cluster
}

func restartProcesses(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		requireNoError(t, process.Restart())
	}
}

func findOwner(t *testing.T, cluster *devcluster.Cluster) *devcluster.Process {
	t.Helper()
	nodes := cluster.GetProcesses(config.RoleSFU)
	return nodes[slices.IndexFunc(nodes, func(node *devcluster.Process) bool {
		status, err := node.GetStatus(t.Context())
		return err == nil && len(status.SFU.OwnedRooms) > 0
	})]
}
