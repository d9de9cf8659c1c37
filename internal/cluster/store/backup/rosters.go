package backup

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// minSkippedBytes of a room's data messages are worth a range of their own. Fewer are read, and then omitted.
	minSkippedBytes = 2 << 10
	// maxConcurrentReads lets 12,000 rooms with messages be read across regions before the store compacts the revision.
	maxConcurrentReads = 8
)

// errStoreChanged means that the store no longer has the history that a snapshot belongs to.
var errStoreChanged = errors.New("the store has restarted or lost data during the read")

// readRosters returns s with the rosters of its revision.
func (s snapshot) readRosters(execute Executor) (snapshot, error) {
	// A store that has lost data issues the revision again, but only after it has started another generation.
	sameGeneration := store.Condition{Key: schema.GenerationKey}
	for _, entry := range s.listEntries(schema.GenerationKey) {
		sameGeneration.Value = string(entry.Value)
	}
	pages := slices.Collect(slices.Chunk(s.listRosterRanges(), store.MaxOperations))
	entries := make([][]store.Entry, len(pages))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, page := range pages {
		group.Go(func() error {
			result, err := executeRead(execute, store.Transaction{If: []store.Condition{sameGeneration}, Then: page})
			if err == nil && (!result.HasSucceeded || result.StoreID != s.storeID) {
				err = errStoreChanged
			}
			entries[index] = slices.Concat(result.Entries...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return snapshot{}, fmt.Errorf("read the rosters at revision %d: %w", s.revision, err)
	}
	s.entries = slices.Concat(s.entries, slices.Concat(entries...))
	return s, nil
}

// listRosterRanges returns the reads of schema.RosterPrefix, without the rooms' data messages.
func (s snapshot) listRosterRanges() (ranges []store.Operation) {
	var skipped []string
	for _, entry := range s.listEntries(schema.HeaderPrefix) {
		header, err := schema.Decode[roster.Header](entry)
		if err == nil && header.Messages.EndOffset-header.Messages.StartOffset >= minSkippedBytes {
			skipped = append(skipped, roster.GetMessagePrefix(header.Room))
		}
	}
	slices.Sort(skipped)
	start := schema.RosterPrefix
	for _, prefix := range skipped {
		ranges = append(ranges, store.Operation{Kind: store.Get, Key: start, End: prefix, Revision: s.revision})
		start = store.GetPrefixEnd(prefix)
	}
	return append(ranges, store.Operation{Kind: store.Get, Key: start, End: store.GetPrefixEnd(schema.RosterPrefix), Revision: s.revision})
}
