package wire

import (
	"bytes"
	"slices"
)

// MinRetainedSnapshotBytes is the size from which a gateway retains a room's latest snapshot from each node, as the base
// of the next. A lower one saves traffic for small rooms, and costs memory in both processes.
const MinRetainedSnapshotBytes = 2 << 10

// Snapshot is a roster as JSON, from protocol.EncodeMembers.
type Snapshot struct {
	ID uint64
	// Members is nil if the roster is the result of Edits.
	Members []byte
	// BaseID is that of the room's latest retained snapshot on this link, to which Edits apply.
	BaseID uint64
	Edits  []SnapshotEdit
	// PartBytes is the text that SplitText has moved into the SnapshotParts before this snapshot.
	PartBytes int
}

// SnapshotEdit appends the bytes [Start, End) of the base, and then Text.
type SnapshotEdit struct {
	Start, End int
	Text       []byte
	// PartBytes replaces Text after SplitText.
	PartBytes int
}

// IsRetained reports whether a snapshot with Members becomes its room's base.
func (s *Snapshot) IsRetained() bool { return len(s.Members) >= MinRetainedSnapshotBytes }

// memberStart begins each element of Members. It cannot occur in a JSON string, whose quotes are escaped.
var memberStart = []byte(`{"id":`)

// SubtractBase returns s as edits of base. Both have Members. The edits are short if both are in ID order, and correct in any case.
func (s *Snapshot) SubtractBase(base *Snapshot) *Snapshot {
	difference := &Snapshot{ID: s.ID, BaseID: base.ID}
	if s.ID == base.ID {
		return difference
	}
	// baseOffset and offset are at the starts of two members with one ID, or of the two arrays.
	for baseOffset, offset := 0, 0; offset < len(s.Members); {
		length := countCommonBytes(base.Members[baseOffset:], s.Members[offset:])
		edit, textStart := SnapshotEdit{Start: baseOffset, End: baseOffset + length}, offset+length
		// The difference may lie in the ID of a base member that s has later.
		searchOffset := baseOffset + max(0, bytes.LastIndex(base.Members[baseOffset:edit.End], memberStart))
		baseOffset, offset = findCommonMember(base.Members, searchOffset, s.Members, textStart)
		edit.Text = s.Members[textStart:offset]
		difference.Edits = append(difference.Edits, edit)
	}
	return difference
}

// AddBase reverses SubtractBase. It returns nil unless base is the right one, which may be nil if s has Members.
func (s *Snapshot) AddBase(base *Snapshot) *Snapshot {
	switch {
	case s.Members != nil:
		return s
	case base == nil || base.ID != s.BaseID:
		return nil
	case s.ID == base.ID:
		return base
	}
	parts := make([][]byte, 0, 2*len(s.Edits))
	for _, edit := range s.Edits {
		parts = append(parts, base.Members[edit.Start:edit.End], edit.Text)
	}
	return &Snapshot{ID: s.ID, Members: slices.Concat(parts...)}
}

func countCommonBytes(a, b []byte) (count int) {
	const blockBytes = 256
	limit := min(len(a), len(b))
	for count+blockBytes <= limit && bytes.Equal(a[count:count+blockBytes], b[count:count+blockBytes]) {
		count += blockBytes
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// findCommonMember returns the offsets of the next member that both rosters have. Without one, offset is the end of members.
func findCommonMember(base []byte, baseSearchOffset int, members []byte, searchOffset int) (baseOffset, offset int) {
	baseOffset, baseID := findMember(base, baseSearchOffset)
	offset, id := findMember(members, searchOffset)
	for baseOffset < len(base) && offset < len(members) {
		switch {
		case baseID == id:
			return baseOffset, offset
		case baseID < id:
			baseOffset, baseID = findMember(base, baseOffset+1)
		default:
			offset, id = findMember(members, offset+1)
		}
	}
	return len(base), len(members)
}

// findMember returns the first member that starts at or after searchOffset. Without one, offset is the end of members.
func findMember(members []byte, searchOffset int) (offset int, id uint64) {
	// An attribute named "id" has a string value, for which id stays 0.
	for id == 0 {
		index := bytes.Index(members[searchOffset:], memberStart)
		if index < 0 {
			return len(members), 0
		}
		offset = searchOffset + index
		for searchOffset = offset + len(memberStart); searchOffset < len(members) && '0' <= members[searchOffset] && members[searchOffset] <= '9'; searchOffset++ {
			id = 10*id + uint64(members[searchOffset]-'0')
		}
	}
	return offset, id
}
