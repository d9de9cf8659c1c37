package process

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

var absenceRoundCount = flag.Int("absence-rounds", 0, "rounds of TestStoreSurvivesRandomAbsences")

// removeMember kills absent, and waits until the others have removed it. A proxy would hide the refusal of its port.
func (f *storeFixture) removeMember(absent *devcluster.Process, others ...*devcluster.Process) {
	f.t.Helper()
	absent.Kill()
	f.waitForVoters(others...)
}

// waitForVoters waits until voters are the only ones, and writes succeed.
func (f *storeFixture) waitForVoters(voters ...*devcluster.Process) {
	f.t.Helper()
	waitUntil(f.t, "the running members to be the only voters", func() bool {
		return !slices.ContainsFunc(voters, func(voter *devcluster.Process) bool {
			status := getMemberStatus(voter)
			return !status.IsReady || status.VoterCount != len(voters)
		})
	})
	f.waitForWrites()
}

func TestStoreContinuesWhenASecondMemberRestartsBesideAnAbsentOne(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixtureWithOptions(t, devcluster.Options{StoreCount: 3})
	members := fixture.waitForAllVoters()
	absent, voters := members[0], members[1:]
	staleImage, err := voters[0].SaveDisk()
	requireNoError(t, err)
	fixture.removeMember(absent, voters...)
	requireNoError(t, voters[0].RestoreDisk(staleImage))
	restartProcesses(t, voters[0])
	fixture.waitForVoters(voters...)
	// This one has recovered the store, and so is its leader.
	restartProcesses(t, voters[1])
	fixture.waitForVoters(voters...)
	restartProcesses(t, absent)
	fixture.waitForAllVoters()
	if paths, _ := filepath.Glob(filepath.Join(absent.DataDirectory, "superseded-*")); len(paths) > 0 {
		t.Errorf("the absent member has %q, expected no writes that the store lacks", paths)
	}
}

// The only copy of the latest writes is on the disk of the voter that is down.
func TestRemovedMemberDoesNotContinueWithAVoterThatHasRestarted(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixtureWithOptions(t, devcluster.Options{StoreCount: 3})
	members := fixture.waitForAllVoters()
	removed, stale, down := members[2], members[1], members[0]
	fixture.removeMember(removed, stale, down)
	staleImage, err := stale.SaveDisk()
	requireNoError(t, err)
	fixture.waitForWrites()
	devcluster.KillAll(stale, down)
	requireNoError(t, stale.RestoreDisk(staleImage))
	restartProcesses(t, stale, removed)
	fixture.checkUnavailable()
	restartProcesses(t, down)
	fixture.waitForAllVoters()
}

func TestTwoOfFiveMembersAcknowledgeNoWrite(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixtureWithOptions(t, devcluster.Options{StoreCount: 5})
	followers := fixture.waitForAllVoters()[1:]
	devcluster.KillAll(followers[:2]...)
	// A store of three would remove an absent voter within this time.
	time.Sleep(2500 * time.Millisecond)
	followers[2].Kill()
	fixture.checkUnavailable()
	restartProcesses(t, followers[:3]...)
	fixture.waitForAllVoters()
}

func TestNodeListNamesAFailedStoreMember(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 1}), t}
	failed := fixture.GetProcesses(config.RoleStore)[0]
	failed.Kill()
	waitUntil(t, "the node list to name only the failed member", func() bool {
		output, err := runCommand(fixture.getAdminArguments("nodes")...)
		return err == nil && strings.Count(output, "store member") == 1 && strings.Contains(output, "store member "+failed.Address)
	})
}

// Each round ends, pauses and starts members at random, and gives at most one a stale or empty disk. CI runs no round.
func TestStoreSurvivesRandomAbsences(t *testing.T) {
	if *absenceRoundCount == 0 {
		t.Skip("set -absence-rounds")
	}
	random := rand.New(rand.NewPCG(*faultSeed, 1))
	fixture := startStoreFixtureWithOptions(t, devcluster.Options{StoreCount: 3 + 2*int(*faultSeed%2)})
	images := map[*devcluster.Process]devcluster.DiskImage{}
	for round := range *absenceRoundCount {
		members := fixture.waitForAllVoters()
		damaged, down := members[random.IntN(len(members))], map[*devcluster.Process]bool{}
		for range 2 + random.IntN(6) {
			member := members[random.IntN(len(members))]
			switch action := random.IntN(5); {
			case down[member] || action < 2:
				if member.Kill(); member == damaged && random.IntN(2) == 0 {
					requireNoError(t, member.RestoreDisk(images[member]))
					damaged = nil
				}
				restartProcesses(t, member)
				down[member] = false
			case action < 4:
				member.Kill()
				down[member] = true
			default:
				// A copy fails if the member has just deleted a file.
				images[member], _ = member.SaveDisk()
				member.Pause()
				time.AfterFunc(time.Duration(random.IntN(3000))*time.Millisecond, member.Resume)
			}
			time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
		}
		restartProcesses(t, slices.DeleteFunc(slices.Clone(members), func(member *devcluster.Process) bool { return !down[member] })...)
		fixture.waitForAllVoters()
		fixture.checkAcknowledgedKeys()
		t.Logf("seed %d, round %d: %d acknowledged writes", *faultSeed, round, fixture.getAcknowledgedCount())
	}
}
