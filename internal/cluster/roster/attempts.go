package roster

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// Attempts orders one member's connections. It has its own key and uses no roster version, so a resume is no roster change.
type Attempts struct {
	MemberID protocol.MemberID `json:"member"`
	// Latest is the highest attempt of a join or resume.
	Latest uint32 `json:"latest"`
	// MinToken is the lowest attempt whose resume token is valid.
	MinToken uint32 `json:"minToken,omitempty"`
}

func (a Attempts) merge(other Attempts) Attempts {
	return Attempts{a.MemberID, max(a.Latest, other.Latest), max(a.MinToken, other.MinToken)}
}

func (a Attempts) newPut(room string) store.Operation {
	return schema.NewPut(getAttemptsKey(room, a.MemberID), a)
}

func getAttemptsPrefix(room string) string { return schema.GetRosterPrefix(room) + "attempts/" }

func getAttemptsKey(room string, id protocol.MemberID) string {
	return fmt.Sprintf("%s%08x", getAttemptsPrefix(room), id)
}

// attemptKeys is a Writer's state of the room's Attempts. They use the operations that a transaction has to spare.
type attemptKeys struct {
	committed, staged sorted.Map[protocol.MemberID, Attempts]
	// obsoleteIDs are the former members whose key is still stored.
	obsoleteIDs []protocol.MemberID
	// The transaction in flight writes writing, and deletes the first deletingCount of obsoleteIDs.
	writing       []Attempts
	deletingCount int
}

func newAttemptKeys(stored Copy) (keys attemptKeys) {
	for _, attempts := range stored.Attempts {
		if _, isMember := stored.findMember(attempts.MemberID); isMember {
			keys.committed.Put(attempts.MemberID, attempts)
		} else {
			keys.obsoleteIDs = append(keys.obsoleteIDs, attempts.MemberID)
		}
	}
	return keys
}

// GetAttempts returns the committed Attempts of a member of Committed.
func (w *Writer) GetAttempts(id protocol.MemberID) Attempts {
	return Attempts{MemberID: id, Latest: w.Committed.GetMember(id).JoinAttempt}.merge(w.attempts.committed.Get(id))
}

// StageAttempts raises the Attempts of a member of Committed with the next transactions. It starts none.
func (w *Writer) StageAttempts(attempts Attempts) {
	id := attempts.MemberID
	if committed := w.GetAttempts(id); committed.merge(attempts) != committed {
		w.attempts.staged.Put(id, committed.merge(attempts).merge(w.attempts.staged.Get(id)))
	}
}

// HasStagedAttempts reports whether some are not committed.
func (w *Writer) HasStagedAttempts() bool { return w.attempts.staged.GetCount() > 0 }

// appendOperations fills the operations of a transaction up to store.MaxOperations.
func (k *attemptKeys) appendOperations(operations []store.Operation, room string) []store.Operation {
	staged := k.staged.ListValues()
	k.writing = staged[:min(len(staged), store.MaxOperations-len(operations))]
	for _, attempts := range k.writing {
		operations = append(operations, attempts.newPut(room))
		// A section can get an ID again after a loss of the store. The put then replaces the former member's key.
		k.obsoleteIDs = slices.DeleteFunc(k.obsoleteIDs, func(id protocol.MemberID) bool { return id == attempts.MemberID })
	}
	k.deletingCount = min(len(k.obsoleteIDs), store.MaxOperations-len(operations))
	for _, id := range k.obsoleteIDs[:k.deletingCount] {
		operations = append(operations, store.Operation{Kind: store.Delete, Key: getAttemptsKey(room, id)})
	}
	return operations
}

// handleCommit follows the commit of the transaction in flight, which has had changes.
func (k *attemptKeys) handleCommit(changes []Change) {
	k.obsoleteIDs = slices.Delete(k.obsoleteIDs, 0, k.deletingCount)
	for _, attempts := range k.writing {
		k.committed.Put(attempts.MemberID, attempts)
		if k.staged.Get(attempts.MemberID) == attempts {
			k.staged.Delete(attempts.MemberID)
		}
	}
	k.writing, k.deletingCount = nil, 0
	for _, change := range changes {
		if id := change.Record.ID; change.Kind == protocol.ChangeLeave {
			if k.committed.Get(id).MemberID == id {
				k.obsoleteIDs = append(k.obsoleteIDs, id)
			}
			k.committed.Delete(id)
			k.staged.Delete(id)
		}
	}
}
