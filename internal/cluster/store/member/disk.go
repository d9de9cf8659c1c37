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
	"sync/atomic"
	"syscall"
	"time"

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
	// recoveryCountName is a file whose size is recovery.Disk.FailedRecoveryCount. A size changes atomically, and needs no free block.
	recoveryCountName = "recoveries"
)

var (
	errDiskWrite = errors.New("cannot write to store.data_directory")
	errDiskHung  = fmt.Errorf("%w: a write hangs", errDiskWrite)
)

// disk is the data directory. It holds one etcd directory, a generation, for each Raft
// identity. An older generation is kept until the newer one has caught up and votes.
type disk struct {
	directory string
	lock      atomic.Pointer[fileutil.LockedFile]
	logger    *slog.Logger
	health    *health
	// hasPendingWrite is set while the function of a runWrite runs.
	hasPendingWrite atomic.Bool
}

// runWrite returns the result of write, or errDiskHung once the disk's probe has hung for timeout,
// so that the member can still tell the others. No other write starts until an abandoned one has returned.
func (d *disk) runWrite(timeout time.Duration, write func() error) error {
	return d.runWriteUntil(func() bool { return d.health.getSyncDuration() > timeout }, write)
}

// runWriteUntil is runWrite that abandons write once mustAbandon returns true.
func (d *disk) runWriteUntil(mustAbandon func() bool, write func() error) error {
	if d.hasPendingWrite.Swap(true) {
		return errDiskHung
	}
	result := make(chan error, 1)
	go func() {
		err := write()
		d.hasPendingWrite.Store(false)
		result <- err
	}()
	for ticks := time.Tick(pollInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			if mustAbandon() {
				return errDiskHung
			}
		}
	}
}

func wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errDiskWrite, err)
}

// writeRecoveryCount does not sync, since the count only has to outlast the process.
func (d *disk) writeRecoveryCount(count int64) error {
	file, err := os.OpenFile(filepath.Join(d.directory, recoveryCountName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(file.Truncate(count), file.Close())
	}
	return wrapWriteError(err)
}

func isDiskUnwritable(err error) bool {
	return errors.Is(err, errDiskWrite) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS)
}

// acquireLock does nothing if the lock is held.
func (d *disk) acquireLock() error {
	if d.lock.Load() != nil {
		return nil
	}
	if err := os.MkdirAll(d.directory, 0o700); err != nil {
		return fmt.Errorf("store.data_directory: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(d.directory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("lock store.data_directory %s: %w", d.directory, err)
	}
	d.lock.Store(lock)
	return nil
}

func (d *disk) close() {
	if lock := d.lock.Load(); lock != nil {
		_ = lock.Close()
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
	if info, err := os.Stat(filepath.Join(d.directory, recoveryCountName)); err == nil {
		report.FailedRecoveryCount = info.Size()
	}
	names, problem := d.listGenerations()
	for _, name := range names {
		directory := filepath.Join(d.directory, name)
		log, err := recovery.ReadLog(directory)
		problem = errors.Join(problem, err)
		isEmpty := log.Position == recovery.Position{}
		if !isEmpty {
			log.Address, log.Name, log.IsCopy = address, name, isCopy(directory, log.CreationNanos)
			report.Logs = append(report.Logs, log)
		}
		// checkWritable reports a disk on which a removal fails.
		switch {
		case d.lock.Load() == nil:
		case isEmpty && err == nil:
			_ = d.runWrite(readinessTimeout, func() error { return d.removeGeneration(name) })
		default:
			_ = d.runWrite(readinessTimeout, func() error {
				return fileutil.RemoveMatchFile(nil, datadir.ToWALDir(directory), func(name string) bool { return filepath.Ext(name) == ".tmp" })
			})
		}
	}
	if problem != nil {
		report.ReadError = problem.Error()
		d.logger.Error("store.data_directory has a damaged log", "error", problem)
	}
	return report
}

// checkWritable tests for the space that etcd allocates at its start, without which it would end the
// process, and for databaseBytes more. It blocks on a hung disk.
func (d *disk) checkWritable(databaseBytes int64) error {
	if err := d.acquireLock(); err != nil {
		return wrapWriteError(err)
	}
	if err := writeProbeFile(filepath.Join(d.directory, probeFileName)); err != nil {
		return wrapWriteError(err)
	}
	requiredBytes := 2*wal.SegmentSizeBytes + databaseBytes
	path := filepath.Join(d.directory, temporaryName)
	removalErr := os.RemoveAll(path)
	file, err := os.Create(path)
	if err == nil {
		err = errors.Join(fileutil.Preallocate(file, requiredBytes, true), file.Close(), os.Remove(path))
	}
	if err != nil {
		return fmt.Errorf("%w: allocate %d bytes in %s: %w", errDiskWrite, requiredBytes, d.directory, errors.Join(removalErr, err))
	}
	return nil
}

// createGeneration returns the path of a durable generation that writeFiles has filled. A crash
// leaves no partial one. It fails unless the space that etcd allocates at its start is still free.
func (d *disk) createGeneration(origin recovery.Origin, writeFiles func(directory string) error) (string, error) {
	temporary := filepath.Join(d.directory, temporaryName)
	defer os.RemoveAll(temporary)
	if err := os.MkdirAll(temporary, 0o700); err != nil {
		return "", wrapWriteError(err)
	}
	id, _ := readFileID(temporary) // Without a creation time, no copy is recognized.
	origin.CreationNanos = id.creationNanos
	if err := recovery.WriteOrigin(temporary, origin); err != nil {
		return "", wrapWriteError(err)
	}
	if err := errors.Join(writeFiles(temporary), syncDirectories(datadir.ToSnapDir(temporary), datadir.ToMemberDir(temporary), temporary)); err != nil {
		return "", wrapWriteError(err)
	}
	name := generationPrefix + rand.Text()
	generation := filepath.Join(d.directory, name)
	if err := errors.Join(os.Rename(temporary, generation), syncDirectories(d.directory, filepath.Dir(d.directory))); err != nil {
		return "", wrapWriteError(err)
	}
	if err := d.checkWritable(0); err != nil {
		return "", errors.Join(err, d.removeGeneration(name))
	}
	return generation, nil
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
	err = errors.Join(err, os.RemoveAll(filepath.Join(d.directory, recoveryCountName)))
	for _, name := range names {
		if name != filepath.Base(runningPath) {
			err = errors.Join(err, d.removeGeneration(name))
		}
	}
	return err
}
