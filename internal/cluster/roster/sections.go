package roster

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A room that spans nodes has every member in its own roster. Each section but the first is stored as a further room,
// whose roster follows the room's records of that section. It has the room's member IDs, and its own versions.

// Span is the part of a Header that concerns sections. It is zero in a room that has never had one.
type Span struct {
	// Indexes is sorted and immutable. It lists the sections that have members, or may still serve a former one.
	Indexes []int `json:"indexes,omitempty"`
	// IsRelayed means that a holder may exchange media with other sections, or may have done so.
	IsRelayed bool `json:"relayed,omitzero"`
	// Position is the latest state of the room that a section has begun to store. MaxMemberID bounds its IDs so far.
	Position    FeedPosition      `json:"position,omitzero"`
	MaxMemberID protocol.MemberID `json:"maxMember,omitzero"`
}

// FeedPosition orders the states that a room's writers send to one section.
type FeedPosition struct {
	// CreationTime and Epoch are from the writer's committed header.
	CreationTime eventloop.WallTime `json:"creationTime"`
	Epoch        profile.Epoch      `json:"epoch"`
	// Revision rises with each change of the section's members under that writer.
	Revision uint64 `json:"revision"`
}

// Precedes reports whether p is an earlier state than other.
func (p FeedPosition) Precedes(other FeedPosition) bool {
	return cmp.Or(cmp.Compare(p.CreationTime, other.CreationTime), cmp.Compare(p.Epoch, other.Epoch),
		cmp.Compare(p.Revision, other.Revision)) < 0
}

// GetStagedSpan returns the Span of the next write.
func (w *Writer) GetStagedSpan() Span { return w.stagedHeader.Span }

// StageSection adds index to the room's sections, or removes it. That commits no later than the next staged change.
func (w *Writer) StageSection(index int, isListed bool) {
	span := &w.stagedHeader.Span
	position, isFound := slices.BinarySearch(span.Indexes, index)
	switch {
	case isFound == isListed:
		return
	case isListed:
		span.Indexes, span.IsRelayed = slices.Insert(slices.Clone(span.Indexes), position, index), true
	default:
		span.Indexes = slices.Delete(slices.Clone(span.Indexes), position, position+1)
	}
	w.StageHeader()
}

// StageFeed makes records, which are in ID order, the members of a section, and mutes its RoomMutes. position must not precede that of
// GetStagedSpan. It commits no later than the changes, and need not commit without one.
func (w *Writer) StageFeed(position FeedPosition, records []Record, mutes RoomMutes) {
	span := &w.stagedHeader.Span
	span.Position, span.IsRelayed = position, true
	compareID := func(record Record, id protocol.MemberID) int { return cmp.Compare(record.ID, id) }
	for _, staged := range w.Staged.ListRecords() {
		// A member ID can be issued again after a loss of the store, but not with the same RequestID.
		index, isFound := slices.BinarySearchFunc(records, staged.ID, compareID)
		if !isFound || getRequestKey(&records[index]) != getRequestKey(staged) {
			w.StageLeave(staged.ID, protocol.LeaveRemoved)
		}
	}
	previousMutes := w.Staged.mutes
	for _, record := range records {
		if mutes != w.Staged.mutes {
			// The first change carries them, which spares one for each member whose record differs in nothing else.
			w.nextMutes = &mutes
		}
		switch staged := w.Staged.GetMember(record.ID); {
		case staged == nil:
			span.MaxMemberID = max(span.MaxMemberID, record.ID)
			w.stageChange(Change{Kind: protocol.ChangeJoin, Record: record})
		case w.nextMutes != nil || mutes.ApplyTo(previousMutes.ApplyTo(*staged)) != record:
			w.StageUpdate(record)
		}
	}
}

// GetSectionSize returns the number of members in the section with index.
func (s *State) GetSectionSize(index int) int {
	if index < len(s.sectionSizes) {
		return s.sectionSizes[index]
	}
	return 0
}

func (s *State) addToSection(index, delta int) {
	for len(s.sectionSizes) <= index {
		s.sectionSizes = append(s.sectionSizes, 0)
	}
	s.sectionSizes[index] += delta
}
