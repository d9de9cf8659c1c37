//go:build !linux

package member

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileID returns a value that a reboot preserves and a copy of path does not.
func readFileID(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Ctim.Sec, status.Ctim.Nsec), nil
}
