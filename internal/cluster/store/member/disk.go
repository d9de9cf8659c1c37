package member

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	generationPrefix = "generation-"
	// supersededPrefix marks a generation that holds writes which the running store lacks. Only an operator deletes it.
	supersededPrefix = "superseded-"
	// temporaryName is that of a generation that is being created or deleted, or of the file that tests for free space.
	temporaryName = "temporary"
)

// disk is the data directory. It holds one etcd directory, a generation, for each Raft
// identity. An older generation is kept until the newer one has caught up and votes.
type disk struct {
	directory string
	lock      *fileutil.LockedFile
	logger    *slog.Logger
}

func isDiskUnwritable(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS)
}

// acquireLock does nothing if the lock is held.
func (d *disk) acquireLock() (err error) {
	if d.lock != nil {
		return nil
	}
	if err := os.MkdirAll(d.directory, 0o700); err != nil {
		return fmt.Errorf("store.data_directory: %w", err)
	}
	if d.lock, err = fileutil.TryLockFile(filepath.Join(d.directory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return fmt.Errorf("lock store.data_directory %s: %w", d.directory, err)
	}
	return nil
}

func (d *disk) close() {
	if d.lock != nil {
		_ = d.lock.Close()
	}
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

// readLogs describes the generations, for the member at address. It frees the space of
// those on which no acknowledgement depends, and what etcd has preallocated in the others.
func (d *disk) readLogs(address string) recovery.Disk {
	report := recovery.Disk{Address: address}
	names, problem := d.listGenerations()
	for _, name := range names {
		directory := filepath.Join(d.directory, name)
		log, err := recovery.ReadLog(directory)
		problem = errors.Join(problem, err)
		isEmpty := log.Position == recovery.Position{}
		if !isEmpty {
			log.Address, log.Name = address, name
			report.Logs = append(report.Logs, log)
		}
		// checkWritable reports a disk on which a removal fails.
		switch {
		case d.lock == nil:
		case isEmpty && err == nil:
			_ = d.removeGeneration(name)
		default:
			_ = fileutil.RemoveMatchFile(nil, datadir.ToWALDir(directory), func(name string) bool { return filepath.Ext(name) == ".tmp" })
		}
	}
	if problem != nil {
		report.ReadError = problem.Error()
		d.logger.Error("store.data_directory has a damaged log", "error", problem)
	}
	return report
}

// checkWritable tests for the space that etcd allocates at its start, without which it would end the process.
func (d *disk) checkWritable() error {
	if err := d.acquireLock(); err != nil {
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
func (d *disk) createGeneration(origin recovery.Origin, writeFiles func(directory string) error) (string, error) {
	temporary := filepath.Join(d.directory, temporaryName)
	defer os.RemoveAll(temporary)
	if err := recovery.WriteOrigin(temporary, origin); err != nil {
		return "", err
	}
	if err := errors.Join(writeFiles(temporary), syncDirectories(datadir.ToSnapDir(temporary), datadir.ToMemberDir(temporary), temporary)); err != nil {
		return "", err
	}
	generation := filepath.Join(d.directory, generationPrefix+rand.Text())
	return generation, errors.Join(os.Rename(temporary, generation), syncDirectories(d.directory, filepath.Dir(d.directory)))
}

func syncDirectories(paths ...string) error {
	for _, path := range paths {
		directory, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// removeGeneration renames it first, so that a crash cannot leave a generation without some of its files.
func (d *disk) removeGeneration(name string) error {
	temporary := filepath.Join(d.directory, temporaryName)
	return errors.Join(os.RemoveAll(temporary), os.Rename(filepath.Join(d.directory, name), temporary), os.RemoveAll(temporary))
}

// retireGenerations leaves only the generation at runningPath, whose history has identities.
// Of the others, which logs describe, it deletes those that have no writes of their own.
func (d *disk) retireGenerations(runningPath string, identities recovery.Identities, logs []recovery.Log) error {
	if err := recovery.ConfirmOrigin(runningPath); err != nil {
		return err
	}
	for _, log := range logs {
		if identities.HasAllWrites(log) {
			continue
		}
		path := filepath.Join(d.directory, supersededPrefix+rand.Text())
		if err := os.Rename(filepath.Join(d.directory, log.Name), path); err != nil {
			return err
		}
		d.logger.Error("this disk has writes that the running store lacks; they are kept until you delete the directory", "directory", path)
	}
	names, err := d.listGenerations()
	for _, name := range names {
		if name != filepath.Base(runningPath) {
			err = errors.Join(err, d.removeGeneration(name))
		}
	}
	return err
}
