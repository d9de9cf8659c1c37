package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

func TestLogRetentionIgnoresClockSkew(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		s := newUnreliableStore(1)
		s.loop.RunFor(100 * time.Hour)
		var writer *Writer
		// No owner keeps the room for as long as Retention, and each has another clock.
		for ownerIndex := range 20 {
			writer = s.claimRoom(t)
			writer.StageLeave(writer.StageJoin(newRecord(fmt.Sprint(ownerIndex), "1")), protocol.LeaveRequested)
			s.loop.SetWallOffset(-skew)
			s.loop.RunFor(Retention/4 - time.Second)
			writer.StageHeader()
			s.loop.RunFor(10 * time.Millisecond)
			s.loop = eventloop.New(s.loop.Now().Add(skew))
		}
		for identity, expected := range map[string]bool{"15": false, "16": true} {
			if actual := writer.Committed.FindRequest(identity, "1") != 0; actual != expected {
				t.Errorf("skew %s: log has the join of %q: expected %t, actual %t", skew, identity, expected, actual)
			}
		}
	}
}

func TestRetentionCountsFromTheCommit(t *testing.T) {
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	// The first copy may commit, but the writer learns of that only when the store answers.
	s.timeoutShare = 1
	writer.StageJoin(newRecord("ada", "1"))
	s.loop.RunFor(Retention + time.Minute)
	s.timeoutShare = 0
	s.loop.RunFor(Retention - time.Minute)
	writer.StageHeader()
	s.loop.RunFor(time.Second)
	if _, isComplete := writer.Committed.GetChanges(0); !isComplete {
		t.Fatal("the change left the log within Retention of its commit")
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
