package roster

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"
	"time"
)

func TestClaimListsTheReplacedHoldersInItsOwnWrite(t *testing.T) {
	s := newUnreliableStore(1)
	previous := s.claimRoom(t)
	previous.SetLostHolders([]string{"lost"})
	previous.StageStandbys(previous.IssueGrant("standby", 1), Grant{})
	s.loop.RunFor(time.Second)
	if actual, expected := s.claimRoom(t).GetHeader().LostHolders, []string{"lost", "node", "standby"}; !slices.Equal(actual, expected) {
		t.Fatalf("LostHolders is %q, expected %q", actual, expected)
	}
}

func TestLostHoldersStayUnknownAfterAnOlderProgramsWrite(t *testing.T) {
	s := newUnreliableStore(1)
	older := s.claimRoom(t)
	older.stagedHeader.LostHolders = nil
	older.StageHeader()
	s.loop.RunFor(time.Second)
	writer := s.claimRoom(t)
	writer.SetLostHolders([]string{"lost"})
	writer.StageHeader()
	s.loop.RunFor(time.Second)
	if actual := writer.GetHeader().LostHolders; actual != nil {
		t.Fatalf("LostHolders is %q, expected nil", actual)
	}
}

func TestEmptyLostHoldersStayKnownInAStandbysCopy(t *testing.T) {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(newUnreliableStore(1).claimRoom(t).TakeDelta(&DeltaCursor{})); err != nil {
		t.Fatal(err)
	}
	var delta Delta
	if err := gob.NewDecoder(&buffer).Decode(&delta); err != nil {
		t.Fatal(err)
	}
	if copied := (*Copy)(nil).ApplyDelta(&delta); copied.Header.LostHolders == nil {
		t.Fatal("LostHolders is nil, expected an empty list")
	}
}
