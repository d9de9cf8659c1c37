package process

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
	"github.com/curvato/steadycall/internal/devcluster"
)

var (
	bitFlipSeed  = flag.Uint64("bit-flip-seed", 1, "seed of TestNoFlippedBitChangesTheRecoveredData")
	bitFlipCount = flag.Int("bit-flips", 25, "flips for each file in TestNoFlippedBitChangesTheRecoveredData")

	writtenKeyPattern = regexp.MustCompile(writtenKeys + `\d+/\d+`)
)

// stoppedDisk is what a recovery reads from one generation.
type stoppedDisk struct {
	disk    recovery.Disk
	content recovery.Content
}

func readStoppedDisk(address, directory string) stoppedDisk {
	stopped := stoppedDisk{recovery.Disk{Address: address}, recovery.ReadContent(directory)}
	log, err := recovery.ReadLog(directory)
	if log.Address = address; log.Position != (recovery.Position{}) {
		stopped.disk.Logs = []recovery.Log{log}
	}
	if err != nil {
		stopped.disk.ReadError = err.Error()
	}
	return stopped
}

// countRecoveredWrites returns how often the result of a recovery writes each key.
func countRecoveredWrites(stoppedDisks []stoppedDisk) (map[string]int, error) {
	var disks []recovery.Disk
	for _, stopped := range stoppedDisks {
		disks = append(disks, stopped.disk)
	}
	plan, err := recovery.NewPlan(disks)
	if err != nil {
		return nil, err
	}
	var contents []recovery.Content
	for _, log := range plan.Sources {
		contents = append(contents, stoppedDisks[slices.IndexFunc(disks, func(disk recovery.Disk) bool { return disk.Address == log.Address })].content)
	}
	merged, err := recovery.Merge(plan, contents)
	if err != nil {
		return nil, err
	}
	writeCounts := map[string]int{}
	for _, record := range merged.Database.Records {
		writeCounts[record.Key]++
	}
	for _, entry := range merged.Entries[1:] {
		for _, match := range writtenKeyPattern.FindAllIndex(entry.Data, -1) {
			// Protobuf puts a key's length before it. The next field may start with the code of a digit.
			writeCounts[string(entry.Data[match[0]:][:entry.Data[match[0]-1]])]++
		}
	}
	return writeCounts, nil
}

// listBitOffsets returns random offsets in the used part of the file at path, of which a
// part is in bbolt's page headers and in the Raft index, whose flips leave every record intact.
func listBitOffsets(t *testing.T, path string, random *rand.Rand, count int) (offsets []int64) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	usedBytes := countUsedBytes(content)
	indexMatches := regexp.MustCompile("consistent_index").FindAllIndex(content[:usedBytes], -1)
	for range count {
		offset := random.IntN(usedBytes)
		if choice := random.IntN(4); choice == 0 {
			offset = offset/os.Getpagesize()*os.Getpagesize() + 8 + random.IntN(24)
		} else if choice == 1 && len(indexMatches) > 0 {
			offset = indexMatches[random.IntN(len(indexMatches))][1] + 6 + random.IntN(2)
		}
		offsets = append(offsets, int64(offset*8+random.IntN(8)))
	}
	return offsets
}

// The disks are those of a power loss under writes. Without their checksums, they are like those of release 7f5a4ee.
func TestNoFlippedBitChangesTheRecoveredData(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	// After a recovery, the first keys are in the databases but not in the write-ahead logs.
	devcluster.KillAll(fixture.members...)
	restartProcesses(t, fixture.members...)
	fixture.waitForAllVoters()
	waitUntil(t, "one generation on each disk", func() bool {
		return !slices.ContainsFunc(fixture.members, func(process *devcluster.Process) bool { return !hasCheckpoint(process, 0) })
	})
	devcluster.KillAll(fixture.members...)
	fixture.mutex.Lock()
	acknowledgedKeys := slices.Clone(fixture.acknowledgedKeys)
	fixture.mutex.Unlock()

	random := rand.New(rand.NewPCG(*bitFlipSeed, 0))
	for _, hasChecksums := range []bool{true, false} {
		var directories []string
		var intact []stoppedDisk
		for _, process := range fixture.members {
			directory := listGenerations(process)[0]
			if !hasChecksums {
				requireNoError(t, os.Remove(filepath.Join(directory, "checksums")))
			}
			directories, intact = append(directories, directory), append(intact, readStoppedDisk(process.Name, directory))
		}
		written, err := countRecoveredWrites(intact)
		requireNoError(t, err)
		for index, directory := range directories {
			logPaths, _ := filepath.Glob(filepath.Join(directory, logFiles))
			for _, path := range []string{filepath.Join(directory, databaseFiles), logPaths[0]} {
				for _, offset := range listBitOffsets(t, path, random, *bitFlipCount) {
					damaged := slices.Clone(intact)
					flipBit(t, path, offset)
					damaged[index] = readStoppedDisk(fixture.members[index].Name, directory)
					flipBit(t, path, offset)
					actual, err := countRecoveredWrites(damaged)
					if err = errors.Join(err, checkWriteCounts(actual, written, acknowledgedKeys)); err != nil {
						t.Fatalf("bit %d of %s, checksums %t: %v", offset, path, hasChecksums, err)
					}
				}
			}
		}
	}
	restartProcesses(t, fixture.members...)
}

func checkWriteCounts(actual, written map[string]int, acknowledgedKeys []string) error {
	for _, key := range slices.Concat(acknowledgedKeys, slices.Collect(maps.Keys(actual))) {
		if actual[key] != 1 || written[key] != 1 {
			return fmt.Errorf("key %q is written %d times, and %d times without the flip, expected once", key, actual[key], written[key])
		}
	}
	return nil
}
