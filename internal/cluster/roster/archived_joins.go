package roster

import (
	"encoding/binary"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// The transaction that deletes an ended room's log keeps the joins that may still be repeated, in a record of the room's
// bucket. So they do not keep the room in the store, and their total size is bounded. The claim of an empty room reads it,
// and any other owner does before its first join.
const (
	// maxArchivedJoins makes a record about 4 KB, and all of them 18 MB. The oldest joins are dropped first.
	maxArchivedJoins = 256
	// archivedJoinBytes hold a digest, a member's ID and an index of archivedReasons.
	archivedJoinBytes = 8 + 4 + 1
)

// archivedReasons is part of the stored format, so it may only grow.
var archivedReasons = []protocol.LeaveReason{
	protocol.LeaveRequested, protocol.LeaveTimeout, protocol.LeaveReplaced, protocol.LeaveRemoved, protocol.LeaveRoomEnded,
}

// archivedJoins is the record of one bucket, oldest first.
type archivedJoins []byte

func newArchivedJoinsGet(room string) store.Operation {
	return store.Operation{Kind: store.Get, Key: schema.GetArchivedJoinsKey(room)}
}

// parseArchivedJoins takes the result of newArchivedJoinsGet. An undecodable record is empty, since it must not stop
// the claims and deletions of a whole bucket.
func parseArchivedJoins(entries []store.Entry) (joins archivedJoins, revision int64) {
	if len(entries) == 0 {
		return nil, 0
	}
	joins, _ = schema.Decode[archivedJoins](entries[0])
	return joins[len(joins)%archivedJoinBytes:], entries[0].Revision
}

// HasArchivedJoins reports whether FindFormerJoin covers the joins from before the room's last deletion.
func (w *Writer) HasArchivedJoins() bool { return w.hasArchivedJoins }

// ReadArchivedJoins calls done once HasArchivedJoins holds, unless the Writer is closed before. While an earlier call is
// in progress it has no effect.
func (w *Writer) ReadArchivedJoins(done func()) {
	if w.isReadingArchivedJoins || w.isClosed {
		return
	}
	w.isReadingArchivedJoins = true
	w.ReadAsOwner(newArchivedJoinsGet(w.header.Room), func(entries []store.Entry, err error) {
		switch {
		case w.isClosed:
		case err != nil:
			w.loop.RunAfter(RetryInterval, func() {
				w.isReadingArchivedJoins = false
				w.ReadArchivedJoins(done)
			})
		default:
			w.archivedJoins, _ = parseArchivedJoins(entries)
			w.hasArchivedJoins = true
			done()
		}
	})
}

func hashArchivedJoin(room string, record *Record) uint64 {
	return hashValue([]string{room, record.TokenDigest, record.RequestID})
}

// findJoin returns the join of room with the token and RequestID of record, or nil.
func (a archivedJoins) findJoin(room string, record *Record) *FormerJoin {
	if len(a) == 0 {
		return nil
	}
	digest := hashArchivedJoin(room, record)
	for join := range slices.Chunk(a, archivedJoinBytes) {
		if binary.BigEndian.Uint64(join) == digest && int(join[12]) < len(archivedReasons) {
			return &FormerJoin{ID: protocol.MemberID(binary.BigEndian.Uint32(join[8:])), Reason: archivedReasons[join[12]]}
		}
	}
	return nil
}

// appendLeaves adds the leaves in log whose tokens outlast Retention.
func (a archivedJoins) appendLeaves(room string, log []Change) archivedJoins {
	for index := range log {
		change := &log[index]
		reasonIndex := slices.Index(archivedReasons, change.Reason)
		if reasonIndex >= 0 && change.Record.Token.ExpiryMillis > change.Time.ToStandard().Add(Retention).UnixMilli() {
			a = binary.BigEndian.AppendUint64(a, hashArchivedJoin(room, &change.Record))
			a = append(binary.BigEndian.AppendUint32(a, uint32(change.Record.ID)), byte(reasonIndex))
		}
	}
	return a
}

// executeWithArchive executes deletion, which deletes the log of header and compares it, and archives that log's joins.
func executeWithArchive(target store.Store, header Header, deletion store.Transaction, done func(error)) {
	room, endVersion := header.Room, header.Version+1
	readLog := store.Operation{Kind: store.Get, Key: getLogKey(room, endVersion-min(endVersion, 2*maxArchivedJoins)), End: getLogKey(room, endVersion)}
	target.Execute(store.Transaction{Then: []store.Operation{newArchivedJoinsGet(room), readLog}}, func(result store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		stored, revision := parseArchivedJoins(result.Entries[0])
		// A room whose log is undecodable is deleted all the same.
		log, _ := schema.DecodeAll[Change](result.Entries[1])
		if joins := stored.appendLeaves(room, log); len(joins) > len(stored) {
			key := schema.GetArchivedJoinsKey(room)
			deletion.If = append(deletion.If, store.Condition{Key: key, Revision: revision})
			deletion.Then = append(deletion.Then, schema.NewPut(key, joins[max(0, len(joins)-maxArchivedJoins*archivedJoinBytes):]))
		}
		target.Execute(deletion, func(_ store.Result, err error) { done(err) })
	})
}
