package sdk

import (
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestResetReplacesLaterRoster(t *testing.T) {
	f := newJoinedFixture(t)
	receiveJoin := func(version uint64, identity string) {
		member := protocol.Member{ID: protocol.MemberID(version), Identity: identity}
		f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{{Version: version, Kind: protocol.ChangeJoin, Member: member}}}})
		f.receive(protocol.ServerMessage{Data: &protocol.Data{From: member.ID, Sequence: 1, Text: identity}})
	}
	receiveJoin(3, "guest")
	f.reconnect()
	// The restored entry is from before the client turned its camera off and its microphone on.
	own := protocol.Member{ID: ownID, Identity: "bob", Publishing: protocol.Publishing{Camera: true}}
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, Members: []protocol.Member{own}, RosterVersion: 2, IsReset: true}})
	receiveJoin(3, "carol")

	expectEqual(t, "RosterReplaced events", 1, len(getEvents[RosterReplaced](f)))
	expectEqual(t, "members", 2, len(f.client.roster.members))
	expectEqual(t, "last member", "carol", f.client.roster.members[1].Identity)
	expectEqual(t, "data messages", 2, len(getEvents[DataReceived](f)))
	updates := getSent(f, func(message *protocol.ClientMessage) *protocol.Update { return message.Update })
	expectEqual(t, "updates", 1, len(updates))
	expectEqual(t, "announced sources", protocol.Publishing{Microphone: true}, updates[0].Publishing)
}
