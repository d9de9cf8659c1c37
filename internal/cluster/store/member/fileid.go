package member

// fileID is what a reboot preserves of a file, and a copy does not. It has the change time only if the file
// system has no creation time, because Kubernetes sets the owner of every file whenever it mounts a volume.
type fileID struct {
	inode                      uint64
	creationNanos, changeNanos int64
}

// isCopy reports whether directory is known not to be the one that was created at creationNanos.
func isCopy(directory string, creationNanos int64) bool {
	actual, err := readFileID(directory)
	return err == nil && creationNanos != 0 && actual.creationNanos != 0 && actual.creationNanos != creationNanos
}
