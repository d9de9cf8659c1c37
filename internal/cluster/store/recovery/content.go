package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/etcd/pkg/v3/ioutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

const lineageFileName = "lineage.json"

// Content is the readable data of one etcd directory.
type Content struct {
	// Address is that of the member which has the directory.
	Address string
	// ClusterID is 0 if the write-ahead log is unreadable.
	ClusterID uint64
	// Entries have consecutive indexes. The first stands for all earlier entries, and has no data.
	Entries []Entry
	// Database is nil if it is unreadable.
	Database *Database
}

// GetPosition returns that of the last entry, or zero if there is none.
func (c Content) GetPosition() Position {
	if len(c.Entries) == 0 {
		return Position{}
	}
	return c.Entries[len(c.Entries)-1].Position
}

// ReadContent reads directory without writing to it. With an error, it returns the part that is undamaged.
func ReadContent(directory string) (Content, error) {
	var content Content
	logErr := runGuarded(func() error { return content.readEntries(directory) })
	databaseErr := runGuarded(func() error {
		database, err := readDatabase(findDatabase(directory, content.Entries))
		if database != nil {
			err = database.verifyChecksum(directory)
		}
		if err == nil {
			content.Database = database
		}
		return err
	})
	if errors.Is(databaseErr, fs.ErrNotExist) && !wal.Exist(datadir.ToWALDir(directory)) {
		return Content{}, nil // etcd has never started here.
	}
	if content.Database != nil && content.Database.Position.Index > content.GetPosition().Index {
		content.Entries = []Entry{{Position: content.Database.Position}}
	}
	return content, errors.Join(prefixError("member/wal", logErr), prefixError("member/snap/db", databaseErr))
}

// findDatabase prefers a received snapshot that etcd has logged, but not yet moved into place.
func findDatabase(directory string, entries []Entry) string {
	if len(entries) > 0 {
		path := filepath.Join(datadir.ToSnapDir(directory), fmt.Sprintf("%016x.snap.db", entries[0].Index))
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return datadir.ToBackendFileName(directory)
}

// runGuarded turns a panic into an error. On damaged files, etcd's decoders panic or read past a memory mapping.
func runGuarded(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("damaged file: %v", cause)
		}
	}()
	return read()
}

func prefixError(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", prefix, err)
}

// ReadLineage returns what WriteLineage has written, or zero for the directory of an earlier release.
func ReadLineage(directory string) (Lineage, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, lineageFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return Lineage{}, nil
	}
	var lineage Lineage
	if err == nil {
		err = json.Unmarshal(encoded, &lineage)
	}
	return lineage, prefixError(lineageFileName, err)
}

// WriteLineage must precede the first entry in directory, which the caller then syncs.
func WriteLineage(directory string, lineage Lineage) error {
	encoded, err := json.Marshal(lineage)
	if err != nil {
		return err
	}
	return ioutil.WriteAndSyncFile(filepath.Join(directory, lineageFileName), encoded, 0o600)
}
