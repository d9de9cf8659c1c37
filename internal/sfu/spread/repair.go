package spread

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A section that lacks another's media or messages cannot tell a broken path from a failed owner or a partition. So it
// moves only to a standby that reaches an owner which this node does not, and every owner which this node does.
// Each such move adds a working path and removes none, so the moves end. journal/section-paths.md has the alternatives.

const (
	// repairStagger exceeds a move. Both ends of a path can usually repair it, so the section with the lower index waits
	// that long, and a move to another region twice as long.
	repairStagger = 1500 * time.Millisecond
	// reconnectionTime is how much later than a new connection an existing one can recover from a partition. A section
	// that lacks only messages waits that much longer.
	reconnectionTime = 3 * time.Second
)

// repairState is a term's search for a standby with better paths.
type repairState struct {
	// overdueIndexes are the sections whose reports the relay does not deliver.
	overdueIndexes []int
	// candidate has had better paths since candidateTime, or is empty. isDue means that the section should move there.
	candidate     string
	candidateTime eventloop.Time
	isDue         bool
}

// HandleOverdueSections implements Coordinator.
func (b *base) HandleOverdueSections(indexes []int) { b.repair.overdueIndexes = indexes }

// GetRepairTarget implements Coordinator.
func (b *base) GetRepairTarget() string {
	if !b.repair.isDue {
		return ""
	}
	return b.repair.candidate
}

func (b *base) isOverdue(index int) bool { return slices.Contains(b.repair.overdueIndexes, index) }

// isSuspect reports whether the media or the messages of another section are missing.
func (b *base) isSuspect(state *wire.SectionState) bool {
	return state.Index != b.index && state.Owner.Address != "" && (b.isOverdue(state.Index) || b.lacksMessages(state.Index))
}

// TestDestination implements Coordinator.
func (b *base) TestDestination(address string) (isReaching bool) {
	if b.directory == nil {
		return true
	}
	isReaching = true
	for index := range b.directory.States {
		if state := &b.directory.States[index]; state.Index != b.index && state.Owner.Address != "" && !b.isSuspect(state) {
			isReaching = b.service.Prober.TestPath(address, state.Owner.Address) && isReaching
		}
	}
	return isReaching
}

// updateRepair runs at each tick.
func (b *base) updateRepair() {
	if b.directory == nil {
		return
	}
	var unreached []*wire.SectionState
	for index := range b.directory.States {
		if state := &b.directory.States[index]; b.isSuspect(state) && !b.service.Prober.TestPath(b.service.Address, state.Owner.Address) {
			unreached = append(unreached, state)
		}
	}
	candidate, delay := b.findCandidate(unreached)
	r, now := &b.repair, b.loop.Now()
	if candidate != r.candidate {
		r.candidate, r.candidateTime = candidate, now
	}
	r.isDue = now.Sub(r.candidateTime) >= delay
}

// findCandidate returns the first standby with better paths, if any, and how long those must have been better.
func (b *base) findCandidate(unreached []*wire.SectionState) (address string, delay time.Duration) {
	for _, link := range b.Standbys.ListLinks() {
		var delays []time.Duration
		for _, state := range unreached {
			if link.IsLive() && !link.Peer.Load.IsDraining && b.service.Prober.TestPath(link.Address, state.Owner.Address) {
				delays = append(delays, b.getRepairDelay(state.Index, link.IsRemote()))
			}
		}
		if len(delays) > 0 && b.TestDestination(link.Address) {
			return link.Address, slices.Min(delays)
		}
	}
	return "", 0
}

func (b *base) getRepairDelay(otherIndex int, isTargetRemote bool) (delay time.Duration) {
	if b.index < otherIndex {
		delay += repairStagger
	}
	if isTargetRemote {
		delay += 2 * repairStagger
	}
	if !b.isOverdue(otherIndex) {
		delay += reconnectionTime
	}
	return delay
}
