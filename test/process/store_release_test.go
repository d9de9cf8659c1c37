package process

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

var previousExecutable = flag.String("previous-executable", "", "steadycall binary of the previous release")

// Each archive has the three data directories of a cluster of that commit, killed during calls, without the
// zeros at the end of their files. It also has what that commit's "backup" and "admin members" last returned.
func TestStoresOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"94b16c8", "d7828ec", "7f5a4ee"} {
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
		})
	}
}

func checkKeys(t *testing.T, cluster *devcluster.Cluster, archive fs.FS) {
	t.Helper()
	var expected struct{ Values map[string][]byte }
	encoded, readErr := fs.ReadFile(archive, "backup.json")
	client, err := cluster.OpenStore()
	requireNoError(t, errors.Join(readErr, json.Unmarshal(encoded, &expected), err))
	defer client.Close()
	var result store.Result
	waitUntil(t, "a read of every key", func() bool {
		result, err = client.Run(store.Transaction{Then: []store.Operation{{Key: "/", End: store.GetPrefixEnd("/")}}}, waitTimeout)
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
	if *previousExecutable == "" {
		t.Skip("set -previous-executable")
	}
	fixture := startStoreFixture(t, 3)
	// The first round downgrades, and the second upgrades.
	for _, executable := range []string{*previousExecutable, ""} {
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
