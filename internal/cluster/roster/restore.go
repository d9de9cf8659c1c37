package roster

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// epochJump passes the grants that an owner committed after it last replicated its header.
	epochJump = 8
	// incompleteTimeout is how long after its latest step a restoration counts as abandoned. It
	// exceeds the store's deadline; a longer one delays a room whose restoring node has failed.
	incompleteTimeout = 2 * time.Second
)

// ErrIncomplete means that a room is being written back in several transactions.
var ErrIncomplete = errors.New("the room is being restored")

// runUnlessBeingRestored calls write unless stored is incomplete and changes within incompleteTimeout.
// It measures that on this process's clock, since the header's WriteTime is from another.
func runUnlessBeingRestored(loop *eventloop.Loop, source store.Store, stored Header, fail func(error), write func()) {
	deadline := loop.Now().Add(incompleteTimeout)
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
		// A deletion in the ordinary way raises the floor.
		return stored.Floors.Deleted.Version < h.Version
	}
	return stored.Precedes(h)
}

// Restore writes source back, unless the store has the same or a later state of the
// room. Any number of nodes may do so at once: the latest Copy prevails. It does not retry.
func Restore(loop *eventloop.Loop, target store.Store, source *Copy, done func(error)) {
	// ApplyDelta may modify source meanwhile.
	copied := *source
	copied.Members = slices.Clone(source.Members)
	ReadHeader(target, copied.Header.Room, func(stored Header, err error) {
		header := copied.Header
		// The owner's next write compares the exact value of its header, which a standby's Copy lacks.
		isOwnState := header.IsStored() && stored.IsStored() && !header.Precedes(stored) && header.Encoded != stored.Encoded
		if err != nil || !header.IsLostFrom(stored) && !isOwnState {
			done(err)
			return
		}
		runUnlessBeingRestored(loop, target, stored, done, func() { replaceRoom(loop, target, stored, &copied, done) })
	})
}

func replaceRoom(loop *eventloop.Loop, target store.Store, stored Header, source *Copy, done func(error)) {
	header := source.Header
	if !header.IsStored() {
		header.LastEpoch = max(header.LastEpoch+epochJump, stored.LastEpoch)
		header.encode()
	}
	// The first write compares stored, and so fails if the keys have changed since it was read.
	read := schema.NewPrefixOperation(store.Get, schema.GetRosterPrefix(header.Room))
	target.Execute(store.Transaction{Then: []store.Operation{read}}, func(result store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		writeDifference(loop, target, stored, header, listDifference(result.Entries[0], listRosterPuts(source)), done)
	})
}

func listRosterPuts(source *Copy) (puts []store.Operation) {
	for _, record := range source.Members {
		puts = append(puts, schema.NewPut(getMemberKey(source.Header.Room, record.ID), record))
	}
	// Newest first, so that an abandoned restoration leaves the end of the log.
	for _, change := range slices.Backward(source.Log) {
		puts = append(puts, schema.NewPut(getLogKey(source.Header.Room, change.Version), change))
	}
	return puts
}

// listDifference returns the operations that turn the stored entries into those of puts.
func listDifference(stored []store.Entry, puts []store.Operation) (operations []store.Operation) {
	values := make(map[string][]byte, len(stored))
	for _, entry := range stored {
		values[entry.Key] = entry.Value
	}
	for _, put := range puts {
		if !bytes.Equal(values[put.Key], put.Value) {
			operations = append(operations, put)
		}
		delete(values, put.Key)
	}
	var deletes []store.Operation
	for _, entry := range stored {
		if values[entry.Key] != nil {
			deletes = append(deletes, store.Operation{Kind: store.Delete, Key: entry.Key})
		}
	}
	return append(deletes, operations...)
}

// writeDifference writes operations, and header with the last of them. Each earlier
// transaction carries an incomplete header, which excludes readers and other writers.
func writeDifference(loop *eventloop.Loop, target store.Store, stored, header Header, operations []store.Operation, done func(error)) {
	next, count := header, min(len(operations), store.MaxOperations-1)
	if count < len(operations) {
		next.IsIncomplete, next.WriteTime = true, max(loop.Now(), stored.WriteTime+1)
		next.encode()
	}
	transaction := store.Transaction{If: newHeaderCondition(stored), Then: append([]store.Operation{next.newPut()}, operations[:count]...)}
	target.Execute(transaction, func(result store.Result, err error) {
		switch {
		case err != nil:
			done(err)
		case !result.HasSucceeded:
			done(ErrConflict)
		case next.IsIncomplete:
			writeDifference(loop, target, next, header, operations[count:], done)
		default:
			done(nil)
		}
	})
}
