package member

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/ops/config"
)

// openFileSnapshot returns a file whose Name keeps the present content of path until it is closed.
// The copy is in memory, so that a private key reaches no other disk.
func openFileSnapshot(path string) (*os.File, error) {
	content, err := config.ReadSecret(path)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.MemfdCreate("steadycall-tls", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("copy %s to memory: %w", path, err)
	}
	file := os.NewFile(uintptr(descriptor), fmt.Sprint("/proc/self/fd/", descriptor))
	if _, err := file.Write(content); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
