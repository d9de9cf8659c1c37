package placement

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
)

const (
	// A section is sized so that a node can carry two, its own and one that it takes over, at
	// plannedMemberEgress for each member. That is a speaker view with its repair traffic. Smaller
	// sections balance better and make a failure smaller, but spread more rooms and relay more.
	plannedMemberEgress = 3 * bwe.Mbps
	sectionsPerEgress   = 2
	// A room's first sections take a small part of a node's participant limit. They then fit beside its other rooms,
	// and can be moved apart where the measured CPU allows far fewer participants than the limit.
	sectionsPerLimit = 12
	// After each sectionsPerSizeStep sections that part is added again, up to maxSizeFactor times.
	// A very large room then spans fewer nodes, to each of which a sender's node must send a copy.
	sectionsPerSizeStep = 4
	maxSizeFactor       = 3
	// minLimitedSize keeps an ordinary meeting in one section on a node with a low participant limit.
	minLimitedSize = 32
	// Below minSectionSize, relaying a room's cameras takes about as much egress as it saves.
	minSectionSize = 16
	// A node gives a section away above overloadShare of its CPU or egress, and takes one back up to contractionShare.
	overloadShare    = 0.9
	contractionShare = 0.7
)

// GetSectionSize returns the number of members that fill the section with index.
func (r Resources) GetSectionSize(index int) int {
	sizeFactor := min(1+index/sectionsPerSizeStep, maxSizeFactor)
	size := max(r.MaxParticipants*sizeFactor/sectionsPerLimit, minLimitedSize)
	if r.EgressLimit > 0 {
		size = min(size, int(r.EgressLimit/(sectionsPerEgress*plannedMemberEgress)))
	}
	return max(size, minSectionSize)
}

// IsWorthDividing reports whether a room with memberCount members on one node should open a second section.
// Unless target would be no busier with it than owner is now, the relay only adds to a shortage that both have.
// Twice sectionSize is the limit, since a section cannot be split when a shortage arises later.
func IsWorthDividing(owner, target wire.Load, memberCount, sectionSize int) bool {
	return memberCount >= 2*sectionSize ||
		scaleCount(target.ReservedCount+sectionSize, target, owner) <= float64(owner.ReservedCount)
}

// IsOverloaded reports whether a node should give away a section of a spread room.
func IsOverloaded(load wire.Load) bool { return load.DemandShare > overloadShare }

// IsWorthSpreading reports whether target would be clearly less busy than owner is now,
// with memberCount of its members. If target would be overloaded too, it must not become the busier of the two.
func IsWorthSpreading(owner, target wire.Load, memberCount int) bool {
	share := getSectionShare(owner, memberCount)
	limit := max(min(owner.DemandShare-share/2, overloadShare), owner.DemandShare-share)
	return canReceiveSection(target) && target.DemandShare+share <= limit
}

// IsWorthContracting reports whether target can carry memberCount of owner's members with capacity to spare.
func IsWorthContracting(owner, target wire.Load, memberCount int) bool {
	return canReceiveSection(target) && target.GetFreeCount() >= memberCount &&
		target.DemandShare+getSectionShare(owner, memberCount) <= contractionShare
}

func getSectionShare(owner wire.Load, memberCount int) float64 {
	return owner.DemandShare * float64(memberCount) / float64(max(owner.ParticipantCount, 1))
}

func canReceiveSection(load wire.Load) bool {
	return load.SupportsSections && !load.IsDegraded() && !load.IsDraining && load.RelocationSource == ""
}
