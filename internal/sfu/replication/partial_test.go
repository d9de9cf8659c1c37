package replication_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/protocol"
)

func TestSnapshotInPartsTakesEffectWithItsLastPart(t *testing.T) {
	replica := replication.NewReplica(mediaplane.RoomKey{Epoch: 2}, func(mediaplane.Command) {}, func(*wire.StandbyPath) {})
	for index, step := range []struct {
		message         wire.Replication
		ids             []protocol.MemberID
		expectedVersion uint64
		expectedCount   int
	}{
		{wire.Replication{IsSnapshot: true, RosterVersion: 3}, []protocol.MemberID{1, 2, 3}, 3, 3},
		// Member 2 has left, and member 3 is in the next part.
		{wire.Replication{IsSnapshot: true, IsPartial: true, RosterVersion: 5}, []protocol.MemberID{1}, 3, 3},
		{wire.Replication{IsPartial: true, RosterVersion: 5}, []protocol.MemberID{3, 5}, 3, 4},
		{wire.Replication{RosterVersion: 5}, nil, 5, 3},
		{wire.Replication{RosterVersion: 5}, nil, 5, 3},
	} {
		for _, id := range step.ids {
			var state wire.MemberState
			state.Record.ID = id
			step.message.Members = append(step.message.Members, state)
		}
		replica.Apply(&step.message, 1)
		version, count := replica.GetStatus().RosterVersion, replica.CountLocalMembers()
		if version != step.expectedVersion || count != step.expectedCount {
			t.Fatalf("step %d: version %d with %d members, expected %d with %d",
				index, version, count, step.expectedVersion, step.expectedCount)
		}
	}
	if replica.GetMember(2) != nil {
		t.Fatal("the replica has member 2, which the snapshot lacks")
	}
}
