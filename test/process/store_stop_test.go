package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

// terminateProcesses signals all processes at once, and waits for their exit.
func terminateProcesses(t *testing.T, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		process.Terminate()
	}
	for _, process := range processes {
		requireNoError(t, process.Wait())
	}
}

func (f *storeFixture) readStoreID() uint64 {
	f.t.Helper()
	f.waitForAllVoters()
	var result store.Result
	waitUntil(f.t, "a read to succeed", func() bool {
		var err error
		result, err = f.client.Run(store.Transaction{Then: []store.Operation{{Key: "key"}}}, writeTimeout)
		return err == nil
	})
	return result.StoreID
}

// The first node never returns, and no process has outlived it. To the store that equals a node whose exit came too late.
func TestJoinsNeedNoEarlierNodeAfterAnOrderlyStopOfTheStore(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 2}), t}
	fixture.joinRoom("standup", "ada")
	members, gateways, nodes := fixture.GetProcesses(config.RoleStore), fixture.GetProcesses(config.RoleGateway), fixture.GetProcesses(config.RoleSFU)
	terminateProcesses(t, members...)
	devcluster.KillAll(fixture.Processes...)
	restartProcesses(t, members[0], gateways[0], gateways[1], nodes[1])
	fixture.joinRoom("planning", "bob")
}

func TestStoreIDChangesUnlessMostDisksAreFromAnOrderlyStop(t *testing.T) {
	t.Parallel()
	replaceWithCopy := func(member *devcluster.Process) {
		image, err := member.SaveDisk()
		requireNoError(t, err)
		requireNoError(t, member.RestoreDisk(image))
	}
	truncateLog := func(member *devcluster.Process) {
		logs, _ := filepath.Glob(filepath.Join(member.DataDirectory, "generation-*", "member", "wal", "*.wal"))
		requireNoError(t, os.Truncate(logs[0], 1000))
	}
	fixture := startStoreFixture(t, 3)
	for _, test := range []struct {
		name       string
		stopStore  func(members []*devcluster.Process)
		expectSame bool
	}{
		{"one crash and two orderly stops", func(members []*devcluster.Process) {
			members[0].Kill()
			terminateProcesses(t, members[1:]...)
		}, true},
		{"a crash of all after an orderly restart", func(members []*devcluster.Process) { devcluster.KillAll(members...) }, false},
		{"an orderly stop, with one disk copied and one truncated", func(members []*devcluster.Process) {
			terminateProcesses(t, members...)
			replaceWithCopy(members[0])
			truncateLog(members[1])
		}, false},
	} {
		earlierID := fixture.readStoreID()
		test.stopStore(fixture.members)
		restartProcesses(t, fixture.members...)
		if laterID := fixture.readStoreID(); (laterID == earlierID) != test.expectSame || !store.IsSameStore(earlierID, laterID) {
			t.Errorf("after %s: StoreID %x follows %x, expected the same store and equality %t", test.name, laterID, earlierID, test.expectSame)
		}
	}
}
