package roster

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// RestorationPeriod is how long after its last proof of ownership a node may write a room
	// back into a store that lacks it. After Retention, the room may have been deleted in the ordinary way.
	RestorationPeriod = Retention - time.Minute
	// VerifyInterval is the age of that proof at which it is due for renewal. The rest of
	// RestorationPeriod is the longest outage after which an idle room is still restored.
	VerifyInterval = 2 * time.Minute
)

// NewRestoringWriter returns the Writer of a room that the store has lost, from a standby's
// replica, which has no log. The first commit writes all of it, unless a later owner has the room.
func NewRestoringWriter(loop *eventloop.Loop, target store.Store, header Header, members []Record) *Writer {
	// No header has this revision, so the first write finds the stored one.
	header.Revision, header.MemberCount, header.WriteTime = -1, len(members), loop.Now()
	writer := newWriter(loop, target, storedRoom{header: header, members: members})
	writer.StageHeader()
	return writer
}

// IsVerificationDue reports whether Verify should be called to keep the room restorable.
func (w *Writer) IsVerificationDue() bool { return w.loop.Now().Sub(w.confirmedTime) >= VerifyInterval }

// Verify reads the header, and calls done. If the store has lost it, the room is written again. If
// another node has claimed it, the Writer is fenced. Unlike StageHeader it usually costs no write.
func (w *Writer) Verify(done func(error)) {
	requestTime := w.loop.Now()
	ReadHeader(w.store, w.header.Room, func(stored Header, err error) {
		switch {
		case err != nil || w.inFlight != nil:
		case stored.Revision == w.header.Revision:
			w.confirmedTime = max(w.confirmedTime, requestTime)
		default:
			w.StageHeader()
		}
		done(err)
	})
}

// isLost reports whether stored precedes the Writer's own header, which only the loss of every store disk explains.
func (w *Writer) isLost(stored Header) bool {
	own := w.header
	isOlder := stored.Owner.Epoch < own.Owner.Epoch || stored.Owner.Epoch == own.Owner.Epoch && stored.WriteTime <= own.WriteTime
	return isOlder && w.loop.Now().Sub(w.confirmedTime) < RestorationPeriod
}

// restoreRoom replaces the stored room with Committed, and then repeats the batch in flight.
func (w *Writer) restoreRoom(stored Header) {
	room := w.header.Room
	var puts []store.Operation
	for _, record := range w.Committed.ListRecords() {
		puts = append(puts, schema.NewPut(getMemberKey(room, record.ID), *record))
	}
	// Newest first, so that an interrupted restoration leaves no gap in the log.
	for _, change := range slices.Backward(w.Committed.log) {
		puts = append(puts, schema.NewPut(getLogKey(room, change.Version), change))
	}
	steps := [][]store.Operation{{schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix(room))}}
	w.executeRestoration(stored.Revision, slices.AppendSeq(steps, slices.Chunk(puts, store.MaxOperations-1)))
}

// executeRestoration writes each step together with a header of version 0, which excludes
// other writers, and shows a standby that takes over meanwhile that the roster is incomplete.
func (w *Writer) executeRestoration(revision int64, steps [][]store.Operation) {
	incomplete := w.header
	incomplete.Revision, incomplete.Version = revision, 0
	if len(steps) == 0 {
		w.inFlight.transaction.If = newHeaderCondition(incomplete)
		w.executeBatch()
		return
	}
	put := schema.NewPut(schema.GetHeaderKey(incomplete.Room), incomplete)
	transaction := store.Transaction{If: newHeaderCondition(incomplete), Then: append([]store.Operation{put}, steps[0]...)}
	w.store.Execute(transaction, func(result store.Result, err error) {
		switch {
		case w.isClosed:
		case err != nil || !result.HasSucceeded:
			// The batch in flight fails again, and reads the header from which to start over.
			w.timer.SetAfter(RetryInterval)
		default:
			w.executeRestoration(result.Revision, steps[1:])
		}
	})
}
