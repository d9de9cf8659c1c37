package roster

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/protocol"
)

// boundedStore times out on a result that is much larger than a page.
type boundedStore struct{ *unreliableStore }

func (s boundedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.unreliableStore.Execute(transaction, func(result store.Result, err error) {
		entryCount := 0
		for _, entries := range result.Entries {
			entryCount += len(entries)
		}
		if entryCount > 2*LogPageSize {
			result, err = store.Result{}, store.ErrUnknownOutcome
		}
		done(result, err)
	})
}

// stageChurn stages about changeCount changes. Some members have no later change than their join.
func stageChurn(writer *Writer, changeCount int) {
	for range changeCount / 3 {
		name := fmt.Sprint(writer.Staged.GetVersion())
		id := writer.StageJoin(newRecord(name, name))
		if id%100 > 1 {
			writer.StageUpdate(*writer.Staged.GetMember(id))
			writer.StageLeave(id, protocol.LeaveRequested)
		}
	}
}

func newLongLog(t *testing.T) (*unreliableStore, *Writer) {
	t.Helper()
	s := newUnreliableStore(0)
	writer := s.claimRoom(t)
	stageChurn(writer, 3*LogPageSize)
	s.loop.RunFor(time.Second)
	return s, writer
}

func claimInPages(t *testing.T, s *unreliableStore, evidence Evidence) (writer *Writer) {
	t.Helper()
	ReadHeader(s, room, func(header Header, _ error) {
		header.SkipUsedNumbers(evidence, time.Time{})
		Claim(s.loop, boundedStore{s}, header, Grant{Address: "node", Epoch: header.LastEpoch + 1}, func(claimed *Writer, err error) {
			if writer = claimed; err != nil {
				t.Fatal(err)
			}
		})
	})
	s.loop.RunFor(time.Second)
	writer.HandleCommit = func([]Change) {}
	if actual, expected := writer.GetCopy().toCommitted(0, 0), s.readRoster(t); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("loaded %d members and %d changes, expected %d and %d", len(actual.Members), len(actual.Changes), len(expected.Members), len(expected.Changes))
	}
	return writer
}

func TestClaimLoadsLongLogAcrossSkippedVersions(t *testing.T) {
	for _, changeCount := range []int{0, 30, LogPageSize, 3 * LogPageSize} {
		s, writer := newLongLog(t)
		claimInPages(t, s, Evidence{})
		writer = claimInPages(t, s, Evidence{RosterVersion: writer.Committed.GetVersion() + 1})
		stageChurn(writer, changeCount)
		s.loop.RunFor(time.Second)
		claimInPages(t, s, Evidence{})
	}
}

func TestReadOfLongLogIsConsistentWhileItIsPruned(t *testing.T) {
	s, writer := newLongLog(t)
	s.loop.RunFor(Retention)
	membersByVersion := map[uint64][]protocol.Member{}
	writer.HandleCommit = func([]Change) {
		membersByVersion[writer.Committed.GetVersion()] = writer.Committed.ListMembers(Viewer{})
	}
	stageChurn(writer, 3*LogPageSize)
	readCount := 0
	for range 20 {
		ReadCommitted(s.loop, boundedStore{s}, room, func(committed Committed, err error) {
			if readCount++; err != nil || !reflect.DeepEqual(committed.Members, membersByVersion[committed.Version]) {
				t.Fatalf("read %d members at version %d with error %v, expected %d", len(committed.Members), committed.Version, err, len(membersByVersion[committed.Version]))
			}
		})
		s.loop.RunFor(7 * time.Millisecond)
	}
	if s.loop.RunFor(time.Second); readCount != 20 {
		t.Fatalf("%d reads returned, expected 20", readCount)
	}
}

func TestLongLogIsReplicatedAndRestoredInPages(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		s, writer := newLongLog(t)
		image := memstore.New()
		if isRollback {
			image = s.database.Clone()
		}
		var cursor DeltaCursor
		var replica *Copy
		for range 5 {
			stageChurn(writer, 30)
			s.loop.RunFor(time.Second)
			delta := writer.TakeDelta(&cursor)
			if count := len(delta.Log) + len(delta.OlderChanges); count > LogPageSize+30 {
				t.Fatalf("a Delta has %d changes, expected at most a page and the 30 new ones", count)
			}
			replica = replica.ApplyDelta(delta)
		}
		expected := s.readRoster(t)
		s.database.Restore(image)
		requireNoError := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		ReadHeader(s, replica.Header.Room, func(stored Header, err error) {
			requireNoError(err)
			Restore(s.loop, ReportTarget{Store: boundedStore{s}}, replica, stored, requireNoError)
		})
		s.loop.RunFor(5 * time.Millisecond)
		s.timeoutShare = 0.2
		s.loop.RunFor(time.Minute)
		if actual := s.readRoster(t); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("restored %d members and %d changes, expected %d and %d", len(actual.Members), len(actual.Changes), len(expected.Members), len(expected.Changes))
		}
	}
}
