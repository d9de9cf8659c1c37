package process

import (
	"errors"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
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

// hasCreationTimes reports whether the file system of member lets it recognize a copy.
func hasCreationTimes(member *devcluster.Process) bool {
	output, err := exec.Command("stat", "--format", "%W", member.DataDirectory).Output()
	seconds, _ := strconv.Atoi(strings.TrimSpace(string(output)))
	return err == nil && seconds > 0
}

func TestUnwitnessedRollbackToACopyAdmitsNoRevokedToken(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 1}), t}
	member := fixture.GetProcesses(config.RoleStore)[0]
	if !hasCreationTimes(member) {
		t.Skip("the file system has no creation times")
	}
	token, err := fixture.Keyring.SignAccessToken(protocol.AccessClaims{Room: "standup", Identity: "bob"}, time.Now().Add(time.Hour))
	requireNoError(t, err)
	fixture.joinRoom("standup", "bob")
	image, err := member.SaveDisk()
	requireNoError(t, err)
	fixture.runAdmin("remove", "standup", "bob")
	devcluster.KillAll(fixture.Processes...)
	requireNoError(t, member.RestoreDisk(image))
	restartProcesses(t, fixture.Processes...)
	_, err = client.Connect(t.Context(), client.Options{URLs: fixture.GatewayURLs, Token: token})
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != protocol.ErrorTokenExpired {
		t.Fatalf("the revoked token got %v, expected %s", err, protocol.ErrorTokenExpired)
	}
	fixture.joinRoom("standup", "ada")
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
	fixture := startStoreFixture(t, 3)
	for _, test := range []struct {
		name                   string
		stopStore              func(members []*devcluster.Process)
		expectSame, expectCopy bool
	}{
		{"one crash and two orderly stops", func(members []*devcluster.Process) {
			members[0].Kill()
			terminateProcesses(t, members[1:]...)
		}, true, false},
		{"a crash of all after an orderly restart", func(members []*devcluster.Process) { devcluster.KillAll(members...) }, false, false},
		{"an orderly stop, with one disk copied and one emptied", func(members []*devcluster.Process) {
			terminateProcesses(t, members...)
			replaceWithCopy(members[0])
			requireNoError(t, members[1].Wipe())
		}, false, hasCreationTimes(fixture.members[0])},
		{"a crash, with two disks copied", func(members []*devcluster.Process) {
			devcluster.KillAll(members...)
			replaceWithCopy(members[0])
			replaceWithCopy(members[1])
		}, false, hasCreationTimes(fixture.members[0])},
	} {
		earlierID := fixture.readStoreID()
		test.stopStore(fixture.members)
		restartProcesses(t, fixture.members...)
		laterID := fixture.readStoreID()
		if store.IsCopiedSince(earlierID, laterID) != test.expectCopy {
			t.Errorf("after %s: StoreID %x follows %x, expected IsCopiedSince %t", test.name, laterID, earlierID, test.expectCopy)
		}
		if (laterID == earlierID) != test.expectSame || !store.IsSameStore(earlierID, laterID) {
			t.Errorf("after %s: StoreID %x follows %x, expected the same store and equality %t", test.name, laterID, earlierID, test.expectSame)
		}
	}
}
