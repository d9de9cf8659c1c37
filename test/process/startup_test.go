package process

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

func TestProcessRefusesTheAddressOfARunningOne(t *testing.T) {
	// The relays complete a handshake at each advertised address before its process has started.
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1, IsPartitionable: true})
	for role, listenFlag := range map[config.Role]string{config.RoleSFU: "--sfu.media-listen", config.RoleGateway: "--gateway.listen"} {
		running := cluster.GetProcesses(role)[0]
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		output, err := exec.CommandContext(ctx, executable, string(role), "--store.endpoints", cluster.StoreEndpoints[0], "--node.ip", "127.0.0.1",
			"--secrets.tls-directory", running.TLSDirectory, "--secrets.token-key-files", cluster.TokenKeyFile, listenFlag, "127.0.0.2:"+strings.Split(running.Address, ":")[1],
			fmt.Sprintf("--%s.cluster-listen", role), "127.0.0.3:"+strings.Split(running.Address, ":")[1], fmt.Sprintf("--%s.cluster-advertise", role), running.Address).CombinedOutput()
		cancel()
		if expected := "another process of this cluster answers at " + running.Address; err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%s: expected a failure with %q, actual %v: %s", role, expected, err, output)
		}
	}
}

func TestProcessExitsWhenAnotherStartsAtItsAddress(t *testing.T) {
	secrets := newOperatorSecrets(t)
	getIP := func(index int) string {
		return fmt.Sprintf("127.%d.%d.%d", 78+index, os.Getpid()>>7&0xff, os.Getpid()&0x7f+1)
	}
	startGateway := func(ip string, log io.Writer) chan error {
		arguments := secrets.getArguments("gateway", "--node.ip="+getIP(0), "--store.endpoints="+ip+":7870", "--gateway.cluster-advertise="+getIP(0)+":7881",
			"--gateway.listen="+ip+":7880", "--gateway.cluster-listen="+ip+":7881", "--gateway.monitoring-listen="+ip+":7889")
		command, exited := exec.CommandContext(t.Context(), executable, arguments[1:]...), make(chan error, 1)
		command.Stderr = log
		requireNoError(t, command.Start())
		go func() { exited <- command.Wait() }()
		waitUntil(t, "the gateway to be healthy", func() bool { return isGatewayHealthy(ip) })
		return exited
	}
	var log strings.Builder
	duplicate := startGateway(getIP(1), &log)
	rightful := startGateway(getIP(0), io.Discard)
	waitUntil(t, "the duplicate to exit", func() bool { return len(duplicate) > 0 })
	if expected := "another process of this cluster answers at"; <-duplicate == nil || !strings.Contains(log.String(), expected) || len(rightful) > 0 {
		t.Errorf("expected only the duplicate to fail, with %q; actual log: %s", expected, log.String())
	}
}

func TestKeygenWritesNothingBesideAnExistingFile(t *testing.T) {
	for _, name := range []string{"token-1.key", "sfu.key"} {
		directory := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("earlier"), 0o600))
		expectCommandFailure(t, name, "keygen", directory)
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
			t.Errorf("files beside %s: expected none, actual %v, %v", name, entries, err)
		}
	}
}

func TestTokenRefusesURLThatNoBrowserOpens(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "token.key")
	_, err := runCommand("keygen", "--secret", keyPath)
	requireNoError(t, err)
	arguments := []string{"token", "--secrets.token-key-files", keyPath, "--room", "r", "--identity", "i", "--url"}
	for _, urls := range []string{"meet.example.com", "localhost:7880", "wss://meet.example.com", "https://a.example.com,b.example.com", "https://meet.example.com/#x"} {
		expectCommandFailure(t, "expected an http or https URL", append(arguments, urls)...)
	}
	if link, err := runCommand(append(arguments, "https://a.example.com, wss://b.example.com")...); err != nil || !strings.HasSuffix(link, "=https://a.example.com,wss://b.example.com") {
		t.Errorf("expected a link to both gateways, actual %q, %v", link, err)
	}
}

// containerScript runs its arguments with a cgroup of 1 CPU and 1,000,000,000 bytes, which it imitates in a private mount namespace.
const containerScript = `set -e
mount -t tmpfs none /sys/fs/cgroup
cd /sys/fs/cgroup
echo '100000 100000' >cpu.max
echo 1000000000 >memory.max
echo '0::/' >membership
echo '1 1 0:1 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw' >mounts
mount --bind membership /proc/$$/cgroup
mount --bind mounts /proc/$$/mountinfo
exec "$@"`

func TestNodeFitsTheLimitsOfItsContainer(t *testing.T) {
	launcher := []string{"--user", "--map-root-user", "--mount", "sh", "-c", containerScript, "sh"}
	if output, err := exec.Command("unshare", append(launcher, "true")...).CombinedOutput(); err != nil {
		t.Skipf("needs a mount namespace: %v: %s", err, output)
	}
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	replaced := cluster.GetProcesses(config.RoleSFU)[0]
	replaced.Kill()
	node := exec.CommandContext(t.Context(), "unshare", append(launcher, executable, "sfu", "--store.endpoints", cluster.StoreEndpoints[0], "--node.ip", "127.0.0.1",
		"--secrets.tls-directory", replaced.TLSDirectory, "--secrets.token-key-files", cluster.TokenKeyFile, "--sfu.cluster-listen", replaced.Address,
		"--sfu.media-listen", replaced.MediaAddress.String(), "--sfu.monitoring-listen", strings.TrimPrefix(replaced.MonitoringURL, "http://"))...)
	node.Env = append(os.Environ(), "GOMEMLIMIT=")
	node.Env = slices.DeleteFunc(node.Env, func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
	log, err := node.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The error is the signal.
	lines := bufio.NewScanner(log)
	for lines.Scan() && !strings.Contains(lines.Text(), "forwarding node started") {
		t.Log(lines.Text())
	}
	if !strings.Contains(lines.Text(), "workers=1 ") {
		t.Fatalf("expected a start with workers=1, actual %q", lines.Text())
	}
	expectMetrics(t, replaced, "go_gc_gomemlimit_bytes 9e+08")
}
