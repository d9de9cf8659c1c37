package member

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// newThreeMembers returns the members of one store in the order of their addresses. A new store is started by the first.
func newThreeMembers(t *testing.T) (members []*Member) {
	t.Helper()
	config := newSingleMember(t, 0).config
	config.Endpoints = append(config.Endpoints, reserveAddress(t), reserveAddress(t))
	for _, address := range New(config).config.Endpoints {
		config.Address, config.ListenAddress, config.DataDirectory = address, address, t.TempDir()
		members = append(members, New(config))
	}
	return members
}

// runWithRestarts starts member again whenever it exits, as a supervisor does.
func runWithRestarts(t *testing.T, member *Member) {
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for t.Context().Err() == nil {
			_ = member.Run(t.Context())
			member = New(member.config)
		}
	}()
}

func runUntilOthersAreReady(t *testing.T, members []*Member) {
	t.Helper()
	for _, member := range members {
		runWithRestarts(t, member)
	}
	waitUntil(t, "the two healthy members to be ready", func() bool { return members[1].GetStatus().IsReady && members[2].GetStatus().IsReady })
}

func TestMemberThatExitsDuringRecoveryIsNotSelectedAgain(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	listener, err := net.Listen("tcp", offsetPort(members[0].config.Address, raftPortOffset))
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	runUntilOthersAreReady(t, members)
	if count := members[1].GetStatus().MemberCount; count != 3 {
		t.Errorf("MemberCount with 2 voters: expected 3, actual %d", count)
	}
}

func TestMemberWithAHungDiskIsNotSelectedToRecover(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	// Opening a named pipe for writing blocks until it has a reader.
	for _, name := range []string{probeFileName, "lock"} {
		path := filepath.Join(members[0].config.DataDirectory, name)
		requireNoError(t, syscall.Mkfifo(path, 0o600))
		context.AfterFunc(t.Context(), func() {
			if reader, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
				_ = errors.Join(os.Remove(path), reader.Close())
			}
		})
	}
	runUntilOthersAreReady(t, members)
	waitUntil(t, "the hung member to name its disk", func() bool { return members[0].GetStatus().WaitReason == errDiskHung.Error() })
}

func TestStartOnAHungDiskIsAbandoned(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	member.tlsFiles = member.config.Identity.Files
	content, err := recovery.Merge(recovery.Plan{IsComplete: true}, nil)
	requireNoError(t, err)
	member.health.syncStartTime.Store(new(time.Now().Add(-diskHangTimeout)))
	waiting, resume := &waiter{member: member}, make(chan struct{})
	var startErr error
	_, err = waiting.runStart(func() (running *instance, _ error) {
		<-resume
		running, startErr = member.startAlone(content, nil)
		return running, startErr
	})
	if !errors.Is(err, errDiskHung) || waiting.disk.WriteError == "" {
		t.Errorf("runStart: expected errDiskHung and a WriteError, actual %v and %q", err, waiting.disk.WriteError)
	}
	close(resume)
	waitUntil(t, "the abandoned start to return", func() bool { return !member.disk.hasPendingWrite.Load() })
	names, err := member.disk.listGenerations()
	requireNoError(t, errors.Join(startErr, err))
	if len(names) > 0 {
		t.Errorf("generations after an abandoned start: expected none, actual %q", names)
	}
}

func TestStartErrorNamesItsCauseAndLeavesNoListener(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	member.tlsFiles = member.config.Identity.Files
	requireNoError(t, os.WriteFile(member.tlsFiles.Key, []byte("not PEM"), 0o600))
	waiting := &waiter{member: member}
	_, err := waiting.runStart(func() (*instance, error) { return member.startInstance(t.TempDir(), "") })
	if err == nil || !strings.Contains(err.Error(), "secrets.tls_directory") || waiting.disk.WriteError != "" {
		t.Errorf("runStart: expected an error in secrets.tls_directory and no WriteError, actual %v and %q", err, waiting.disk.WriteError)
	}
	listener, err := net.Listen("tcp", offsetPort(member.config.Address, raftPortOffset))
	requireNoError(t, err)
	requireNoError(t, listener.Close())
}
