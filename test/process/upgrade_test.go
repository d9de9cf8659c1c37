package process

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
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
	hasHostStalled := watchHost(t)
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
	requireNoError(t, getVerdictError(output.String(), err, hasHostStalled()))
	checkNoRejoin(t, readReport(t, reportPath))
}

// restartGracefully restarts each process in turn, as an operator does for an upgrade.
func restartGracefully(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		process.Terminate()
		requireNoError(t, process.Wait())
		restartProcesses(t, process)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		requireNoError(t, process.WaitUntilReady(ctx))
		cancel()
	}
}

func TestTokenKeyRotationKeepsTheCall(t *testing.T) {
	fixture := startCallFixture(t, nil)
	ada := fixture.joinRoom("standup", "ada")
	newKeyFile := filepath.Join(t.TempDir(), "new.key")
	requireNoError(t, pki.GenerateSecretFile(newKeyFile))
	// A resume token is signed anew at each resume, so the restarts of the second step move the call to the new key.
	for step, keyFiles := range [][]string{{fixture.TokenKeyFile, newKeyFile}, {newKeyFile, fixture.TokenKeyFile}, {newKeyFile}} {
		for _, process := range fixture.GetProcesses(config.RoleGateway) {
			process.Configure("secrets.token_key_files", strings.Join(keyFiles, ","))
			restartGracefully(t, process)
			keyring, err := (&config.Secrets{TokenKeyFiles: keyFiles}).LoadKeyring()
			requireNoError(t, err)
			expectedCount := len(ada.GetMembers()) + 1
			_, err = fixture.connect(keyring, "standup", process.Name+strings.Repeat("+", step))
			requireNoError(t, err)
			waitUntil(t, "ada to see the newcomer", func() bool { return len(ada.GetMembers()) == expectedCount })
		}
	}
	if _, err := fixture.connect(fixture.Keyring, "standup", "late"); err == nil || !strings.Contains(err.Error(), `key ID "dev"`) {
		t.Errorf("token of the removed key: expected a refusal that names it, actual %v", err)
	}
}

func TestCertificateAuthorityRotationKeepsTheCall(t *testing.T) {
	fixture := startCallFixture(t, nil)
	ada := fixture.joinRoom("standup", "ada")
	secrets, err := pki.GenerateClusterSecrets(t.TempDir())
	requireNoError(t, err)
	concatenateFiles := func(target string, sources ...string) {
		var content []byte
		for _, source := range sources {
			part, err := os.ReadFile(source)
			requireNoError(t, err)
			content = append(content, part...)
		}
		requireNoError(t, os.WriteFile(target, content, 0o600))
	}
	for _, replaceFiles := range []func(installed, generated pki.Files){
		func(installed, generated pki.Files) { concatenateFiles(installed.CA, installed.CA, generated.CA) },
		func(installed, generated pki.Files) {
			concatenateFiles(installed.Certificate, generated.Certificate)
			concatenateFiles(installed.Key, generated.Key)
		},
		func(installed, generated pki.Files) { concatenateFiles(installed.CA, generated.CA) },
	} {
		for _, process := range fixture.Processes {
			replaceFiles(pki.GetFiles(process.TLSDirectory, process.Role), pki.GetFiles(secrets.TLSDirectory, process.Role))
			restartGracefully(t, process)
		}
	}
	fixture.joinRoom("standup", "bob")
	waitUntil(t, "ada to see bob", func() bool { return len(ada.GetMembers()) == 2 })
}

func TestRestoredClusterResumesItsMembers(t *testing.T) {
	fixture := startCallFixture(t, nil)
	ada := fixture.joinRoom("standup", "ada")
	member, path := fixture.Processes[0], filepath.Join(t.TempDir(), "backup.json")
	storeArguments := []string{path, "--store.endpoints", member.Address, "--secrets.tls-directory", member.TLSDirectory}
	runStoreCommand := func(name string) {
		if output, err := runCommand(append([]string{name}, storeArguments...)...); err != nil {
			t.Fatalf("%s: %v: %s", name, err, output)
		}
	}
	runStoreCommand("backup")
	expectCommandFailure(t, "file exists", append([]string{"backup"}, storeArguments...)...)

	restoreCluster := func() {
		devcluster.KillAll(fixture.Processes...)
		requireNoError(t, member.Wipe())
		restartProcesses(t, member)
		runStoreCommand("restore")
		restartProcesses(t, fixture.Processes[1:]...)
		waitUntil(t, "the generation to accept earlier tokens", func() bool {
			_, err := runCommand(fixture.getAdminArguments("accept-earlier-tokens")...)
			return err == nil
		})
	}
	restoreCluster()
	if members := fixture.joinRoom("standup", "bob").GetMembers(); len(members) != 2 || members[0].ID != ada.GetMemberID() {
		t.Errorf("expected ada and bob, actual %+v", members)
	}
	waitUntil(t, "ada to see bob", func() bool { return len(ada.GetMembers()) == 2 })

	first := queryAdmin[admin.Roster](fixture, "members", "standup")
	restoreCluster()
	fixture.joinRoom("standup", "carol")
	waitUntil(t, "ada to see carol instead of bob", func() bool {
		members := ada.GetMembers()
		return len(members) == 2 && members[1].Identity == "carol"
	})
	waitUntil(t, "ada's media to connect", func() bool { return queryAdmin[admin.Quality](fixture, "quality", "standup", "ada").IsMediaConnected })
	if second := queryAdmin[admin.Roster](fixture, "members", "standup"); second.Generation == first.Generation {
		t.Errorf("both restores have the generation %q", first.Generation)
	}
}
