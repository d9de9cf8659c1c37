package roster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

func TestRemovalsCommitBeforeTheirCallbacksAndExpire(t *testing.T) {
	const identityCount = 3 * maxBatchSize
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	// The second half repeats the identities, and has no leave.
	for index := range 2 * identityCount {
		record := newRecord(fmt.Sprint("a/", index%identityCount), "1")
		if index < identityCount {
			writer.StageLeave(writer.StageJoin(record), protocol.LeaveRemoved)
		}
		writer.StageRemoval(NewRemoval(record.Identity, record.Token, int64(index)))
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
	s.loop.RunFor(MinRemovalLifetime + time.Second)
	for range 20 {
		writer.StageHeader()
		s.loop.RunFor(time.Second)
	}
	if actual := s.database.GetKeyCount(); actual != 1 {
		t.Fatalf("the store has %d keys, expected only the header", actual)
	}
}

func TestRemovalOutlastsLongTokens(t *testing.T) {
	const dayMillis = 24 * 3600 * 1000
	token := protocol.TokenPeriod{IssueMillis: dayMillis, ExpiryMillis: 366 * dayMillis}
	if actual, expected := NewRemoval("ada", token, 11*dayMillis).ExpiryMillis, int64(376*dayMillis); actual != expected {
		t.Fatalf("ExpiryMillis is %d, expected %d", actual, expected)
	}
}

func TestSnapshotWithAnEqualHeaderOnlyAddsRemovals(t *testing.T) {
	left := []Removal{{Identity: "ada", LastIssueMillis: 2, ExpiryMillis: 3}, {Identity: "grace"}}
	right := []Removal{{Identity: "ada", LastIssueMillis: 1, ExpiryMillis: 4}, {Identity: "ada", RequestID: "1"}}
	expected := []Removal{{Identity: "ada", LastIssueMillis: 2, ExpiryMillis: 4}, right[1], left[1]}
	for _, pair := range [][2]Copy{{{Removals: left}, {Removals: right}}, {{Removals: right}, {Removals: left}}} {
		if actual := pair[0].ApplyDelta(pair[1].NewSnapshot()).Removals; !slices.Equal(actual, expected) {
			t.Fatalf("Removals is %+v, expected %+v", actual, expected)
		}
	}
}

func TestCancellationsAreKeptAndBoundedWhileTheExpiryClockIsStopped(t *testing.T) {
	for identityCount, limit := range map[int]int{1: MaxIdentityCancellations, 100: MaxRoomCancellations} {
		s := newUnreliableStore(1)
		writer := s.claimRoom(t)
		writer.GetExpiryClock = func() eventloop.Time { return 0 }
		for periodIndex, expected := range []int{limit, limit, limit, limit, 0} {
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
			t.Fatal("the first cancellation has expired before the expiry clock reached its ExpiryMillis")
		}
	}
}
