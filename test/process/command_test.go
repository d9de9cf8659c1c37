package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	ossignal "os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

func runCommand(arguments ...string) (string, error) {
	output, err := exec.Command(executable, arguments...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func expectCommandFailure(t *testing.T, expectedText string, arguments ...string) {
	t.Helper()
	if output, err := runCommand(arguments...); err == nil || !strings.Contains(output, expectedText) {
		t.Errorf("steadycall %q: expected a failure with %q, actual %q, error %v", arguments, expectedText, output, err)
	}
}

func TestRolesRefuseToStartWithoutSecretsOrWithUnknownKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "steadycall.yaml")
	requireNoError(t, os.WriteFile(path, []byte("sfu:\n  wrokers: 2\n"), 0o600))
	for _, role := range config.Roles {
		expectCommandFailure(t, "secrets.tls_directory is required", string(role))
		expectCommandFailure(t, `line 2: unknown key "sfu.wrokers"`, string(role), "--config", path)
	}
}

func TestTokenCommandUsesGeneratedSecrets(t *testing.T) {
	directory := t.TempDir()
	settings, err := runCommand("keygen", directory)
	requireNoError(t, err)
	path := filepath.Join(directory, "steadycall.yaml")
	requireNoError(t, os.WriteFile(path, []byte(settings), 0o600))
	token, err := runCommand("token", "-c", path, "--room", "standup", "--identity", "ada", "--rights", "subscribe")
	requireNoError(t, err)
	keyring, err := (&config.Secrets{TokenKeyFiles: []string{filepath.Join(directory, "token-1.key")}}).LoadKeyring()
	requireNoError(t, err)
	expected := protocol.AccessClaims{Room: "standup", Identity: "ada", Rights: protocol.Rights{CanSubscribe: true}}
	if actual, refusal := keyring.VerifyAccessToken(token, time.Now()); refusal != nil || actual != expected {
		t.Errorf("expected %+v, actual %+v, error %v", expected, actual, refusal)
	}
	expectCommandFailure(t, `--rights has "fly"`, "token", "-c", path, "--room", "r", "--identity", "i", "--rights", "fly")
}

// isRunning counts a zombie as ended, since a container may have no process that reaps orphans.
func isRunning(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) == nil && !strings.Contains(string(stat), ") Z ")
}

func TestDevServesTheMeetingPageAndLeavesNoChild(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGHUP, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			if signal == syscall.SIGHUP {
				// A child inherits an ignored signal, as under nohup, but gets the default action for a handled one.
				hangups := make(chan os.Signal, 1)
				ossignal.Notify(hangups, signal)
				defer ossignal.Stop(hangups)
			}
			command := exec.CommandContext(t.Context(), executable, "dev", "--json")
			command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
			output, err := command.StdoutPipe()
			requireNoError(t, errors.Join(err, command.Start()))
			var description struct {
				JoinURL   string
				Directory string
				Processes []struct{ PID int }
			}
			requireNoError(t, json.NewDecoder(output).Decode(&description))
			if len(description.Processes) != 8 {
				t.Fatalf("%d processes, expected 8", len(description.Processes))
			}
			if first, second := fetchMeetingLink(t, description.JoinURL), fetchMeetingLink(t, description.JoinURL); first == second {
				t.Errorf("two visitors got the same link %s", first)
			}

			requireNoError(t, command.Process.Signal(signal))
			if err := command.Wait(); err != nil && signal != syscall.SIGKILL {
				t.Errorf("exit after %v: %v", signal, err)
			}
			if _, err := os.Stat(description.Directory); err == nil && signal != syscall.SIGKILL {
				t.Errorf("%s still exists after %v", description.Directory, signal)
			}
			for _, process := range description.Processes {
				waitUntil(t, fmt.Sprintf("process %d to end", process.PID), func() bool { return !isRunning(process.PID) })
			}
		})
	}
}

func fetchMeetingLink(t *testing.T, joinURL string) string {
	t.Helper()
	response, err := http.Get(joinURL)
	requireNoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if response.StatusCode != http.StatusOK || !strings.Contains(string(page), "<html") {
		t.Fatalf("GET %s: expected the meeting page, actual %s", joinURL, response.Status)
	}
	return response.Request.URL.String()
}
