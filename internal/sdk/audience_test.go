package sdk

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestRangeSkipsOnlyTheVersionsOfTheAudience(t *testing.T) {
	f := newJoinedFixture(t)
	receiveJoin := func(id protocol.MemberID, version uint64, covered protocol.VersionRange) {
		change := protocol.RosterChange{Version: version, Kind: protocol.ChangeJoin, Member: protocol.Member{ID: id}}
		f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}, Range: covered}})
	}
	receiveJoin(5, 5, protocol.VersionRange{After: 2, Through: 7})
	receiveJoin(5, 5, protocol.VersionRange{After: 2, Through: 7})
	// Member 3 is promoted.
	receiveJoin(3, 9, protocol.VersionRange{After: 7, Through: 9})
	receiveJoin(12, 12, protocol.VersionRange{After: 10, Through: 12})
	f.receive(protocol.ServerMessage{Audience: &protocol.Audience{Count: 4}})

	members, version := f.client.GetRoster()
	var ids []protocol.MemberID
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	expectEqual(t, "member IDs", "[1 2 3 5]", fmt.Sprint(ids))
	expectEqual(t, "version", 9, version)
	expectEqual(t, "syncs", 1, len(getSent(f, func(message *protocol.ClientMessage) *protocol.Sync { return message.Sync })))
	expectEqual(t, "count", 4, getEvents[AudienceChanged](f)[0].Audience.Count)
}
