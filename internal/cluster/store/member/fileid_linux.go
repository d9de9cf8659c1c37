package member

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileID returns a value that a reboot preserves and a copy of path does not. It prefers the creation time to
// the change time, because Kubernetes sets the owner of every file whenever it mounts a volume.
func readFileID(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	timestamp := status.Ctime
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		timestamp = status.Btime
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, timestamp.Sec, timestamp.Nsec), nil
}
