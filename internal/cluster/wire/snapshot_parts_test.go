package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestSplitSnapshotIsJoinedOnlyFromAllItsParts(t *testing.T) {
	text := bytes.Repeat([]byte("0123456"), snapshotPartBytes)
	for name, expected := range map[string]*Snapshot{
		"whole": {ID: 2, Members: text},
		"edits": {ID: 2, BaseID: 1, Edits: []SnapshotEdit{{End: 5, Text: text[:9]}, {Start: 7, End: 9, Text: text[3:]}}},
	} {
		parts, rest := expected.SplitText()
		var assembler SnapshotAssembler
		joinParts := func(parts []SnapshotPart) *Snapshot {
			for _, part := range parts {
				assembler.AddPart(&part)
			}
			return assembler.JoinText(rest)
		}
		for _, index := range []int{0, 1, len(parts) - 1} {
			if joinParts(slices.Delete(slices.Clone(parts), index, index+1)) != nil {
				t.Errorf("%s: a snapshot is joined without part %d", name, index)
			}
		}
		if !reflect.DeepEqual(expected, joinParts(parts)) {
			t.Errorf("%s: the joined snapshot differs from the original", name)
		}
	}
}
