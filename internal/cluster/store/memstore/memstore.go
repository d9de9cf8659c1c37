// Package memstore implements the store's transaction semantics in memory,
// deterministically. It is the server side only: tests and the simulator add
// latency, timeouts and outages in their own store.Store around it.
package memstore

import (
	"slices"
	"strings"

	"github.com/google/btree"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const treeDegree = 16

// Database is one linearizable key space. It is not safe for concurrent use.
// Values are shared with the caller and must not be modified.
type Database struct {
	// ID is the StoreID of every result.
	ID uint64

	entries  *btree.BTreeG[store.Entry]
	revision int64
	watches  []*watch
	// history has the entries that each of the latest revisions has replaced.
	history [][]store.Entry
}

type watch struct {
	prefix string
	handle func(store.WatchEvent)
}

// New returns an empty Database.
func New() *Database {
	isLess := func(a, b store.Entry) bool { return a.Key < b.Key }
	return &Database{entries: btree.NewG(treeDegree, isLess), revision: 1}
}

// Apply runs transaction and notifies the affected watches before it returns.
// It panics on a transaction that etcd would reject, which is a defect of the caller.
// One that reads a missing revision does not succeed, and runs neither branch.
func (d *Database) Apply(transaction store.Transaction) store.Result {
	if err := validateTransaction(transaction); err != nil {
		panic(err)
	}
	result := store.Result{HasSucceeded: true, StoreID: d.ID}
	operations := transaction.Then
	for _, condition := range transaction.If {
		if entry, _ := d.entries.Get(store.Entry{Key: condition.Key}); !isSatisfied(condition, entry) {
			result.HasSucceeded, operations = false, transaction.Else
			break
		}
	}
	if !d.hasRevisions(operations) {
		return store.Result{StoreID: d.ID, Revision: d.revision}
	}
	var change store.WatchEvent
	var replaced []store.Entry
	result.Entries = make([][]store.Entry, len(operations))
	for index, operation := range operations {
		switch operation.Kind {
		case store.Get:
			result.Entries[index] = d.getRevision(operation.Revision).readRange(operation.Key, operation.End)
		case store.Put:
			entry := store.Entry{Key: operation.Key, Value: operation.Value, Revision: d.revision + 1}
			previous, _ := d.entries.ReplaceOrInsert(entry)
			previous.Key = entry.Key
			replaced = append(replaced, previous)
			change.Updated = append(change.Updated, entry)
		case store.Delete:
			for _, entry := range d.readRange(operation.Key, operation.End) {
				d.entries.Delete(entry)
				replaced = append(replaced, entry)
				change.Deleted = append(change.Deleted, entry.Key)
			}
		}
	}
	if len(change.Updated)+len(change.Deleted) > 0 {
		d.revision++
		d.recordRevision(replaced)
		d.notifyWatches(change)
	}
	result.Revision = d.revision
	return result
}

func isSatisfied(condition store.Condition, entry store.Entry) bool {
	if condition.Value != "" {
		return condition.Value == string(entry.Value)
	}
	return condition.Revision == entry.Revision
}

// Watch calls handle with a snapshot of prefix before it returns, and then
// from each Apply that changes a key under prefix. handle must not call the Database.
func (d *Database) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	added := &watch{prefix, handle}
	d.watches = append(d.watches, added)
	d.sendSnapshot(added)
	return func() { d.watches = slices.DeleteFunc(d.watches, func(w *watch) bool { return w == added }) }
}

// Clone returns a copy of the keys and the revision, without the watches.
func (d *Database) Clone() *Database {
	return &Database{ID: d.ID, entries: d.entries.Clone(), revision: d.revision}
}

// GetRevision returns the revision of the latest write.
func (d *Database) GetRevision() int64 { return d.revision }

// Restore replaces the ID, the keys and the revision with those of image, and sends every watch a snapshot.
func (d *Database) Restore(image *Database) {
	d.ID, d.entries, d.revision = image.ID, image.entries.Clone(), image.revision
	d.history = nil
	for _, watch := range d.watches {
		d.sendSnapshot(watch)
	}
}

func (d *Database) sendSnapshot(target *watch) {
	target.handle(store.WatchEvent{IsSnapshot: true, Updated: d.readRange(target.prefix, store.GetPrefixEnd(target.prefix))})
}

// GetKeyCount returns the number of keys.
func (d *Database) GetKeyCount() int { return d.entries.Len() }

func (d *Database) readRange(key, end string) (entries []store.Entry) {
	if end == "" {
		end = key + "\x00"
	}
	d.entries.AscendRange(store.Entry{Key: key}, store.Entry{Key: end}, func(entry store.Entry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func (d *Database) notifyWatches(change store.WatchEvent) {
	var event store.WatchEvent
	for index, watch := range d.watches {
		// Most watches have the same prefix, and share one filtered event.
		if index == 0 || watch.prefix != d.watches[index-1].prefix {
			event = filterEvent(change, watch.prefix)
		}
		if len(event.Updated)+len(event.Deleted) > 0 {
			watch.handle(event)
		}
	}
}

func filterEvent(change store.WatchEvent, prefix string) (event store.WatchEvent) {
	for _, entry := range change.Updated {
		if strings.HasPrefix(entry.Key, prefix) {
			event.Updated = append(event.Updated, entry)
		}
	}
	for _, key := range change.Deleted {
		if strings.HasPrefix(key, prefix) {
			event.Deleted = append(event.Deleted, key)
		}
	}
	return event
}
