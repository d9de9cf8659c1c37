// Package backup copies the keys of the store to a file, and back. It uses only
// transactions, so it works alike on the embedded and on an external etcd cluster.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// keyPrefix starts every key of a cluster.
	keyPrefix = "/steadycall/"
	// A failed read is repeated every readRetryInterval until readRetryPeriod after its start, which outlasts an election.
	readRetryInterval, readRetryPeriod = 500 * time.Millisecond, 5 * time.Second
)

// Executor runs one transaction and waits for its result. The backup of over 127 rooms with data messages calls it concurrently.
type Executor func(store.Transaction) (store.Result, error)

// snapshot is the keys of the store at one revision. It has the rosters only after readRosters.
type snapshot struct {
	storeID  uint64
	revision int64
	entries  []store.Entry
}

func executeRead(execute Executor, read store.Transaction) (store.Result, error) {
	for deadline := time.Now().Add(readRetryPeriod); ; time.Sleep(readRetryInterval) {
		if result, err := execute(read); !errors.Is(err, store.ErrUnknownOutcome) || time.Now().After(deadline) {
			return result, err
		}
	}
}

// readSnapshot returns a snapshot without entries unless conditions hold.
func readSnapshot(execute Executor, conditions ...store.Condition) (snapshot, error) {
	result, err := executeRead(execute, store.Transaction{If: conditions, Then: []store.Operation{
		{Kind: store.Get, Key: keyPrefix, End: schema.RosterPrefix},
		{Kind: store.Get, Key: store.GetPrefixEnd(schema.RosterPrefix), End: store.GetPrefixEnd(keyPrefix)},
	}})
	if err != nil {
		return snapshot{}, fmt.Errorf("read the store: %w", err)
	}
	return snapshot{result.StoreID, result.Revision, slices.Concat(result.Entries...)}, nil
}

// listSavedEntries omits data messages, and the keys that belong to running processes.
func (s snapshot) listSavedEntries() []store.Entry {
	return slices.DeleteFunc(slices.Clone(s.entries), func(entry store.Entry) bool { return !isSaved(entry.Key) })
}

func isSaved(key string) bool {
	return !roster.IsMessageKey(key) && !slices.ContainsFunc([]string{
		schema.NodePrefix, schema.RingPrefix, schema.RenewalPrefix, schema.TombstonePrefix, schema.DataKeyPrefix,
		schema.BackupRequestPrefix, schema.BackupFloorKey, schema.WaitingGenerationKey,
	}, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func readSnapshotWithRosters(execute Executor) (snapshot, error) {
	stored, err := readSnapshot(execute)
	if err != nil {
		return snapshot{}, err
	}
	return stored.readRosters(execute)
}

func readEntries(execute Executor) ([]store.Entry, error) {
	stored, err := readSnapshotWithRosters(execute)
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
