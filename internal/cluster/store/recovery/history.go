// Package recovery decides from which data a store continues after all its members have stopped, and
// rebuilds an etcd data directory from that data.
//
// Raft's terms and indexes order only the logs of one history, and are issued again after a wipe, a restore or a
// rollback. Raft identities are not: every start of a member takes a random one, and etcd's database lists all
// that its history has had. So a log whose voters another log does not list belongs to a different history.
package recovery

import (
	"cmp"
	"slices"
)

// Position identifies an entry of a log. Among logs of one history that include
// a majority's, the one whose last entry has the highest Position has every committed entry.
type Position struct {
	Term, Index uint64
}

// Compare orders the positions of two logs of one history.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// firstPosition is that of the first entry of every history. It adds a member, so the key space is empty after it.
var firstPosition = Position{Term: 1, Index: 1}

// Identities has every Raft identity of a history. For a voter that a recovery has ended, the
// value is the Position up to which that recovery kept its entries. For the others it is zero.
type Identities map[uint64]Position

// addAll keeps the recorded end of an identity that both have.
func (i Identities) addAll(others Identities) {
	for id, end := range others {
		i[id] = cmp.Or(i[id], end)
	}
}

func (i Identities) hasAll(ids []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool {
		_, isListed := i[id]
		return !isListed
	})
}

// HasAllWrites reports whether the history with these identities has every write that log can have acknowledged.
func (i Identities) HasAllWrites(log Log) bool {
	return i.hasAll(log.VoterIDs) && !slices.ContainsFunc(log.VoterIDs, func(id uint64) bool {
		return i[id] != Position{} && i[id].Compare(log.Position) < 0
	})
}

// Log summarizes the etcd directory that is called Name on the member at Address.
type Log struct {
	Address, Name string
	// Position is that of the last entry, or zero if no acknowledgement can depend on the directory.
	Position Position
	// MemberID is the identity that has written the log, or 0 if that is unknown.
	MemberID uint64
	// VoterIDs are the identities that vote at Position.
	VoterIDs   []uint64
	Identities Identities
	// Clocks were read while the history was running, at the start of the directory.
	Clocks Clocks
	// CreationNanos is that of the Origin. IsCopy means that the directory now has another.
	CreationNanos int64
	IsCopy        bool
	// IsDamaged means that Position or Identities may be incomplete.
	IsDamaged bool
}

// Contains reports whether l is a later state of the history of other, or the same state.
func (l Log) Contains(other Log) bool {
	return l.Identities.hasAll(other.VoterIDs) && l.Position.Compare(other.Position) >= 0
}
