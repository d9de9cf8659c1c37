// Package backup copies the keys of the store to a file, and back. It uses only
// transactions, so it works alike on the embedded and on an external etcd cluster.
package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// keyPrefix starts every key of a cluster.
const keyPrefix = "/steadycall/"

// Executor runs one transaction and waits for its result.
type Executor func(store.Transaction) (store.Result, error)

// snapshot is every key of the store at one revision.
type snapshot struct {
	revision int64
	entries  []store.Entry
}

// readSnapshot returns a snapshot without entries unless conditions hold.
func readSnapshot(execute Executor, conditions ...store.Condition) (snapshot, error) {
	result, err := execute(store.Transaction{If: conditions, Then: []store.Operation{schema.NewPrefixOperation(store.Get, keyPrefix)}})
	if err != nil {
		return snapshot{}, fmt.Errorf("read the store: %w", err)
	}
	return snapshot{result.Revision, slices.Concat(result.Entries...)}, nil
}

// listSavedEntries omits data messages, and the keys that belong to one run of a backup, a restore or a drain.
func (s snapshot) listSavedEntries() []store.Entry {
	return slices.DeleteFunc(slices.Clone(s.entries), func(entry store.Entry) bool {
		return entry.Key == schema.BackupFloorKey || strings.HasPrefix(entry.Key, schema.BackupRequestPrefix) ||
			strings.HasPrefix(entry.Key, schema.CopyRequestPrefix) || roster.IsMessageKey(entry.Key)
	})
}

func readEntries(execute Executor) ([]store.Entry, error) {
	stored, err := readSnapshot(execute)
	return stored.listSavedEntries(), err
}

// Save writes every key, as of one instant, and returns their number.
func Save(execute Executor, output io.Writer) (keyCount int, err error) {
	entries, err := readEntries(execute)
	if err != nil {
		return 0, err
	}
	return writeArchive(entries, output)
}

func writeArchive(entries []store.Entry, output io.Writer) (keyCount int, err error) {
	saved := archive{Format: formatVersion, Values: map[string][]byte{}}
	for _, entry := range entries {
		saved.Values[entry.Key] = entry.Value
	}
	saved.Checksum = saved.computeChecksum()
	return len(entries), json.NewEncoder(output).Encode(saved)
}

// Restore writes the keys of a backup and returns their number. The store must be
// empty, or hold only what an interrupted Restore of the same backup has written. history may be nil.
func Restore(execute Executor, input io.Reader, history *History) (keyCount int, err error) {
	saved, floor, err := readArchive(input)
	if err != nil {
		return 0, err
	}
	entries, err := readEntries(execute)
	if err != nil {
		return 0, err
	}
	// An older program saves this key too. floor includes it.
	delete(saved.Values, schema.BackupFloorKey)
	keyCount = len(saved.Values)
	for _, entry := range entries {
		if value, isSaved := saved.Values[entry.Key]; !isSaved || !bytes.Equal(value, entry.Value) {
			return 0, fmt.Errorf("the store is not empty: key %q differs from the backup", entry.Key)
		}
		delete(saved.Values, entry.Key)
	}
	var writes []store.Operation
	for key, value := range saved.Values {
		writes = append(writes, store.Operation{Kind: store.Put, Key: key, Value: value})
	}
	// Versions, member IDs and epochs may have been issued since the backup. Each batch
	// writes the floor, so that its revision tells the restored keys from later ones.
	floor = floor.AddRestoreMargin(time.Now())
	if history != nil {
		if floor, err = history.raiseFloor(floor, time.Now()); err != nil {
			return 0, err
		}
	}
	floorPut := schema.NewPut(schema.BackupFloorKey, floor)
	for isFirst := true; isFirst || len(writes) > 0; isFirst = false {
		count := min(len(writes), store.MaxOperations-1)
		if _, err := execute(store.Transaction{Then: append(writes[:count:count], floorPut)}); err != nil {
			return 0, fmt.Errorf("the restore is incomplete, run it again: %w", err)
		}
		writes = writes[count:]
	}
	return keyCount, nil
}
