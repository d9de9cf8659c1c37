package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// Restore writes the keys of a backup as a new generation, and returns their number. The store must be empty, or hold
// only what an interrupted Restore of the same backup has written. Its operator asserts that every earlier node has ended.
func Restore(execute Executor, input io.Reader) (keyCount int, err error) {
	return RestoreWithClock(execute, input, time.Now)
}

// RestoreWithClock is Restore for a cluster whose wall clock is getTime, such as a simulated one.
func RestoreWithClock(execute Executor, input io.Reader, getTime func() time.Time) (keyCount int, err error) {
	saved, floor, err := readArchive(input)
	if err != nil {
		return 0, err
	}
	keyCount = len(saved.Values)
	stored, err := readSnapshotWithRosters(execute)
	if err != nil {
		return 0, err
	}
	writes, err := listWrites(saved, stored)
	if err != nil {
		return 0, err
	}
	// The generation waits during the writes, so that no process uses the part that an interruption leaves.
	next, err := newGeneration(saved, stored)
	if err == nil {
		err = replaceGeneration(execute, "", next)
	}
	if err != nil {
		return 0, err
	}
	// Versions, member IDs and epochs may have been issued since the backup.
	writes = append(writes, schema.NewPut(schema.BackupFloorKey, floor.AddRestoreMargin(getTime())))
	for page := range slices.Chunk(writes, store.MaxOperations) {
		if _, err = execute(store.Transaction{Then: page}); err != nil {
			break
		}
	}
	if next.IsWaiting, next.MinIssueMillis = false, getTime().UnixMilli(); err == nil {
		err = replaceGeneration(execute, next.ID, next)
	}
	if err != nil {
		return 0, fmt.Errorf("the restore is incomplete, run it again: %w", err)
	}
	return keyCount, nil
}

// listWrites returns the puts of the saved keys that stored lacks.
func listWrites(saved archive, stored snapshot) (writes []store.Operation, err error) {
	values := maps.Clone(saved.Values)
	for _, entry := range stored.entries {
		isData := isSaved(entry.Key) && entry.Key != schema.GenerationKey
		value, isFound := values[entry.Key]
		if strings.HasPrefix(entry.Key, schema.NodePrefix) || isData && (!isFound || !bytes.Equal(value, entry.Value)) {
			return nil, fmt.Errorf("the store is not empty: key %q differs from the backup", entry.Key)
		}
		delete(values, entry.Key)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		// An earlier release saves more keys.
		if isSaved(key) && key != schema.GenerationKey {
			writes = append(writes, store.Operation{Kind: store.Put, Key: key, Value: values[key]})
		}
	}
	return writes, nil
}

// newGeneration returns a waiting generation that replaces those of saved and stored.
func newGeneration(saved archive, stored snapshot) (generation.Record, error) {
	savedRecord := generation.Record{ID: generation.FirstID}
	var savedErr error
	if value, isFound := saved.Values[schema.GenerationKey]; isFound {
		savedRecord, savedErr = generation.DecodeRecord([]store.Entry{{Key: schema.GenerationKey, Value: value}})
	}
	storedRecord, storedErr := generation.DecodeRecord(stored.listEntries(schema.GenerationKey))
	next := generation.NewSuccessor(generation.FormatID(rand.Uint64()), stored.storeID, savedRecord, storedRecord)
	next.IsRestored = true
	return next, errors.Join(savedErr, storedErr)
}

// replaceGeneration writes next, unless expectedID is set and the store has another generation.
func replaceGeneration(execute Executor, expectedID string, next generation.Record) error {
	result, err := execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GenerationKey}}})
	if err != nil {
		return fmt.Errorf("read the store's generation: %w", err)
	}
	stored, err := generation.DecodeRecord(result.Entries[0])
	if err != nil {
		return err
	}
	if expectedID == "" || stored.ID == expectedID {
		if result, err = execute(stored.NewReplacement(next)); err != nil || result.HasSucceeded {
			return err
		}
	}
	return errors.New("another process has changed the store's generation; stop every gateway and node before a restore")
}
