package process

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
)

var (
	faultSeed          = flag.Uint64("fault-seed", 1, "seed of TestStoreSurvivesRandomFaults")
	faultRoundCount    = flag.Int("fault-rounds", 4, "rounds of TestStoreSurvivesRandomFaults")
	compactionDuration = flag.Duration("compaction-duration", 0, "write time of TestCompactionBoundsTheDatabase")
)

// A plain etcd cluster loses writes here: the damaged member and the lagging one form a quorum that has none of them.
func TestDamagedMemberDoesNotFormQuorumWithLaggingMember(t *testing.T) {
	for _, damage := range []string{"wipe", "rollback"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			fixture := startStoreFixture(t, 3)
			members := fixture.waitForAllVoters()
			leader, damaged, lagging := members[0], members[1], members[2]
			var image devcluster.DiskImage
			if damage == "rollback" {
				var err error
				image, err = damaged.SaveDisk()
				requireNoError(t, err)
			}
			lagging.Kill()
			fixture.waitForWrites()

			devcluster.KillAll(leader, damaged)
			requireNoError(t, damaged.RestoreDisk(image))
			restartProcesses(t, damaged, lagging)
			fixture.checkUnavailable()

			restartProcesses(t, leader)
			fixture.waitForAllVoters()
		})
	}
}

func TestWipedMemberRejoinsWhileWritesContinue(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	// After three rounds, every copy of the first writes has been replaced.
	for _, wiped := range fixture.waitForAllVoters() {
		requireNoError(t, wiped.Wipe())
		fixture.waitForWrites()
		restartProcesses(t, wiped)
		fixture.waitForAllVoters()
	}
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	members := fixture.waitForAllVoters()
	devcluster.KillAll(members...)
	// Only the followers keep a log, and their commit indexes lag behind the acknowledgements.
	requireNoError(t, members[0].Wipe())
	restartProcesses(t, members[0], members[1])
	fixture.checkUnavailable()
	restartProcesses(t, members[2])
	fixture.waitForAllVoters()
}

func TestSurvivorRecoversWithTwoWipedMembers(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	followers := fixture.waitForAllVoters()[1:]
	devcluster.KillAll(followers...)
	requireNoError(t, errors.Join(followers[0].Wipe(), followers[1].Wipe()))
	restartProcesses(t, followers...)
	fixture.waitForAllVoters()
}

func TestFiveMembersWriteWhileTwoAreIsolated(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 5)
	members := fixture.waitForAllVoters()
	requireNoError(t, members[0].SetIsolation(devcluster.Isolation{IsInboundBlocked: true}))
	requireNoError(t, members[1].SetIsolation(devcluster.Isolation{IsInboundBlocked: true, IsOutboundBlocked: true}))
	fixture.waitForWrites()
	requireNoError(t, members[2].Wipe())
	restartProcesses(t, members[2])
	fixture.checkUnavailable()
	for _, isolated := range members[:2] {
		requireNoError(t, isolated.SetIsolation(devcluster.Isolation{}))
	}
	fixture.waitForAllVoters()
}

func TestPausedLeaderIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	leader := fixture.waitForAllVoters()[0]
	leader.Pause()
	fixture.waitForWrites()
	leader.Resume()
	fixture.waitForAllVoters()
}

func TestSingleMemberRestarts(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 1)
	restartProcesses(t, fixture.members...)
	fixture.waitForAllVoters()
	fixture.members[0].Terminate()
	requireNoError(t, fixture.members[0].Wait())
	restartProcesses(t, fixture.members...)
	fixture.waitForAllVoters()
}

func TestMemberWithCorruptLogRejoins(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	members := fixture.waitForAllVoters()
	devcluster.KillAll(members...)
	logs, err := filepath.Glob(filepath.Join(members[0].DataDirectory, "*", "member", "wal", "*.wal"))
	if err != nil || len(logs) == 0 {
		t.Fatalf("expected a log file, actual %q, error %v", logs, err)
	}
	content, err := os.ReadFile(logs[0])
	requireNoError(t, err)
	copy(content[1000:], "corruption in the middle of the log")
	requireNoError(t, os.WriteFile(logs[0], content, 0o600))
	restartProcesses(t, members...)
	fixture.waitForAllVoters()
}

// Each round damages at most one disk, and crashes members again while they recover.
func TestStoreSurvivesRandomFaults(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	fixture := startStoreFixture(t, 3)
	images := map[*devcluster.Process]devcluster.DiskImage{}
	for round := range *faultRoundCount {
		members := fixture.waitForAllVoters()
		saved, damaged := members[random.IntN(3)], members[random.IntN(3)]
		image, err := saved.SaveDisk()
		requireNoError(t, err)
		images[saved] = image
		fixture.waitForWrites()
		startTime := time.Now()
		for crashIndex := range 1 + random.IntN(3) {
			crashed := slices.DeleteFunc(slices.Clone(members), func(*devcluster.Process) bool { return random.IntN(2) == 0 })
			devcluster.KillAll(crashed...)
			if crashIndex == 0 {
				requireNoError(t, damaged.RestoreDisk(images[damaged]))
				crashed = append(crashed, damaged)
			}
			restartProcesses(t, crashed...)
			disturbed := members[random.IntN(3)]
			requireNoError(t, disturbed.SetIsolation(devcluster.Isolation{IsInboundBlocked: random.IntN(4) == 0, IsOutboundBlocked: random.IntN(4) == 0}))
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			requireNoError(t, disturbed.SetIsolation(devcluster.Isolation{}))
		}
		healTime := time.Now()
		fixture.waitForAllVoters()
		t.Logf("seed %d, round %d: faults for %s, recovery in %s", *faultSeed, round, healTime.Sub(startTime), time.Since(healTime))
	}
}

// Rewrites of 1 MB of keys fill the database with history. Without compaction it would grow by all that is written.
func TestCompactionBoundsTheDatabase(t *testing.T) {
	if *compactionDuration == 0 {
		t.Skip("it takes minutes; set -compaction-duration to 4m or more")
	}
	const valueBytes, writeInterval = 100_000, 10 * time.Millisecond
	// The history spans up to a minute. The write rate varies with the machine's load, so the busiest window sets the limit.
	const window = 100 * time.Second
	fixture := startStoreFixture(t, 3)
	var writtenBytes, peakBytes, busiestWindowBytes int64
	var windowWriteTimes []time.Time
	for endTime := time.Now().Add(*compactionDuration); time.Now().Before(endTime); time.Sleep(writeInterval) {
		write := store.Operation{Kind: store.Put, Key: fmt.Sprint("large/", writtenBytes/valueBytes%10), Value: make([]byte, valueBytes)}
		if _, err := fixture.client.Run(store.Transaction{Then: []store.Operation{write}}, writeTimeout); err == nil {
			writtenBytes += valueBytes
			windowWriteTimes = append(windowWriteTimes, time.Now())
			for time.Since(windowWriteTimes[0]) > window {
				windowWriteTimes = windowWriteTimes[1:]
			}
			busiestWindowBytes = max(busiestWindowBytes, int64(len(windowWriteTimes))*valueBytes)
		}
		peakBytes = max(peakBytes, getMemberStatus(fixture.members[0]).DatabaseBytes)
	}
	t.Logf("wrote %d MB, and at most %d MB in %s; the database peaked at %d MB", writtenBytes/1e6, busiestWindowBytes/1e6, window, peakBytes/1e6)
	if peakBytes > busiestWindowBytes {
		t.Errorf("expected the peak to be under what was written in the busiest %s", window)
	}
	members, startTime := fixture.waitForAllVoters(), time.Now()
	restartProcesses(t, members[0])
	follower := fixture.waitForAllVoters()[1]
	t.Logf("the leader rejoined in %s", time.Since(startTime))
	time.Sleep(30 * time.Second)
	waitUntil(t, "a follower to defragment", func() bool { return getMemberStatus(follower).DatabaseBytes < peakBytes*3/4 })
}
