package member

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// logHook calls itself for each log line.
type logHook func(line []byte)

func (hook logHook) Write(line []byte) (int, error) {
	hook(line)
	return len(line), nil
}

// The recovering member stops at its first admission, as it would in a commit on a hung disk, and its disk probe blocks on a named pipe.
func TestDiskThatHangsAfterStartOfRecoveryDoesNotKeepOthersWaiting(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	var hung atomic.Pointer[Member]
	for _, member := range members {
		member.config.Logger = slog.New(slog.NewTextHandler(logHook(func(line []byte) {
			if bytes.Contains(line, []byte("admitted a store member")) && hung.CompareAndSwap(nil, member) {
				<-t.Context().Done()
			}
		}), nil))
		runWithRestarts(t, member)
	}
	waitUntil(t, "a member to start the recovery", func() bool { return hung.Load() != nil })
	t.Cleanup(func() {
		waitUntil(t, "the abandoned instance to close", func() bool { return !hung.Load().disk.hasPendingWrite.Load() })
	})
	directory := hung.Load().config.DataDirectory
	pipePath, probePath := filepath.Join(directory, "pipe"), filepath.Join(directory, probeFileName)
	requireNoError(t, errors.Join(syscall.Mkfifo(pipePath, 0o600), os.Rename(pipePath, probePath)))
	waitUntil(t, "the probe to hang", func() bool { return !hung.Load().isDiskResponsive() })
	hung.Load().health.syncStartTime.Store(new(time.Now().Add(-diskHangTimeout)))

	// The hung member stays blocked until the test ends, so members that wait for it never become ready.
	waitUntil(t, "a member to become ready", func() bool {
		return slices.ContainsFunc(members, func(member *Member) bool { return member.GetStatus().IsReady })
	})
}
