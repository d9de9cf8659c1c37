package memstore

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// maxHistoryLength is the number of earlier revisions that can be read.
const maxHistoryLength = 1024

// recordRevision takes the entries that the latest revision has replaced. One with Revision 0 was absent.
func (d *Database) recordRevision(replaced []store.Entry) {
	if len(d.history) == maxHistoryLength {
		d.history[0], d.history = nil, d.history[1:]
	}
	d.history = append(d.history, replaced)
}

// hasRevisions reports whether each of operations reads a revision that the history has.
func (d *Database) hasRevisions(operations []store.Operation) bool {
	return !slices.ContainsFunc(operations, func(operation store.Operation) bool {
		return operation.Revision != 0 && (operation.Revision > d.revision || operation.Revision < d.revision-int64(len(d.history)))
	})
}

// getRevision returns the keys as of revision, which the history has. 0 is the present one.
func (d *Database) getRevision(revision int64) *Database {
	if revision == 0 {
		return d
	}
	earlier := d.Clone()
	for _, replaced := range slices.Backward(d.history[len(d.history)-int(d.revision-revision):]) {
		for _, entry := range replaced {
			if entry.Revision == 0 {
				earlier.entries.Delete(entry)
			} else {
				earlier.entries.ReplaceOrInsert(entry)
			}
		}
	}
	return earlier
}
