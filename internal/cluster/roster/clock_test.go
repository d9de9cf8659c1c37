package roster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

var clockSkews = []time.Duration{-time.Hour, 0, time.Hour}

// moveToHost continues on a host whose clock is ahead by skew.
func (s *unreliableStore) moveToHost(skew time.Duration) {
	s.loop = eventloop.New(s.loop.Now().Add(skew))
}

func TestLogRetentionIgnoresClockSkew(t *testing.T) {
	for _, skew := range clockSkews {
		s := newUnreliableStore(1)
		s.moveToHost(100 * time.Hour)
		var writer *Writer
		// No owner keeps the room for as long as Retention.
		for ownerIndex := range 20 {
			writer = s.claimRoom(t)
			writer.StageLeave(writer.StageJoin(newRecord(fmt.Sprint(ownerIndex), "1")), protocol.LeaveRequested)
			s.loop.SetWallOffset(-skew)
			s.loop.RunFor(Retention/4 - time.Second)
			writer.StageJoin(newRecord("other", fmt.Sprint(ownerIndex)))
			s.loop.RunFor(10 * time.Millisecond)
			s.moveToHost(skew)
		}
		for identity, expected := range map[string]bool{"15": false, "16": true} {
			if actual := writer.Committed.FindRequest(identity, "1") != 0; actual != expected {
				t.Errorf("skew %s: log has the join of %q: expected %t, actual %t", skew, identity, expected, actual)
			}
		}
	}
}

func TestClaimWaitsForRestorationWhateverTheClockSkew(t *testing.T) {
	for _, skew := range clockSkews {
		for _, expected := range []error{nil, ErrIncomplete} {
			s := newUnreliableStore(1)
			s.moveToHost(100 * time.Hour)
			header := Header{Room: room, IsIncomplete: true, WriteTime: s.loop.Now()}
			writeStep := func() {
				header.WriteTime++
				header.encode()
				s.database.Apply(store.Transaction{Then: []store.Operation{header.newPut()}})
			}
			writeStep()
			s.moveToHost(skew)
			if expected != nil {
				s.loop.RunAfter(incompleteTimeout/2, writeStep)
			}
			actual := errors.New("Claim has not returned")
			Claim(s.loop, s, header, Grant{Address: "node", Epoch: 1}, func(_ *Writer, err error) { actual = err })
			s.loop.RunFor(2 * incompleteTimeout)
			if !errors.Is(actual, expected) {
				t.Errorf("skew %s: expected error %v, actual %v", skew, expected, actual)
			}
		}
	}
}

func TestChangesCarryTheCorrectedWallTime(t *testing.T) {
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	s.loop.SetWallOffset(6 * time.Minute)
	writer.StageJoin(newRecord("ada", "1"))
	if changes, _ := writer.Staged.GetChanges(0); changes[0].Time != s.loop.GetWallTime() {
		t.Errorf("change has Time %d, expected %d", changes[0].Time, s.loop.GetWallTime())
	}
}
