package placement

import "github.com/curvato/steadycall/internal/media/bwe"

const (
	// plannedMemberEgress is a speaker view with its repair traffic.
	plannedMemberEgress = 3 * bwe.Mbps
	// A node carries sectionsPerLimit sections within its participant limit, and sectionsPerEgress within its egress,
	// one of them after a takeover. Smaller sections balance better and make a failure smaller, but relay more.
	sectionsPerLimit, sectionsPerEgress = 4, 2
	// maxSectionSize bounds the sessions that one takeover moves, and the size of a wire.SectionRoster.
	maxSectionSize = 250
	// Below minSectionSize, relaying a room's cameras takes about as much egress as it saves.
	minSectionSize = 16
)

// SectionLimits decide when a room spans nodes.
type SectionLimits struct {
	// RoomSize is the largest room that stays in one section while its node has capacity.
	RoomSize int
	// SectionSize is the number of members that fill a section of any larger room.
	SectionSize int
}

// GetSectionLimits derives the limits from the node's configuration, since a section cannot be split later.
func (r Resources) GetSectionLimits() SectionLimits {
	limits := SectionLimits{RoomSize: r.MaxParticipants, SectionSize: min(r.MaxParticipants/sectionsPerLimit, maxSectionSize)}
	if count := int(r.EgressLimit / plannedMemberEgress); r.EgressLimit > 0 {
		limits = SectionLimits{min(limits.RoomSize, count), min(limits.SectionSize, count/sectionsPerEgress)}
	}
	limits.SectionSize = max(limits.SectionSize, minSectionSize)
	limits.RoomSize = max(limits.RoomSize, sectionsPerEgress*minSectionSize)
	return limits
}
