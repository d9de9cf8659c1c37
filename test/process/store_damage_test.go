package process

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
)

const (
	databaseFiles = "member/snap/db"
	logFiles      = "member/wal/*.wal"
)

// fileDamage is one way in which the files that match pattern, in each generation, can be damaged.
type fileDamage struct {
	name, pattern string
	// modify returns the new content, or nil to delete the file.
	modify func(content []byte, random *rand.Rand) []byte
}

var fileDamages = []fileDamage{
	{"database header", databaseFiles, func(content []byte, random *rand.Rand) []byte {
		return overwriteBytes(content, random, 0, 2*os.Getpagesize())
	}},
	{"database pages", databaseFiles, func(content []byte, random *rand.Rand) []byte {
		return overwriteBytes(content, random, random.IntN(countUsedBytes(content)), 1+random.IntN(20_000))
	}},
	{"database keys", databaseFiles, func(content []byte, random *rand.Rand) []byte {
		// The file's structure stays valid.
		return bytes.ReplaceAll(content, []byte(writtenKeys), overwriteBytes([]byte(writtenKeys), random, 0, 4))
	}},
	{"database bit", databaseFiles, flipRandomBit},
	{"log bit", logFiles, flipRandomBit},
	{"truncated database", databaseFiles, func(content []byte, random *rand.Rand) []byte {
		return content[:random.IntN(countUsedBytes(content))]
	}},
	{"deleted database", databaseFiles, func([]byte, *rand.Rand) []byte { return nil }},
	{"log", logFiles, func(content []byte, random *rand.Rand) []byte {
		return overwriteBytes(content, random, random.IntN(countUsedBytes(content)), 1+random.IntN(100))
	}},
	{"truncated log", logFiles, func(content []byte, random *rand.Rand) []byte {
		return content[:random.IntN(countUsedBytes(content))]
	}},
}

// countUsedBytes leaves out the preallocated end of a file. It is at least 1.
func countUsedBytes(content []byte) int { return max(1, len(bytes.TrimRight(content, "\x00"))) }

func flipRandomBit(content []byte, random *rand.Rand) []byte {
	content[random.IntN(countUsedBytes(content))] ^= 1 << random.IntN(8)
	return content
}

// alterKeysInPlace flips one bit in each written key of the database, which a running member sees through its memory mapping.
func alterKeysInPlace(t *testing.T, process *devcluster.Process) {
	t.Helper()
	path := filepath.Join(listGenerations(process)[0], databaseFiles)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, match := range regexp.MustCompile(writtenKeys).FindAllIndex(content, -1) {
		flipBit(t, path, int64(match[0]+1)*8)
	}
}

func flipBit(t *testing.T, path string, bitOffset int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	value := []byte{0}
	_, readErr := file.ReadAt(value, bitOffset/8)
	value[0] ^= 1 << (bitOffset % 8)
	_, writeErr := file.WriteAt(value, bitOffset/8)
	requireNoError(t, errors.Join(readErr, writeErr, file.Close()))
}

func overwriteBytes(content []byte, random *rand.Rand, offset, byteCount int) []byte {
	for index := offset; index < min(offset+byteCount, len(content)); index++ {
		content[index] = byte(random.Uint32())
	}
	return content
}

func (d fileDamage) applyTo(t *testing.T, process *devcluster.Process, random *rand.Rand) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(process.DataDirectory, "generation-*", d.pattern))
	requireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.Remove(path))
		content = d.modify(content, random)
		if content != nil {
			requireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

// The lagging member lacks the last writes, and the other holder's disk is empty.
func TestOnlyCopyIsRecoveredFromABadDisk(t *testing.T) {
	for _, name := range []string{"full", "corrupt"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := startStoreFixture(t, 3)
			members := fixture.waitForAllVoters()
			bad, wiped, lagging := members[0], members[1], members[2]
			lagging.Kill()
			fixture.waitForWrites()
			devcluster.KillAll(members...)
			requireNoError(t, wiped.Wipe())
			bad.SetDiskFull(name == "full")
			if name == "corrupt" {
				fileDamages[0].applyTo(t, bad, rand.New(rand.NewPCG(1, 0)))
			}
			restartProcesses(t, members...)
			fixture.waitForWrites()
		})
	}
}

func TestFullMemberDoesNotKeepAnIntactOneOut(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	members := fixture.waitForAllVoters()
	slices.SortFunc(members, func(left, right *devcluster.Process) int { return strings.Compare(left.Address, right.Address) })
	members[0].SetDiskFull(true)
	restartProcesses(t, members[0])
	fixture.waitForWrites()
	restartProcesses(t, members[1])
	waitUntil(t, "the intact member to be ready", func() bool { return getMemberStatus(members[1]).IsReady })
	fixture.waitForWrites()
	if reason := getMemberStatus(members[0]).WaitReason; !strings.Contains(reason, "cannot write to store.data_directory") {
		t.Errorf("the full member waits with reason %q, expected its disk", reason)
	}
}
