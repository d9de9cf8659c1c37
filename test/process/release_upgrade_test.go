package process

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

var (
	releaseDirectory = flag.String("release-directory", "", "checkout of the previous release")
	archivePath      = flag.String("write-archive", "", "file to which the upgrade test saves the previous release's store, for testdata")
	upgradeDowntime  = flag.Duration("upgrade-downtime", 45*time.Second, "time without nodes and gateways in the upgrade test")
)

// buildInRelease compiles a package of the previous release. overlayFile, unless it is empty, is added to it as main.go.
func buildInRelease(t *testing.T, packagePath, overlayFile string) string {
	t.Helper()
	if *releaseDirectory == "" {
		t.Skip("set -release-directory")
	}
	output, overlayPath := filepath.Join(t.TempDir(), "program"), filepath.Join(t.TempDir(), "overlay.json")
	replacements := map[string]string{}
	if overlayFile != "" {
		source, err := filepath.Abs(overlayFile)
		requireNoError(t, err)
		replacements[filepath.Join(packagePath, "main.go")] = source
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)))
	if log, err := exec.Command("go", "build", "-C", *releaseDirectory, "-overlay", overlayPath, "-o", output, packagePath).CombinedOutput(); err != nil {
		t.Fatalf("go build %s: %v\n%s", packagePath, err, log)
	}
	return output
}

// releaseClient is a process of testdata/releaseclient.
type releaseClient struct {
	room    string
	command *exec.Cmd
	input   io.Writer
	output  *json.Decoder
}

type releaseClientStatus struct {
	MemberID                      protocol.MemberID
	Members                       []protocol.Member
	AudioFrameCount, MessageCount int
	Problems                      []string
}

func startReleaseClient(t *testing.T, cluster *devcluster.Cluster, program, room, identity string) *releaseClient {
	t.Helper()
	rights := protocol.Rights{CanPublish: true, CanSubscribe: true, CanSendData: true}
	// The token expires before the upgrade has ended.
	token, err := cluster.Keyring.SignAccessToken(protocol.AccessClaims{Room: room, Identity: identity, Rights: rights}, time.Now().Add(20*time.Second))
	command := exec.CommandContext(t.Context(), program, append([]string{token}, cluster.GatewayURLs...)...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(t, errors.Join(err, inputErr, outputErr, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	started := &releaseClient{room, command, input, json.NewDecoder(output)}
	started.getStatus(t)
	return started
}

func (c *releaseClient) getStatus(t *testing.T) (status releaseClientStatus) {
	t.Helper()
	_, err := fmt.Fprintln(c.input)
	requireNoError(t, errors.Join(err, c.output.Decode(&status)))
	return status
}

// waitForCalls waits until each client gets further audio and messages, and has the roster of its room.
func waitForCalls(t *testing.T, clients []*releaseClient, rosters map[string]admin.Roster) {
	t.Helper()
	for _, member := range clients {
		before := member.getStatus(t)
		waitUntil(t, fmt.Sprintf("member %d of %s to get audio and messages", before.MemberID, member.room), func() bool {
			status := member.getStatus(t)
			if len(status.Problems) > 0 {
				t.Fatalf("member %d of %s: %q", status.MemberID, member.room, status.Problems)
			}
			return status.AudioFrameCount > before.AudioFrameCount+5 && status.MessageCount > before.MessageCount &&
				slices.Equal(status.Members, rosters[member.room].Members)
		})
	}
}

func readRosters(t *testing.T, cluster *devcluster.Cluster) map[string]admin.Roster {
	t.Helper()
	rosters := map[string]admin.Roster{}
	for _, room := range archivedRooms {
		waitUntil(t, "the roster of "+room, func() bool {
			var stored admin.Roster
			err := admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}.Call(t.Context(), &stored, "members", room)
			rosters[room] = stored
			return err == nil
		})
	}
	return rosters
}

// This follows the procedure of docs/operations.md.
func TestUpgradeFromThePreviousReleaseKeepsRostersAndCalls(t *testing.T) {
	release, program := buildInRelease(t, "./cmd/steadycall", ""), buildInRelease(t, "./cmd/releaseclient", "testdata/releaseclient/main.go")
	cluster := startCluster(t, devcluster.Options{Executable: release, StoreCount: 3, GatewayCount: 2, SFUCount: 3, ZoneCount: 3})
	fixture, stores, others := callFixture{cluster, t}, cluster.GetProcesses(config.RoleStore), cluster.Processes[3:]
	runRelease := func(arguments ...string) {
		if output, err := exec.Command(release, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v: %s", arguments, err, output)
		}
	}
	var clients []*releaseClient
	for _, room := range archivedRooms {
		for _, identity := range []string{"ada", "bob", "carol"} {
			clients = append(clients, startReleaseClient(t, cluster, program, room, identity))
		}
		startReleaseClient(t, cluster, program, room, removedIdentity)
		runRelease(fixture.getAdminArguments("remove", room, removedIdentity)...)
		runRelease(fixture.getAdminArguments("mute", room, "carol", "microphone")...)
	}
	// This member stays away through the upgrade, for longer than its timeout.
	absent := startReleaseClient(t, cluster, program, archivedRooms[0], "absent")
	expected := readRosters(t, cluster)
	waitForCalls(t, clients, expected)

	devcluster.KillAll(others...)
	requireNoError(t, absent.command.Process.Signal(syscall.SIGSTOP))
	if *archivePath != "" {
		backupPath := filepath.Join(t.TempDir(), "backup.json")
		runRelease("backup", backupPath, "--unconfirmed", "--store.endpoints", stores[0].Address, "--secrets.tls-directory", stores[0].TLSDirectory)
		devcluster.KillAll(stores...)
		writeArchive(t, stores, backupPath, expected)
		restartProcesses(t, stores...)
	}
	time.Sleep(*upgradeDowntime)
	startTime := time.Now()
	for _, process := range cluster.Processes {
		process.SetExecutable(executable)
	}
	restartProcesses(t, others...)
	waitForCalls(t, clients, expected)
	t.Logf("every client had audio and messages within %s of the start", time.Since(startTime))
	for _, process := range stores {
		restartGracefully(t, process)
		waitForCalls(t, clients, expected)
	}

	time.Sleep(time.Until(startTime.Add(45 * time.Second)))
	requireNoError(t, absent.command.Process.Signal(syscall.SIGCONT))
	waitForCalls(t, append(clients, absent), expected)
	for room, actual := range readRosters(t, cluster) {
		if !slices.Equal(actual.Members, expected[room].Members) {
			t.Errorf("room %q has members %+v, expected %+v", room, actual.Members, expected[room].Members)
		}
		checkRevocation(t, fixture, room)
		fixture.runAdmin("end", room)
	}
}

func TestProcessOfThePreviousReleaseIsRefused(t *testing.T) {
	release := buildInRelease(t, "./cmd/steadycall", "")
	for _, role := range []config.Role{config.RoleGateway, config.RoleSFU} {
		fixture := startCallFixture(t, nil)
		fixture.joinRoom("standup", "ada")
		outdated := fixture.GetProcesses(role)[0]
		outdated.SetExecutable(release)
		restartProcesses(t, outdated)
		const text = "does not use mesh version"
		for _, process := range []*devcluster.Process{outdated, fixture.GetProcesses(config.RoleSFU)[1]} {
			waitUntil(t, fmt.Sprintf("%s to log %q", process.Name, text), func() bool {
				log, _ := os.ReadFile(process.GetLogPath())
				return strings.Contains(string(log), text)
			})
		}
		if members := fixture.joinRoom("standup", "bob").GetMembers(); len(members) != 2 {
			t.Errorf("beside an outdated %s the members are %+v, expected ada and bob", role, members)
		}
	}
}

// writeArchive saves the input of TestStoresOfEarlierReleasesOpenWhole.
func writeArchive(t *testing.T, stores []*devcluster.Process, backupPath string, rosters map[string]admin.Roster) {
	t.Helper()
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	addFile := func(name string, content []byte, err error) {
		file, createErr := archive.Create(name)
		requireNoError(t, errors.Join(err, createErr))
		_, err = file.Write(content)
		requireNoError(t, err)
	}
	content, err := json.Marshal(rosters)
	addFile("members.json", content, err)
	content, err = os.ReadFile(backupPath)
	addFile("backup.json", content, err)
	for _, process := range stores {
		disk := os.DirFS(process.DataDirectory)
		requireNoError(t, fs.WalkDir(disk, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				content, err := fs.ReadFile(disk, path)
				// The log and the database are preallocated in blocks.
				const blockSize = 64 << 10
				size := (len(bytes.TrimRight(content, "\x00"))/blockSize + 1) * blockSize
				addFile(process.Name+"/"+path, content[:min(size, len(content))], err)
			}
			return err
		}))
	}
	requireNoError(t, errors.Join(archive.Close(), os.WriteFile(*archivePath, buffer.Bytes(), 0o600)))
}
