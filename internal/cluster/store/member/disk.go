package member

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	generationPrefix = "generation-"
	// temporaryName is that of an incomplete generation, or of the file that tests for free space.
	temporaryName = "temporary"
)

// disk is the data directory. It holds one etcd directory, a generation, for each Raft
// identity. An older generation is kept until the newer one has caught up and votes.
type disk struct {
	directory string
	lock      *os.File
}

// acquireLock locks the directory itself, which is possible on a full or read-only disk too.
func (d *disk) acquireLock() error {
	if d.lock != nil {
		return nil
	}
	err := os.MkdirAll(d.directory, 0o700)
	if err != nil {
		return fmt.Errorf("store.data_directory: %w", err)
	}
	d.lock, err = os.Open(d.directory)
	if err == nil {
		err = syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err != nil {
		d.releaseLock()
		return fmt.Errorf("lock store.data_directory %s, which another process may be using: %w", d.directory, err)
	}
	return nil
}

func (d *disk) releaseLock() {
	_ = d.lock.Close()
	d.lock = nil
}

func (d *disk) listGenerations() (names []string, err error) {
	entries, err := os.ReadDir(d.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), generationPrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// readLogs describes the generations, for the member at address.
func (d *disk) readLogs(address string) recovery.Disk {
	report := recovery.Disk{Address: address}
	names, problem := d.listGenerations()
	for _, name := range names {
		directory := filepath.Join(d.directory, name)
		content, contentErr := recovery.ReadContent(directory)
		lineage, lineageErr := recovery.ReadLineage(directory)
		if err := errors.Join(contentErr, lineageErr); err != nil {
			problem = errors.Join(problem, fmt.Errorf("%s: %w", directory, err))
		}
		if history := (recovery.History{Lineage: lineage, Position: content.GetPosition()}); !history.IsEmpty() {
			report.Logs = append(report.Logs, recovery.Log{Address: address, Name: name, History: history})
		}
	}
	if problem != nil {
		report.ReadError = problem.Error()
	}
	return report
}

// checkWritable tests for the space that etcd allocates at its start, without which it would end the process.
func (d *disk) checkWritable() error {
	err := d.acquireLock()
	if err != nil {
		return err
	}
	path := filepath.Join(d.directory, temporaryName)
	removalErr := os.RemoveAll(path)
	file, err := os.Create(path)
	if err == nil {
		err = errors.Join(fileutil.Preallocate(file, 2*wal.SegmentSizeBytes, true), file.Close(), os.Remove(path))
	}
	if err != nil {
		return fmt.Errorf("allocate %d bytes in %s: %w", 2*wal.SegmentSizeBytes, d.directory, errors.Join(removalErr, err))
	}
	return nil
}

// createGeneration returns the path of a durable generation that writeFiles has filled. A crash leaves no partial one.
func (d *disk) createGeneration(lineage recovery.Lineage, writeFiles func(directory string) error) (string, error) {
	temporary := filepath.Join(d.directory, temporaryName)
	defer os.RemoveAll(temporary)
	err := errors.Join(
		os.MkdirAll(datadir.ToSnapDir(temporary), 0o700), recovery.WriteLineage(temporary, lineage), writeFiles(temporary),
		syncDirectories(datadir.ToSnapDir(temporary), datadir.ToMemberDir(temporary), temporary))
	if err != nil {
		return "", err
	}
	generation := filepath.Join(d.directory, generationPrefix+rand.Text())
	return generation, errors.Join(
		os.Rename(temporary, generation), syncDirectories(d.directory, filepath.Dir(d.directory)))
}

func syncDirectories(paths ...string) error {
	for _, path := range paths {
		directory, err := os.Open(path)
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) removeGenerationsExcept(keptNames ...string) error {
	names, err := d.listGenerations()
	for _, name := range names {
		if !slices.Contains(keptNames, name) {
			// The rename keeps a crash from leaving a generation without some of its files.
			temporary := filepath.Join(d.directory, temporaryName)
			err = errors.Join(err, os.Rename(filepath.Join(d.directory, name), temporary), os.RemoveAll(temporary))
		}
	}
	return err
}
