package roster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/protocol"
)

// setClock sets the store clock, and gives writer a reading of it.
func (s *unreliableStore) setClock(writer *Writer, elapsed time.Duration) {
	put := schema.NewPut(schema.ClockKey, storeclock.Time(0).Add(elapsed))
	s.database.Apply(store.Transaction{Then: []store.Operation{put}})
	writer.Clock = storeclock.NewReader(s.loop, s)
	writer.Clock.Start()
	s.loop.RunFor(10 * time.Millisecond)
}

func TestRemovalsCommitBeforeTheirCallbacksAndExpire(t *testing.T) {
	const identityCount = 3 * maxBatchSize
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	s.setClock(writer, 0)
	// The second half repeats the identities, and has no leave.
	for index := range 2 * identityCount {
		record := newRecord(fmt.Sprint("a/", index%identityCount), "1")
		if index < identityCount {
			writer.StageLeave(writer.StageJoin(record), protocol.LeaveRemoved)
		}
		writer.StageRevocation(record.Identity, record.Token, int64(index))
		writer.RunAfterCommit(func() {
			if writer.removalCount <= index {
				t.Fatalf("removal %d was confirmed after %d had committed", index, writer.removalCount)
			}
		})
	}
	s.loop.RunFor(time.Second)
	writer = s.claimRoom(t)
	for index := range identityCount {
		record := newRecord(fmt.Sprint("a/", index), "2")
		for offset, expected := range []bool{true, false} {
			if record.Token.IssueMillis = int64(identityCount + index + offset); writer.IsTokenRevoked(&record) != expected {
				t.Fatalf("IsTokenRevoked(%+v) is %t", record, !expected)
			}
		}
	}
	s.loop.RunFor(Retention + time.Second)
	s.setClock(writer, MinRemovalLifetime+time.Minute)
	for range 20 {
		writer.StageHeader()
		s.loop.RunFor(time.Second)
	}
	if actual := s.database.GetKeyCount(); actual != 3 {
		t.Fatalf("the store has %d keys, expected only the header, the clock and the first owner's tombstone", actual)
	}
}

func TestRemovalCommitsAfterEarlierChangesAndWithTheNextOne(t *testing.T) {
	for _, changesPerRemoval := range []int{1, 2, 7, maxBatchSize, 3 * maxBatchSize} {
		s := newUnreliableStore(1)
		writer := s.claimRoom(t)
		var versions []uint64
		for index := range 6 * maxBatchSize {
			if index%changesPerRemoval == 0 {
				versions = append(versions, writer.Staged.GetVersion())
				writer.StageCallResult(CommandID{CallID: uint64(index + 1)}, CallResult{Version: writer.Staged.GetVersion()})
			}
			// The later joins replace members.
			writer.StageJoin(newRecord(fmt.Sprint(index%100), fmt.Sprint(index)))
		}
		writer.HandleWrite = func() {
			version := writer.Committed.GetVersion()
			if expectedCount, _ := slices.BinarySearch(versions, version); len(writer.removals) != expectedCount {
				t.Fatalf("changesPerRemoval %d: version %d has %d removals, expected %d", changesPerRemoval, version, len(writer.removals), expectedCount)
			}
		}
		if s.loop.RunFor(time.Second); writer.Committed.GetVersion() != writer.Staged.GetVersion() {
			t.Fatalf("changesPerRemoval %d: the committed version is %d, expected %d", changesPerRemoval, writer.Committed.GetVersion(), writer.Staged.GetVersion())
		}
	}
}

func TestRemovalOutlastsLongTokens(t *testing.T) {
	const dayMillis = 24 * 3600 * 1000
	token := protocol.TokenPeriod{IssueMillis: dayMillis, ExpiryMillis: 366 * dayMillis}
	writer := newUnreliableStore(1).claimRoom(t)
	writer.StageRevocation("ada", token, 11*dayMillis)
	if actual, expected := writer.stagedRemovals[0].Expiry, writer.Clock.GetUpperBound()+365*dayMillis; actual != expected {
		t.Fatalf("Expiry is %d, expected %d", actual, expected)
	}
}

func TestSnapshotWithAnEqualHeaderOnlyAddsRemovals(t *testing.T) {
	left := []Removal{{Identity: "ada", LastIssueMillis: 2, Expiry: 3}, {Identity: "grace"}}
	right := []Removal{{Identity: "ada", LastIssueMillis: 1, Expiry: 4}, {Identity: "ada", RequestID: "1"}}
	expected := []Removal{{Identity: "ada", LastIssueMillis: 2, Expiry: 4}, right[1], left[1]}
	for _, pair := range [][2]Copy{{{Removals: left}, {Removals: right}}, {{Removals: right}, {Removals: left}}} {
		if actual := pair[0].ApplyDelta(pair[1].NewSnapshot()).Removals; !slices.Equal(actual, expected) {
			t.Fatalf("Removals is %+v, expected %+v", actual, expected)
		}
	}
}

func TestCancellationsAreKeptAndBoundedWhileTheStoreClockIsStopped(t *testing.T) {
	for identityCount, limit := range map[int]int{1: MaxIdentityCancellations, 100: MaxRoomCancellations} {
		s := newUnreliableStore(1)
		writer := s.claimRoom(t)
		s.setClock(writer, 0)
		for periodIndex, expected := range []int{limit, 0} {
			stagedCount := 0
			for stagedCount <= limit && writer.StageCancellation(fmt.Sprint(stagedCount%identityCount), fmt.Sprint(periodIndex, "/", stagedCount)) {
				stagedCount++
			}
			if stagedCount != expected {
				t.Fatalf("%d identities staged %d cancellations in period %d, expected %d", identityCount, stagedCount, periodIndex, expected)
			}
			s.loop.RunFor(Retention + time.Second)
		}
		if !writer.IsJoinCancelled("0", "0/0") {
			t.Fatal("the first cancellation has expired before the store clock reached its Expiry")
		}
	}
}

func TestRemovalsOfAnEarlierFormatKeepTheirWholeLifetime(t *testing.T) {
	const day = 24 * time.Hour
	for record, lifetime := range map[string]time.Duration{
		`{"identity":"ada","lastIssue":1000,"expiry":2592001000}`:        30 * day,
		`{"identity":"ada","lastIssue":1000,"expiry":31536001000}`:       365 * day,
		`{"identity":"ada","requestId":"1","lastIssue":0,"expiry":9000}`: Retention,
	} {
		s := newUnreliableStore(1)
		put := store.Operation{Kind: store.Put, Key: schema.GetRemovalPrefix(room) + "ada", Value: []byte(`{"format":1,"record":` + record + `}`)}
		s.database.Apply(store.Transaction{Then: []store.Operation{put}})
		writer := s.claimRoom(t)
		for elapsed, expected := range map[time.Duration]bool{lifetime - time.Second: true, lifetime + 2*time.Minute: false} {
			s.setClock(writer, elapsed)
			if actual := writer.IsTokenRevoked(new(newRecord("ada", "1"))) || writer.IsJoinCancelled("ada", "1"); actual != expected {
				t.Errorf("%s refuses the join after %s: %t, expected %t", record, elapsed, actual, expected)
			}
		}
	}
}

func TestDeltaHasOnlyTheNewRemovals(t *testing.T) {
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	s.setClock(writer, 0)
	var cursor DeltaCursor
	var copied *Copy
	removalIndex := 0
	replicateRemovals := func(count, expectedCount int) {
		t.Helper()
		for range count {
			removalIndex++
			writer.StageRevocation(fmt.Sprint(removalIndex), protocol.TokenPeriod{}, 1)
		}
		s.loop.RunFor(time.Second)
		delta := writer.TakeDelta(&cursor)
		if copied = copied.ApplyDelta(delta); len(delta.Removals) != expectedCount {
			t.Fatalf("the delta has %d removals, expected %d", len(delta.Removals), expectedCount)
		}
	}
	replicateRemovals(10, 10)
	replicateRemovals(1, 1)
	replicateRemovals(maxRecentRemovals+1, maxRecentRemovals+12)
	replicateRemovals(2, 2)
	if !slices.Equal(copied.Removals, writer.removals) {
		t.Fatalf("the copy has %d removals, expected the writer's %d", len(copied.Removals), len(writer.removals))
	}
	s.setClock(writer, MinRemovalLifetime+time.Minute)
	if replicateRemovals(1, 1); len(copied.Removals) != 1 {
		t.Fatalf("the copy has %d removals, expected only the unexpired one", len(copied.Removals))
	}
}
