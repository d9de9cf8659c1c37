//go:build !linux

package member

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func readFileID(path string) (fileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileID{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return fileID{inode: status.Ino, changeNanos: status.Ctim.Nano()}, nil
}
