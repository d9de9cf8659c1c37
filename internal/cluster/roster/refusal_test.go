package roster

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// memstore panics at a transaction that puts and deletes one key, which etcd refuses.
func TestAttemptsOfAMemberIDThatASectionGetsAgainCommit(t *testing.T) {
	const memberID = 5
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	for index, requestID := range []string{"before-the-loss", "after-the-loss"} {
		record := newRecord("alice", requestID)
		record.ID = memberID
		writer.StageFeed(FeedPosition{Epoch: 1, Revision: uint64(index + 1)}, []Record{record}, RoomMutes{})
		s.loop.RunFor(time.Second)
		writer.StageAttempts(Attempts{MemberID: memberID, Latest: uint32(3 - index)})
		writer.StageHeader()
		s.loop.RunFor(time.Second)
	}
	writer.StageHeader()
	s.loop.RunFor(time.Second)
	if actual := s.claimRoom(t).GetAttempts(memberID).Latest; actual != 2 {
		t.Errorf("the stored attempt is %d, expected 2", actual)
	}
}

type refusingStore struct {
	store.Store
	callCount int
}

func (s *refusingStore) Execute(_ store.Transaction, done func(store.Result, error)) {
	s.callCount++
	done(store.Result{}, store.ErrRefused)
}

func TestRefusedTransactionEndsItsWriter(t *testing.T) {
	s, target, isFenced := newUnreliableStore(1), &refusingStore{}, false
	writer := s.claimRoom(t)
	writer.store, writer.HandleFenced = target, func(Grant) { isFenced = true }
	writer.StageJoin(newRecord("alice", "join"))
	s.loop.RunFor(time.Second)
	if !isFenced || target.callCount != 1 {
		t.Errorf("isFenced is %t after %d calls, expected true after 1", isFenced, target.callCount)
	}
}
