package process

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

// archivedRooms are those of the upgrade test. Each has a revocation of removedIdentity.
var archivedRooms = []string{"standup", "café/1", "review"}

const removedIdentity = "removed"

var archivedCommits = []string{"94b16c8", "d7828ec", "7f5a4ee", "59a92dc7"}

// Each archive has the three data directories of a cluster of that commit, killed during calls, without the
// zeros at the end of their files. It also has what that commit's "backup" and "admin members" last returned.
func TestStoresOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range archivedCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader("testdata/store-" + commit + ".zip")
			requireNoError(t, err)
			defer archive.Close()
			cluster := startCluster(t, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 1})
			devcluster.KillAll(cluster.Processes...)
			for _, process := range cluster.Processes[:3] {
				directory, err := fs.Sub(archive, process.Name)
				requireNoError(t, errors.Join(err, process.Wipe(), os.CopyFS(process.DataDirectory, directory)))
				restartProcesses(t, process)
			}
			checkKeys(t, cluster, archive)
			restartProcesses(t, cluster.Processes[3:]...)
			checkRosters(t, callFixture{cluster, t}, archive)
			if commit == "59a92dc7" {
				checkRevocation(t, callFixture{cluster, t}, archivedRooms[0])
			}
		})
	}
}

func TestBackupsOfEarlierReleasesRestoreWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range archivedCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader("testdata/store-" + commit + ".zip")
			requireNoError(t, err)
			defer archive.Close()
			content, err := fs.ReadFile(archive, "backup.json")
			path := filepath.Join(t.TempDir(), "backup.json")
			requireNoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
			cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 1})
			devcluster.KillAll(cluster.Processes...)
			member := cluster.Processes[0]
			requireNoError(t, member.Wipe())
			restartProcesses(t, member)
			if output, err := runCommand("restore", path, "--store.endpoints", member.Address, "--secrets.tls-directory", member.TLSDirectory); err != nil {
				t.Fatalf("restore: %v: %s", err, output)
			}
			restartProcesses(t, cluster.Processes[1:]...)
			checkRosters(t, callFixture{cluster, t}, archive)
		})
	}
}

// checkRevocation joins with a token from before the removal.
func checkRevocation(t *testing.T, fixture callFixture, room string) {
	t.Helper()
	token, err := fixture.Keyring.SignAccessTokenAt(protocol.AccessClaims{Room: room, Identity: removedIdentity}, time.Unix(1, 0), time.Now().Add(time.Hour))
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if _, err := client.Connect(ctx, client.Options{URLs: fixture.GatewayURLs, Token: token}); err == nil || !strings.Contains(err.Error(), "was removed") {
		t.Errorf("the revoked token for room %q got error %v, expected a refusal that names the removal", room, err)
	}
}

func checkKeys(t *testing.T, cluster *devcluster.Cluster, archive fs.FS) {
	t.Helper()
	var expected struct{ Values map[string][]byte }
	encoded, readErr := fs.ReadFile(archive, "backup.json")
	reader, err := cluster.OpenStore()
	requireNoError(t, errors.Join(readErr, json.Unmarshal(encoded, &expected), err))
	defer reader.Close()
	var result store.Result
	waitUntil(t, "a read of every key", func() bool {
		result, err = reader.Run(store.Transaction{Then: []store.Operation{{Key: "/", End: store.GetPrefixEnd("/")}}}, waitTimeout)
		return err == nil
	})
	actual := map[string][]byte{}
	for _, entry := range result.Entries[0] {
		actual[entry.Key] = entry.Value
	}
	if len(actual) == 0 || !maps.EqualFunc(actual, expected.Values, bytes.Equal) {
		t.Fatalf("the store has %q, expected %q", actual, expected.Values)
	}
}

// checkRosters joins each room, which makes a node load and rewrite it.
func checkRosters(t *testing.T, fixture callFixture, archive fs.FS) {
	t.Helper()
	var rosters map[string]admin.Roster
	encoded, err := fs.ReadFile(archive, "members.json")
	requireNoError(t, errors.Join(err, json.Unmarshal(encoded, &rosters)))
	if len(rosters) != 3 {
		t.Fatalf("the archive lists %d rooms, expected 3", len(rosters))
	}
	isSameMember := func(left, right protocol.Member) bool {
		return left.ID == right.ID && left.Identity == right.Identity && left.Publishing == right.Publishing
	}
	for name, expected := range rosters {
		joined := fixture.joinRoom(name, "newcomer")
		members := joined.GetMembers()
		if !slices.EqualFunc(members[:len(members)-1], expected.Members, isSameMember) ||
			uint64(joined.GetMemberID()) <= expected.RosterVersion {
			t.Errorf("room %q has members %+v, expected %+v and then the newcomer", name, members, expected)
		}
	}
}

// After each member's upgrade, every member crashes.
func TestStoreSurvivesOutagesDuringAnUpgrade(t *testing.T) {
	release := buildInRelease(t, "./cmd/steadycall", "")
	fixture := startStoreFixture(t, 3)
	// The first round downgrades, and the second upgrades.
	for _, executable := range []string{release, ""} {
		replaceExecutables(t, fixture, executable)
	}
}

func replaceExecutables(t *testing.T, fixture *storeFixture, executable string) {
	t.Helper()
	for _, process := range fixture.waitForAllVoters() {
		process.SetExecutable(executable)
		restartGracefully(t, process)
		fixture.waitForAllVoters()
		devcluster.KillAll(fixture.members...)
		restartProcesses(t, fixture.members...)
		fixture.waitForAllVoters()
	}
}
