package member

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func readFileID(path string) (fileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status); err != nil {
		return fileID{}, fmt.Errorf("statx %s: %w", path, err)
	}
	getNanos := func(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }
	if status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec == 0 {
		return fileID{inode: status.Ino, changeNanos: getNanos(status.Ctime)}, nil
	}
	return fileID{inode: status.Ino, creationNanos: getNanos(status.Btime)}, nil
}
