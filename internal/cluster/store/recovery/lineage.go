// Package recovery decides from which data a store continues after all its members have stopped, and rebuilds
// an etcd data directory from that data.
//
// Raft's terms and indexes order only the logs of one unbroken run of a cluster. They are issued again
// after a wipe, a restore or a rollback. So each recovery starts a new Branch, and every log records its Lineage.
package recovery

import (
	"cmp"
	"slices"
)

// maxBranchCount bounds a Lineage. A log from an earlier branch counts as an unrelated history.
const maxBranchCount = 100

// Position identifies the last entry of a log. Among the logs of one Branch that
// include a majority's, the one with the highest Position has every committed entry.
type Position struct {
	Term, Index uint64
}

// Compare orders the positions of two logs of one Branch.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Branch is the run of the store from one recovery to the next.
type Branch struct {
	ID string
	// The branch continues the log of branch ParentID after ForkPosition, which is zero if it started empty.
	ParentID     string
	ForkPosition Position
}

// Lineage is the ancestry of a log. That of a log which an earlier release wrote is zero.
type Lineage struct {
	// Branches ends with the log's own.
	Branches []Branch
	// StartClocks has each member's clock at the start of the last branch, by address.
	StartClocks map[string]HostClock
}

func (l Lineage) getBranchID() string {
	if len(l.Branches) == 0 {
		return ""
	}
	return l.Branches[len(l.Branches)-1].ID
}

// isLaterThan reports whether most hosts saw the branch of l start after that of other.
// Each host's clock is compared only with itself.
func (l Lineage) isLaterThan(other Lineage) bool {
	if len(other.Branches) == 0 {
		return len(l.Branches) > 0
	}
	balance := 0
	for address, clock := range l.StartClocks {
		if otherClock, isKnown := other.StartClocks[address]; isKnown {
			balance += clock.compare(otherClock)
		}
	}
	return balance > 0
}

// History identifies the content of a log.
type History struct {
	Lineage  Lineage
	Position Position
}

// IsEmpty reports whether the log has no entry.
func (h History) IsEmpty() bool { return h.Position == Position{} }

// Contains reports whether h has every entry of other that can have been acknowledged.
func (h History) Contains(other History) bool {
	otherID := other.Lineage.getBranchID()
	if h.Lineage.getBranchID() == otherID {
		return h.Position.Compare(other.Position) >= 0
	}
	return other.IsEmpty() || slices.ContainsFunc(h.Lineage.Branches, func(branch Branch) bool {
		return branch.ParentID == otherID && branch.ForkPosition.Compare(other.Position) >= 0
	})
}

// NewBranch returns the Lineage of a branch that continues h.
func (h History) NewBranch(id string, startClocks map[string]HostClock) Lineage {
	branches := append(slices.Clone(h.Lineage.Branches), Branch{id, h.Lineage.getBranchID(), h.Position})
	return Lineage{branches[max(0, len(branches)-maxBranchCount):], startClocks}
}
