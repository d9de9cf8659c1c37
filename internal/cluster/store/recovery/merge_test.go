package recovery

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// newContent returns a log of the entries from firstIndex to lastIndex, each of which
// writes value, and a database after appliedIndex. It has no database if appliedIndex is 0.
func newContent(firstIndex, appliedIndex, lastIndex uint64, value string) (content Content) {
	for index := firstIndex; index <= lastIndex; index++ {
		content.Entries = append(content.Entries, Entry{Position{2, index}, []byte(value)})
	}
	if appliedIndex > 0 {
		content.Database = &Database{Position: Position{2, appliedIndex}}
	}
	for revision := range int64(appliedIndex) {
		bucketKey := mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
		content.Database.Records = append(content.Database.Records, Record{"key", revision, bucketKey, []byte(value)})
	}
	return content
}

func TestMergeUsesOnlyConfirmedData(t *testing.T) {
	damaged := newContent(10, 20, 30, "a")
	damaged.Database = newContent(10, 20, 30, "damaged").Database
	for name, test := range map[string]struct {
		sources              []Content
		expectedAppliedIndex uint64
		expectedErr          error
	}{
		"log joined to another's database": {[]Content{newContent(25, 0, 30, "a"), newContent(10, 15, 26, "a")}, 15, nil},
		"gap between the logs": {[]Content{newContent(25, 0, 30, "a"),
			newContent(10, 15, 24, "a")}, 0, ErrUnreadable},
		"damaged value outvoted": {[]Content{damaged, newContent(10, 22, 29, "a"),
			newContent(10, 21, 28, "a")}, 21, nil},
		"damaged value in a tie": {[]Content{damaged, newContent(10, 22, 29, "a")}, 0, ErrUnreadable},
		"contradicting logs": {
			[]Content{newContent(10, 30, 30, "a"), newContent(10, 20, 20, "b"), newContent(10, 20, 20, "b")}, 0, ErrDiverged,
		},
	} {
		merged, err := Merge(test.sources, History{History{}.NewBranch("branch", nil), Position{2, 30}})
		if !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: expected error %v, actual %v", name, test.expectedErr, err)
		} else if err == nil && (merged.Database.Position.Index != test.expectedAppliedIndex ||
			uint64(len(merged.Entries)) != 31-test.expectedAppliedIndex) {
			t.Errorf("%s: database at %+v and %d entries, expected index %d and every later entry",
				name, merged.Database.Position, len(merged.Entries), test.expectedAppliedIndex)
		}
	}
}

func TestLogWithoutALineageMustOverlapMostOthers(t *testing.T) {
	for secondLastIndex, expected := range map[uint64]error{24: ErrDiverged, 25: nil} {
		sources := []Content{newContent(25, 30, 30, "a"), newContent(1, 9, secondLastIndex, "a"), newContent(1, 9, 9, "a")}
		sources[1].Address, sources[2].Address = "second", "third"
		if _, err := Merge(sources, History{Position: Position{2, 30}}); !errors.Is(err, expected) {
			t.Errorf("second log ends at index %d: expected error %v, actual %v", secondLastIndex, expected, err)
		}
	}
}
