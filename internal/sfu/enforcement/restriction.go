package enforcement

import (
	"fmt"
	"iter"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// Restriction is a committed change that takes something from members: their sources, rights or membership.
type Restriction struct {
	// Version is the roster version that has all of it.
	Version uint64
	// MemberIDs are the members that it covers, and who stay in the room.
	MemberIDs []protocol.MemberID
	// Identities selects the members that it covers among those who have left, and CoversEveryone selects them all.
	// An outdated replica may have a member that a later join with the same identity has replaced.
	Identities     []string
	CoversEveryone bool
}

// IsEnforced reports whether no node can serve a member of restriction without it, beside another member.
func (l *Ledger) IsEnforced(restriction Restriction) bool {
	for range l.iteratePending(restriction) {
		return false
	}
	return l.acknowledgedVersion >= restriction.Version && l.unlistedVersion == 0
}

// ListPending returns the sorted identities for which restriction is not proven to be enforced.
// The list can be empty although IsEnforced is false, if restriction names none.
func (l *Ledger) ListPending(restriction Restriction) []string {
	identities := slices.Collect(l.iteratePending(restriction))
	if l.acknowledgedVersion < restriction.Version || l.unlistedVersion > 0 {
		identities = append(identities, restriction.Identities...)
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

// ListUnapplied returns the MemberIDs of restriction whose clients have not acknowledged it.
func (l *Ledger) ListUnapplied(restriction Restriction) []protocol.MemberID {
	return slices.DeleteFunc(slices.Clone(restriction.MemberIDs), func(id protocol.MemberID) bool {
		return l.appliedVersions[id] >= restriction.Version
	})
}

// iteratePending yields the identity of each member of restriction that some replica may have without it.
func (l *Ledger) iteratePending(restriction Restriction) iter.Seq[string] {
	if version := l.committed.GetVersion(); restriction.Version > version {
		panic(fmt.Sprintf("restriction.Version %d exceeds the committed version %d", restriction.Version, version))
	}
	return func(yield func(string) bool) {
		for _, id := range restriction.MemberIDs {
			member := l.committed.GetMember(id)
			if member != nil && l.isChangePending(id, restriction.Version) && !yield(member.Identity) {
				return
			}
		}
		for leave := range l.leaves.IterateValues() {
			if restriction.coversLeave(leave) && !yield(leave.Identity) {
				return
			}
		}
	}
}

// isChangePending reports whether a node may serve the present member with id without its change at version.
func (l *Ledger) isChangePending(id protocol.MemberID, version uint64) bool {
	isRecorded := slices.ContainsFunc(l.records, func(each record) bool {
		return each.MayHaveMember(id) && each.MinVersion < version
	})
	return l.acknowledgedVersion < version || isRecorded && l.appliedVersions[id] < version
}

func (r Restriction) coversLeave(leave roster.UnacknowledgedLeave) bool {
	// In a section, a member's ID is not the version of its join.
	hadJoined := min(uint64(leave.MemberID), leave.Version) <= r.Version
	return hadJoined && (r.CoversEveryone || slices.Contains(r.Identities, leave.Identity)) ||
		slices.Contains(r.MemberIDs, leave.MemberID)
}
