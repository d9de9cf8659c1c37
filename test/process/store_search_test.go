package process

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/store/recovery"
	"github.com/curvato/steadycall/internal/devcluster"
)

var (
	firstRecoverySeed  = flag.Uint64("recovery-first-seed", 1, "first seed of TestStoreRecoverySearch")
	recoverySeedCount  = flag.Uint64("recovery-seeds", 1, "number of seeds of TestStoreRecoverySearch")
	recoveryRoundCount = flag.Int("recovery-rounds", 4, "outages for each seed of TestStoreRecoverySearch")
	searchExecutable   = flag.String("recovery-executable", "", "another steadycall binary on which to run the recovery tests")
)

// diskModel is what the test knows of a disk without reading it.
type diskModel struct {
	keys []string
	// writeNumber counts the batches of writes, and runNumber the recoveries, up to the disk's last write.
	writeNumber, runNumber int
	isDamaged, isFull      bool
}

type diskCopy struct {
	image devcluster.DiskImage
	model diskModel
}

// recoverySearch is a store of three members, and a model of their disks.
type recoverySearch struct {
	t       *testing.T
	random  *rand.Rand
	members []*devcluster.Process
	client  *etcdstore.Client
	// current is the state of the running store.
	current diskModel
	disks   [3]diskModel
	copies  [3][]diskCopy
}

func startRecoverySearch(t *testing.T, seed uint64) *recoverySearch {
	t.Helper()
	cluster := startCluster(t, devcluster.Options{StoreCount: 3})
	if *searchExecutable != "" {
		for _, process := range cluster.Processes {
			process.SetExecutable(*searchExecutable)
			requireNoError(t, process.Wipe())
		}
		restartProcesses(t, cluster.Processes...)
	}
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, client.Close()) })
	return &recoverySearch{t: t, random: rand.New(rand.NewPCG(seed, 0)), members: cluster.Processes, client: client}
}

// waitForReplication waits until every running member with a writable disk votes, and has the writes up to revision and their checksum.
func (s *recoverySearch) waitForReplication(revision int64) (indexes []int) {
	for index, process := range s.members {
		if process.GetPID() != 0 && !s.disks[index].isFull {
			indexes = append(indexes, index)
		}
	}
	waitUntil(s.t, "the running members to apply the same entries", func() bool {
		first := getMemberStatus(s.members[indexes[0]])
		return !slices.ContainsFunc(indexes, func(index int) bool {
			status := getMemberStatus(s.members[index])
			return !status.IsReady || status.AppliedIndex != first.AppliedIndex || *searchExecutable == "" && !hasCheckpoint(s.members[index], revision)
		})
	})
	// etcd commits its database every 100 ms. isFullyCommitted finds the disks for which this was too short.
	time.Sleep(200 * time.Millisecond)
	return indexes
}

func listGenerations(process *devcluster.Process) []string {
	paths, _ := filepath.Glob(filepath.Join(process.DataDirectory, "generation-*"))
	return paths
}

// hasCheckpoint reports whether process has one generation, with a checksum of revision or a later one.
func hasCheckpoint(process *devcluster.Process, revision int64) bool {
	paths := listGenerations(process)
	if len(paths) != 1 {
		return false
	}
	checkpoints, _ := recovery.ReadCheckpoints(paths[0])
	return slices.ContainsFunc(checkpoints, func(checkpoint recovery.Checkpoint) bool { return checkpoint.Revision >= revision })
}

// isFullyCommitted reports whether the database of a stopped member has every write of its log, so that either file can be lost.
func isFullyCommitted(process *devcluster.Process) bool {
	return !slices.ContainsFunc(listGenerations(process), func(path string) bool {
		content := recovery.ReadContent(path)
		return content.Database == nil || slices.ContainsFunc(content.Entries, func(entry recovery.Entry) bool {
			return entry.Index > content.Database.Position.Index && len(entry.Data) > 0
		})
	})
}

func (s *recoverySearch) writeKeys(count int) {
	s.current.writeNumber++
	var revision int64
	for index := range count {
		key := fmt.Sprintf("%s%04d/%04d", writtenKeys, s.current.writeNumber, index)
		waitUntil(s.t, "a write to succeed", func() bool {
			result, err := s.client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key}}}, time.Second)
			revision = result.Revision
			return err == nil
		})
		s.current.keys = append(slices.Clip(s.current.keys), key)
	}
	for _, index := range s.waitForReplication(revision) {
		s.disks[index] = s.current
	}
}

func (s *recoverySearch) saveCopy(index int) {
	image, err := s.members[index].SaveDisk()
	requireNoError(s.t, err)
	s.copies[index] = append(s.copies[index], diskCopy{image, s.disks[index]})
}

// replaceDisk empties the disk if replacement is zero.
func (s *recoverySearch) replaceDisk(index int, replacement diskCopy) {
	requireNoError(s.t, s.members[index].RestoreDisk(replacement.image))
	s.disks[index] = replacement.model
}

func (s *recoverySearch) wipeAllDisks() {
	for index := range s.members {
		s.replaceDisk(index, diskCopy{})
	}
}

func (s *recoverySearch) applyRandomFaults() {
	isRollback := s.random.IntN(6) == 0
	for index, process := range s.members {
		switch copies, choice := s.copies[index], s.random.IntN(10); {
		case choice == 0:
			s.replaceDisk(index, diskCopy{})
		case (choice < 4 || isRollback) && len(copies) > 0:
			s.replaceDisk(index, copies[s.random.IntN(len(copies))])
		}
		disk := &s.disks[index]
		isDamaged, damage, damageSeed := s.random.IntN(4) == 0, fileDamages[s.random.IntN(len(fileDamages))], s.random.Uint64()
		if isDamaged && !disk.isDamaged && isFullyCommitted(process) {
			s.t.Logf("%s: %s", process.Name, damage.name)
			damage.applyTo(s.t, process, rand.New(rand.NewPCG(damageSeed, 0)))
			disk.isDamaged = true
		}
		disk.isFull = s.random.IntN(7) == 0
	}
}

// restartMembers starts the members in a random order, and crashes some of them again during the recovery.
func (s *recoverySearch) restartMembers() {
	for _, index := range slices.Concat(s.random.Perm(3), s.random.Perm(3)[:max(0, s.random.IntN(6)-2)]) {
		s.members[index].SetDiskFull(s.disks[index].isFull)
		restartProcesses(s.t, s.members[index])
		time.Sleep(time.Duration(s.random.IntN(2)*s.random.IntN(900)) * time.Millisecond)
	}
}

// waitForOutcome returns the keys that the store serves, or the cause that a member names for not starting.
func (s *recoverySearch) waitForOutcome() (keys []string, cause error) {
	read := store.Transaction{Then: []store.Operation{{Key: writtenKeys, End: store.GetPrefixEnd(writtenKeys)}}}
	waitUntil(s.t, "the store to serve or to name a cause", func() bool {
		fullCount := 0
		for _, process := range s.members {
			reason := getMemberStatus(process).WaitReason
			fullCount += strings.Count(reason, "cannot write to store.data_directory")
			for _, known := range []error{recovery.ErrUnwritable, recovery.ErrDiverged, recovery.ErrUnreadable} {
				if strings.Contains(reason, known.Error()) || fullCount == len(s.members) {
					s.t.Log(reason)
					cause = known
					return true
				}
			}
		}
		result, err := s.client.Run(read, 100*time.Millisecond)
		for _, entry := range slices.Concat(result.Entries...) {
			keys = append(keys, entry.Key)
		}
		return err == nil
	})
	return keys, cause
}

func (s *recoverySearch) countDisks(matches func(diskModel) bool) (count int) {
	for _, disk := range s.disks {
		if matches(disk) {
			count++
		}
	}
	return count
}

// checkRecovery fails unless the store serves the keys of the disk that was written last, or stops for a true cause.
// After a stop it does what the message tells an operator to do.
func (s *recoverySearch) checkRecovery() {
	latest := slices.MaxFunc(s.disks[:], func(left, right diskModel) int { return left.writeNumber - right.writeNumber })
	for index, disk := range s.disks {
		s.t.Logf("%s: write %d of run %d, damaged %t, full %t",
			s.members[index].Name, disk.writeNumber, disk.runNumber, disk.isDamaged, disk.isFull)
	}
	s.restartMembers()
	startTime := time.Now()
	keys, cause := s.waitForOutcome()
	s.t.Logf("outcome after %d ms: %d keys, cause %v", time.Since(startTime).Milliseconds(), len(keys), cause)
	if cause == nil {
		if !slices.Equal(keys, latest.keys) {
			s.t.Fatalf("the store has keys %q, expected %q", keys, latest.keys)
		}
		s.current.keys = keys
		s.current.runNumber++
		return
	}
	intactCount := s.countDisks(func(disk diskModel) bool {
		return disk.writeNumber > 0 && disk.runNumber == s.current.runNumber && !disk.isDamaged && !disk.isFull
	})
	isCause := func(disk diskModel) bool {
		return errors.Is(cause, recovery.ErrDiverged) && disk.writeNumber > 0 && disk.runNumber != latest.runNumber ||
			errors.Is(cause, recovery.ErrUnreadable) && disk.isDamaged ||
			errors.Is(cause, recovery.ErrUnwritable) && disk.isFull
	}
	if intactCount >= 2 || s.countDisks(isCause) == 0 {
		s.t.Fatalf("the store has stopped with %d intact members, expected it to serve", intactCount)
	}
	devcluster.KillAll(s.members...)
	for index, disk := range s.disks {
		if isCause(disk) && !errors.Is(cause, recovery.ErrUnwritable) {
			s.replaceDisk(index, diskCopy{})
		}
		s.disks[index].isFull = false
	}
	s.checkRecovery()
}

func (s *recoverySearch) runRound() {
	s.writeKeys(1 + s.random.IntN(30))
	for index := range s.members {
		if s.random.IntN(2) == 0 && !s.disks[index].isFull {
			s.saveCopy(index)
		}
	}
	if s.random.IntN(3) == 0 && s.countDisks(func(disk diskModel) bool { return disk.isFull }) == 0 {
		s.members[s.random.IntN(3)].Kill()
	}
	s.writeKeys(1 + s.random.IntN(30))
	devcluster.KillAll(s.members...)
	if s.random.IntN(5) == 0 {
		// A restore is a wipe followed by ordinary writes.
		s.wipeAllDisks()
	} else {
		s.applyRandomFaults()
	}
	s.checkRecovery()
}

// The members share this host's clock. Package recovery searches the same decisions under skew and steps.
func TestStoreRecoverySearch(t *testing.T) {
	t.Parallel()
	for seed := *firstRecoverySeed; seed < *firstRecoverySeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			search := startRecoverySearch(t, seed)
			for range *recoveryRoundCount {
				search.runRound()
			}
		})
	}
}

func TestCopiesFromBeforeAWipeAreKeptAndNotServed(t *testing.T) {
	t.Parallel()
	search := startRecoverySearch(t, 1)
	search.writeKeys(100)
	search.saveCopy(0)
	search.saveCopy(1)
	search.wipeAllDisks()
	search.checkRecovery()
	for _, copyCount := range []int{1, 2} {
		search.writeKeys(2)
		devcluster.KillAll(search.members...)
		for index := range copyCount {
			search.replaceDisk(index, search.copies[index][0])
		}
		search.checkRecovery()
		waitForSupersededGeneration(t, search.members[0])
	}
}

func waitForSupersededGeneration(t *testing.T, process *devcluster.Process) string {
	t.Helper()
	var paths []string
	waitUntil(t, process.Name+" to keep its earlier data", func() bool {
		paths, _ = filepath.Glob(filepath.Join(process.DataDirectory, "superseded-*"))
		return len(paths) == 1
	})
	return paths[0]
}

// The store continues from a lagging member, because both members with the last writes are replaced by empty ones.
func TestReturningDiskOfAReplacedMemberIsKept(t *testing.T) {
	t.Parallel()
	search := startRecoverySearch(t, 1)
	search.writeKeys(1)
	search.members[2].Kill()
	search.writeKeys(1)
	search.saveCopy(0)
	lastKey := search.current.keys[1]
	search.replaceDisk(0, diskCopy{})
	search.replaceDisk(1, diskCopy{})
	search.checkRecovery()
	search.writeKeys(1)
	search.replaceDisk(0, search.copies[0][0])
	restartProcesses(t, search.members[0])
	entries := recovery.ReadContent(waitForSupersededGeneration(t, search.members[0])).Entries
	if !slices.ContainsFunc(entries, func(entry recovery.Entry) bool { return strings.Contains(string(entry.Data), lastKey) }) {
		t.Errorf("expected the kept log to have key %q", lastKey)
	}
	if paths, _ := filepath.Glob(filepath.Join(search.members[2].DataDirectory, "superseded-*")); len(paths) > 0 {
		t.Errorf("the member from which the store continued has kept %q, expected nothing", paths)
	}
}

func TestAlteredKeysAreNeverServed(t *testing.T) {
	t.Parallel()
	search := startRecoverySearch(t, 1)
	search.writeKeys(5)
	// After a recovery, these keys are in the database but not in the write-ahead log.
	devcluster.KillAll(search.members...)
	search.checkRecovery()
	search.writeKeys(1)

	// A running leader must not give its altered database to a member that restarts.
	leaderIndex := slices.IndexFunc(search.members, func(process *devcluster.Process) bool { return getMemberStatus(process).IsLeader })
	alterKeysInPlace(t, search.members[max(leaderIndex, 0)])
	restartProcesses(t, search.members[(leaderIndex+2)%3])
	search.waitForReplication(0)
	devcluster.KillAll(search.members...)
	search.checkRecovery()
	search.writeKeys(1)

	// No other copy contradicts this one.
	devcluster.KillAll(search.members...)
	search.replaceDisk(1, diskCopy{})
	search.replaceDisk(2, diskCopy{})
	alterKeysInPlace(t, search.members[0])
	search.disks[0].isDamaged = true
	search.checkRecovery()
}
