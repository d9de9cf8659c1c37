package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

func TestMembersReadTLSFilesWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	files := members[0].config.Identity.Files
	for _, path := range []string{files.CA, files.Certificate, files.Key} {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, append([]byte("\ufeff"), content...), 0o600))
	}
	runUntilOthersAreReady(t, members)
}

// limitFreeSpace leaves the data directory of member spareBytes beyond what etcd allocates at its start.
func limitFreeSpace(t *testing.T, member *Member, spareBytes int64) {
	t.Helper()
	directory := member.config.DataDirectory
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", 2*wal.SegmentSizeBytes+spareBytes)); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func TestGenerationThatLeavesNoSpaceForEtcdIsRemoved(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	limitFreeSpace(t, member, 1<<20)
	defer member.disk.close()
	requireNoError(t, member.disk.checkWritable(0))
	_, err := member.disk.createGeneration(recovery.Origin{}, func(directory string) error {
		return os.WriteFile(filepath.Join(directory, "database"), make([]byte, 2<<20), 0o600)
	})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("createGeneration: expected ENOSPC, actual %v", err)
	}
	requireNoError(t, member.disk.checkWritable(0))
}

func TestMemberWithoutSpaceForTheDatabaseStaysOutAndNamesItsDisk(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	// This holds the probe's file, but not an empty database.
	limitFreeSpace(t, members[0], 2*int64(os.Getpagesize()))
	runUntilOthersAreReady(t, members)
	waitUntil(t, "the member to require space for the leader's database", func() bool {
		reason := members[0].GetStatus().WaitReason
		return strings.HasPrefix(reason, errDiskWrite.Error()) && !strings.Contains(reason, fmt.Sprint(2*wal.SegmentSizeBytes)) && strings.Contains(reason, "allocate")
	})
}
