package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// pauseLatency is the time allowed for every thread of a process to stop after SIGSTOP.
const pauseLatency = 5 * time.Millisecond

// DiskImage is a copy of a process's disk.
type DiskImage struct {
	directory string
}

// Wipe kills the process and empties its disk.
func (p *Process) Wipe() error { return p.RestoreDisk(DiskImage{}) }

// SaveDisk copies the disk as a crash would leave it. It pauses a running store
// member during the copy, and resumes it.
func (p *Process) SaveDisk() (DiskImage, error) {
	if p.DataDirectory == "" {
		return DiskImage{}, nil
	}
	directory, err := os.MkdirTemp(filepath.Dir(p.DataDirectory), "image-")
	if err != nil {
		return DiskImage{}, err
	}
	p.sendSignal(syscall.SIGSTOP)
	defer p.sendSignal(syscall.SIGCONT)
	time.Sleep(pauseLatency)
	if err := os.CopyFS(directory, os.DirFS(p.DataDirectory)); err != nil {
		return DiskImage{}, fmt.Errorf("save the disk of %s: %w", p.Name, err)
	}
	return DiskImage{directory}, nil
}

// RestoreDisk kills the process and replaces its disk with image.
func (p *Process) RestoreDisk(image DiskImage) error {
	p.Kill()
	if err := os.RemoveAll(p.DataDirectory); err != nil || image.directory == "" {
		return err
	}
	return os.CopyFS(p.DataDirectory, os.DirFS(image.directory))
}

// SetDiskFull makes the later runs of a store member fail to extend any file beyond 1 MiB, or ends that.
func (p *Process) SetDiskFull(isFull bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.launcher = nil
	if isFull {
		p.launcher = []string{"sh", "-c", `ulimit -f 2048 && exec "$0" "$@"`}
	}
}
