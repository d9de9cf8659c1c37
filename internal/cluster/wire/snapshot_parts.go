package wire

import "slices"

// snapshotPartBytes takes 65 ms at 500 kbps, which is half of the silence after which a gateway doubts a node.
// Package mesh compresses no smaller part.
const snapshotPartBytes = 4 << 10

// SnapshotPart is a piece of the text of the next Snapshot on its link. The node's heartbeat replies wait behind
// that text, so each part shows the gateway that the node is not silent.
type SnapshotPart struct {
	SnapshotID uint64
	Offset     int
	Text       []byte
}

// SplitText returns the parts that must precede rest, which then stands for s. A short snapshot has none.
func (s *Snapshot) SplitText() (parts []SnapshotPart, rest *Snapshot) {
	textBytes := len(s.Members)
	for _, edit := range s.Edits {
		textBytes += len(edit.Text)
	}
	if textBytes < snapshotPartBytes {
		return nil, s
	}
	rest = &Snapshot{ID: s.ID, BaseID: s.BaseID}
	var text []byte
	if s.Members != nil {
		// Members stays set, since that tells a whole roster from edits.
		text, rest.Members = s.Members[:textBytes-1], s.Members[textBytes-1:]
	}
	for _, edit := range s.Edits {
		text, rest.Edits = append(text, edit.Text...), append(rest.Edits, SnapshotEdit{Start: edit.Start, End: edit.End, PartBytes: len(edit.Text)})
	}
	for chunk := range slices.Chunk(text, snapshotPartBytes) {
		parts, rest.PartBytes = append(parts, SnapshotPart{s.ID, rest.PartBytes, chunk}), rest.PartBytes+len(chunk)
	}
	return parts, rest
}

// SnapshotAssembler reverses SplitText for one link. The zero value is ready.
type SnapshotAssembler struct {
	snapshotID uint64
	text       []byte
}

// AddPart ignores a part that follows a lost one.
func (a *SnapshotAssembler) AddPart(part *SnapshotPart) {
	if part.Offset == 0 {
		*a = SnapshotAssembler{snapshotID: part.SnapshotID}
	}
	if part.SnapshotID == a.snapshotID && part.Offset == len(a.text) {
		a.text = append(a.text, part.Text...)
	}
}

// JoinText returns the snapshot for which rest stands, or nil if a part was lost.
func (a *SnapshotAssembler) JoinText(rest *Snapshot) *Snapshot {
	if rest.PartBytes == 0 {
		return rest
	}
	text, isComplete := a.text, a.snapshotID == rest.ID && len(a.text) == rest.PartBytes
	if *a = (SnapshotAssembler{}); !isComplete {
		return nil
	}
	joined := &Snapshot{ID: rest.ID, BaseID: rest.BaseID}
	if rest.Members != nil {
		joined.Members = slices.Concat(text, rest.Members)
	}
	for _, edit := range rest.Edits {
		joined.Edits, text = append(joined.Edits, SnapshotEdit{Start: edit.Start, End: edit.End, Text: text[:edit.PartBytes]}), text[edit.PartBytes:]
	}
	return joined
}
