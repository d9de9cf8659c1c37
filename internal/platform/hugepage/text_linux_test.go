package hugepage

import (
	"errors"
	"syscall"
	"testing"
)

// The kernel may refuse the advice, which is no failure.
func TestCollapseTextFindsTheExecutableMapping(t *testing.T) {
	var errno syscall.Errno
	if err := CollapseText(); err != nil && !errors.As(err, &errno) {
		t.Fatalf("CollapseText failed before the system call: %v", err)
	}
}
