// Package expectedfailure marks the tests that show open bugs.
package expectedfailure

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable is set in the process that runs the body of a marked test.
const childVariable = "EXPECTED_FAILURE_CHILD"

// Mark runs the calling test in a child process, and skips it if that fails. A test that passes has lost its bug or its
// trigger, and is a failure. So it must be deterministic, and try enough seeds. Mark must be its first statement.
func Mark(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		return
	}
	levels := strings.Split(t.Name(), "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=5m", "-test.run="+strings.Join(levels, "/"))
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	// The prefix keeps the child's verdict lines from being read as those of this process.
	quoted := "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
	var exitErr *exec.ExitError
	switch {
	case errors.As(err, &exitErr):
		t.Skipf("expected failure occurred: %s\n%s", reason, quoted)
	case err != nil:
		t.Fatalf("start the child process: %v", err)
	default:
		t.Fatalf("expected failure did not occur: %s\n%s", reason, quoted)
	}
}
