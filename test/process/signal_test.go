package process

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
)

// expectExitOnSignal sends one SIGTERM after waitForStart, and requires an error that names it.
func expectExitOnSignal(t *testing.T, waitForStart func(), arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var output bytes.Buffer
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stderr = &output
	requireNoError(t, command.Start())
	waitForStart()
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 || !strings.Contains(output.String(), "terminated signal received") {
		t.Errorf("steadycall %q: expected exit status 1 and an error that names the signal, actual %v and %q", arguments, err, output.String())
	}
}

func TestOneSignalCancelsABackupOrRestoreThatAwaitsTheStore(t *testing.T) {
	s := newOperatorSecrets(t)
	var archive bytes.Buffer
	_, err := backup.Save(func(store.Transaction) (store.Result, error) { return store.Result{HasSucceeded: true}, nil }, &archive)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(s.getPath("restore"), archive.Bytes(), 0o600))
	for _, name := range []string{"backup", "restore"} {
		silentStore, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		defer silentStore.Close()
		expectExitOnSignal(t, func() {
			requireNoError(t, silentStore.SetDeadline(time.Now().Add(time.Minute)))
			connection, err := silentStore.Accept()
			requireNoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}, name, s.getPath(name), "--store.endpoints="+silentStore.Addr().String(), "--secrets.tls-directory="+s.directory)
	}
	if _, err := os.Stat(s.getPath("backup")); err == nil {
		t.Error("the cancelled backup has written its file")
	}
}

func TestOneSignalEndsACommandThatAwaitsItsInput(t *testing.T) {
	for _, arguments := range [][]string{{"config", "-c"}, {"token", "--admin", "-c"}, {"merge", "--"}} {
		path := filepath.Join(t.TempDir(), "pipe")
		requireNoError(t, syscall.Mkfifo(path, 0o600))
		if arguments = append(arguments, path); arguments[0] == "merge" {
			arguments = append(arguments, path)
		}
		expectExitOnSignal(t, func() {
			// This returns once the command has opened the pipe.
			pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireNoError(t, err)
			t.Cleanup(func() { _ = pipe.Close() })
		}, arguments...)
	}
}
