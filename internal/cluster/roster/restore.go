package roster

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// epochJump passes the grants that an owner committed after it last replicated its header.
	epochJump = 8 * (reservedEpochCount + 1)
	// incompleteTimeout is how long after its latest step a restoration counts as abandoned. It
	// exceeds the store's deadline; a longer one delays a room whose restoring node has failed.
	incompleteTimeout = 2 * time.Second
	// outdatedCopyDelay lets a current Copy replace an abandoned one first. It exceeds the interval of a repeated report.
	outdatedCopyDelay = 1500 * time.Millisecond
)

// ErrIncomplete means that a room is being written back in several transactions.
var ErrIncomplete = errors.New("the room is being restored")

// runUnlessBeingRestored calls write unless stored is incomplete and changes within timeout.
// It measures that on this process's clock, since the header's WriteTime is from another.
func runUnlessBeingRestored(loop *eventloop.Loop, source store.Store, stored Header, timeout time.Duration, fail func(error), write func()) {
	deadline := loop.Now().Add(timeout)
	var checkHeader func(Header, error)
	checkHeader = func(latest Header, err error) {
		switch {
		case err != nil:
			fail(err)
		case latest.Encoded != stored.Encoded:
			fail(ErrIncomplete)
		case !stored.IsIncomplete || loop.Now() >= deadline:
			write()
		default:
			loop.RunAfter(RetryInterval, func() { ReadHeader(source, stored.Room, checkHeader) })
		}
	}
	checkHeader(stored, nil)
}

// IsLostFrom reports whether stored, which ReadHeader returned after h was committed, proves that the store has lost data.
func (h Header) IsLostFrom(stored Header) bool {
	if !stored.IsStored() {
		// A deletion in the ordinary way raises the floor. A room with only a cancellation has used no version.
		return stored.GetDeletedVersion(h.Version) < h.Version || h.RemovalExpiry != 0 && stored.Floors.Deleted.CreationTime < h.CreationTime
	}
	return stored.Precedes(h)
}

// NeedsWrite reports whether a Copy with header adds anything to stored, which is from ReadHeader.
func (t ReportTarget) NeedsWrite(header, stored Header) bool {
	return header.replaces(stored) ||
		stored.MemberCount > 0 && stored.Revision < t.StartRevision && header.confirms(stored, t.Address)
}

// Restore writes source over stored, for which NeedsWrite must hold. If stored is the same or a later state of
// the room, it only marks that as reported. Any number of nodes may do so at once: the latest Copy prevails.
// After an error it must be called again, with a header that is read anew.
func Restore(loop *eventloop.Loop, target ReportTarget, source *Copy, stored Header, done func(error)) {
	if !source.Header.replaces(stored) {
		markReported(target, stored, done)
		return
	}
	// ApplyDelta may modify source meanwhile.
	copied := *source
	copied.Members = slices.Clone(source.Members)
	timeout := incompleteTimeout
	if copied.Header.Version < stored.Version {
		timeout += outdatedCopyDelay
	}
	runUnlessBeingRestored(loop, target, stored, timeout, done, func() { replaceRoom(loop, target, stored, &copied, done) })
}

func (h Header) replaces(stored Header) bool {
	// The owner's next write compares the exact value of its header, which a standby's Copy lacks.
	isOwnState := h.IsStored() && stored.IsStored() && !h.Precedes(stored) && h.Encoded != stored.Encoded
	return isOwnState || h.IsLostFrom(stored)
}

// readMemberEntries needs no read for an absent room, since a roster is deleted together with its header.
func readMemberEntries(source store.Store, stored Header, done func([]store.Entry, error)) {
	if !stored.IsStored() {
		done(nil, nil)
		return
	}
	read := schema.NewPrefixOperation(store.Get, getMemberPrefix(stored.Room))
	source.Execute(store.Transaction{Then: []store.Operation{read}}, func(result store.Result, err error) {
		done(slices.Concat(result.Entries...), err)
	})
}

// confirms reports whether h, the Copy of the node at address, is a report of stored, which does not precede it.
// That holds if any later state would have had to drop the node, and so has a Tombstone which supersedes stored.
func (h Header) confirms(stored Header, address string) bool {
	isHolder := slices.ContainsFunc(stored.ListHolders(), func(holder Grant) bool { return holder.Address == address })
	return !h.IsOtherRoom(stored) && (isHolder || h.Version == stored.Version)
}

// markReported raises the revision of a stored header.
func markReported(target store.Store, stored Header, done func(error)) {
	write := store.Transaction{If: newHeaderCondition(stored), Then: []store.Operation{stored.newPut()}}
	target.Execute(write, func(result store.Result, err error) {
		if err == nil && !result.HasSucceeded {
			err = ErrConflict
		}
		done(err)
	})
}

func replaceRoom(loop *eventloop.Loop, target ReportTarget, stored Header, source *Copy, done func(error)) {
	w := &restoreWriter{loop: loop, target: target, stored: stored, header: source.Header, log: source.Log, done: done}
	room := w.header.Room
	if !w.header.IsStored() {
		w.header.LastEpoch = max(w.header.LastEpoch+epochJump, stored.LastEpoch)
		w.header.encode()
	}
	// The first write compares stored, and so fails if the keys have changed since it was read.
	readMemberEntries(target, stored, func(entries []store.Entry, err error) {
		if err != nil {
			done(err)
			return
		}
		listMemberWrites(loop, entries, source, func(operations []store.Operation) {
			if stored.IsOtherRoom(w.header) {
				w.operations = append(w.operations, schema.NewPrefixOperation(store.Delete, GetMessagePrefix(room)))
			}
			w.operations = slices.Concat(w.operations, operations, w.header.listTombstonePuts())
			for _, removal := range source.Removals {
				w.operations = append(w.operations, removal.newPut(room))
			}
			eventloop.VisitInSteps(loop, source.Attempts, func(attempts Attempts) {
				w.operations = append(w.operations, attempts.newPut(room))
			}, func() {
				if w.mustDeleteLog = stored.IsStored(); w.mustDeleteLog {
					w.operations = append(w.operations, schema.NewPrefixOperation(store.Delete, getLogPrefix(room)))
				}
				w.writeNextBatch()
			})
		})
	})
}

// listMemberWrites passes done the operations that turn the stored entries into the members of source.
func listMemberWrites(loop *eventloop.Loop, stored []store.Entry, source *Copy, done func([]store.Operation)) {
	values := make(map[string][]byte, len(stored))
	for _, entry := range stored {
		values[entry.Key] = entry.Value
	}
	var puts, deletes []store.Operation
	eventloop.VisitInSteps(loop, source.Members, func(record Record) {
		put := schema.NewPut(getMemberKey(source.Header.Room, record.ID), record)
		if !bytes.Equal(values[put.Key], put.Value) {
			puts = append(puts, put)
		}
		delete(values, put.Key)
	}, func() {
		for _, entry := range stored {
			if values[entry.Key] != nil {
				deletes = append(deletes, store.Operation{Kind: store.Delete, Key: entry.Key})
			}
		}
		done(append(deletes, puts...))
	})
}

// restoreWriter writes operations and then log, and header with the last of them. Each
// earlier transaction carries an incomplete header, which excludes readers and other writers.
type restoreWriter struct {
	loop           *eventloop.Loop
	target         ReportTarget
	stored, header Header
	operations     []store.Operation
	// log is encoded one batch at a time. mustDeleteLog means that operations has a deletion which no put of it may share a transaction with.
	log           []Change
	mustDeleteLog bool
	done          func(error)
}

func (w *restoreWriter) writeNextBatch() {
	maxCount := store.MaxOperations - 1 - len(w.target.IncompletePuts)
	count := min(len(w.operations), maxCount)
	batch := slices.Clone(w.operations[:count])
	w.operations = w.operations[count:]
	// Newest first, so that an abandoned restoration leaves the end of the log.
	for ; !w.mustDeleteLog && len(w.log) > 0 && len(batch) < maxCount; w.log = w.log[:len(w.log)-1] {
		change := w.log[len(w.log)-1]
		batch = append(batch, schema.NewPut(getLogKey(w.header.Room, change.Version), change))
	}
	w.mustDeleteLog = w.mustDeleteLog && len(w.operations) > 0
	next := w.header
	if len(w.operations)+len(w.log) > 0 {
		next.IsIncomplete, next.WriteTime = true, max(w.loop.Now(), w.stored.WriteTime+1)
		next.encode()
		batch = append(batch, w.target.IncompletePuts...)
	}
	w.executeBatch(next, store.Transaction{
		If: newHeaderCondition(w.stored), Then: append(batch, next.newPut()), Else: []store.Operation{newHeaderGet(next.Room)},
	})
}

func (w *restoreWriter) executeBatch(next Header, transaction store.Transaction) {
	w.target.Execute(transaction, func(result store.Result, err error) {
		switch {
		case err != nil && w.stored.IsIncomplete:
			// Another attempt would start from the beginning.
			w.loop.RunAfter(RetryInterval, func() { w.executeBatch(next, transaction) })
		case err != nil:
			w.done(err)
		case !result.HasSucceeded && (len(result.Entries[0]) == 0 || string(result.Entries[0][0].Value) != next.Encoded):
			w.done(ErrConflict)
		case next.IsIncomplete:
			w.stored = next
			w.writeNextBatch()
		default:
			w.done(nil)
		}
	})
}
