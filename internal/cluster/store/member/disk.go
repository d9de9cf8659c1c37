package member

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

const generationPrefix = "generation-"

// disk is the data directory. It holds one etcd directory, a generation, for each Raft
// identity. An older generation is kept until the newer one has caught up and votes.
type disk struct {
	directory string
	lock      *fileutil.LockedFile
	logger    *slog.Logger
}

func openDisk(directory string, logger *slog.Logger) (*disk, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("store.data_directory: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(directory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock store.data_directory %s: %w", directory, err)
	}
	return &disk{directory: directory, lock: lock, logger: logger}, nil
}

func (d *disk) close() { _ = d.lock.Close() }

func (d *disk) listGenerations() ([]string, error) {
	entries, err := os.ReadDir(d.directory)
	var generations []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), generationPrefix) {
			generations = append(generations, filepath.Join(d.directory, entry.Name()))
		}
	}
	return generations, err
}

// createGeneration makes the path to the new directory durable, which etcd does only below it.
func (d *disk) createGeneration() (string, error) {
	generation, err := os.MkdirTemp(d.directory, generationPrefix)
	if err != nil {
		return "", err
	}
	err = os.Mkdir(filepath.Join(generation, "member"), 0o700)
	return generation, errors.Join(err, syncDirectory(generation), syncDirectory(d.directory), syncDirectory(filepath.Dir(d.directory)))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// findBestLog returns the most advanced log in which this member votes, or the zero
// raftLog. A learner's log is left out: no write was acknowledged on the strength of it.
func (d *disk) findBestLog() (best raftLog, hasUnreadableLog bool) {
	generations, problem := d.listGenerations()
	for _, generation := range generations {
		log, err := readRaftLog(generation)
		if err != nil {
			problem = errors.Join(problem, fmt.Errorf("%s: %w", generation, err))
		} else if log.isVoter && log.position.compare(best.position) > 0 {
			best = log
		}
	}
	if problem != nil {
		d.logger.Error("cannot read a log; the other members' logs will replace it", "error", problem)
	}
	return best, problem != nil
}

func (d *disk) removeGenerationsExcept(kept string) error {
	generations, err := d.listGenerations()
	for _, generation := range generations {
		if generation != kept {
			err = errors.Join(err, os.RemoveAll(generation))
		}
	}
	return err
}
