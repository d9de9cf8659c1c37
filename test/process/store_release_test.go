package process

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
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
			checkBackup(t, cluster, archive)
			restartProcesses(t, cluster.Processes[3:]...)
			checkRosters(t, callFixture{cluster, t}, archive)
		})
	}
}

func checkBackup(t *testing.T, cluster *devcluster.Cluster, archive fs.FS) {
	t.Helper()
	expected, readErr := fs.ReadFile(archive, "backup.json")
	client, err := cluster.OpenStore()
	requireNoError(t, errors.Join(readErr, err))
	defer client.Close()
	var actual bytes.Buffer
	execute := func(read store.Transaction) (store.Result, error) { return client.Run(read, waitTimeout) }
	_, err = backup.Save(execute, &actual)
	if err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Fatalf("the store has %s with error %v, expected %s", actual.Bytes(), err, expected)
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
			uint64(joined.GetMemberID()) != expected.RosterVersion+1 {
			t.Errorf("room %q has members %+v, expected %+v and then the newcomer", name, members, expected)
		}
	}
}

// After each member's upgrade, every member crashes.
func TestStoreSurvivesOutagesDuringAnUpgrade(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("set -previous-executable")
	}
	fixture := startWriters(t, startCluster(t, devcluster.Options{StoreCount: 3, Executable: *previousExecutable}))
	for _, process := range fixture.waitForAllVoters() {
		process.SetExecutable(executable)
		restartGracefully(t, process)
		fixture.waitForAllVoters()
		devcluster.KillAll(fixture.members...)
		restartProcesses(t, fixture.members...)
		fixture.waitForAllVoters()
	}
}
