package sdk

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func receiveOwnChange(f *fixture, version uint64, kind protocol.ChangeKind, publishing protocol.Publishing) {
	change := protocol.RosterChange{Version: version, Kind: kind, Member: protocol.Member{ID: ownID, Publishing: publishing}}
	f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}}})
}

func expectApplied(f *fixture, expected ...protocol.Applied) {
	f.t.Helper()
	actual := getSent(f, func(message *protocol.ClientMessage) *protocol.Applied { return message.Applied })
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("sent Applied %+v, expected %+v", actual, expected)
	}
}

func TestAppliedFollowsJoinedMuteAndRemoval(t *testing.T) {
	f := newJoinedFixture(t)
	receiveOwnChange(f, 3, protocol.ChangeUpdate, protocol.Publishing{})
	receiveOwnChange(f, 4, protocol.ChangeLeave, protocol.Publishing{})
	expectApplied(f,
		protocol.Applied{RosterVersion: 2, IsConfirmed: true}, protocol.Applied{RosterVersion: 3, IsConfirmed: true}, protocol.Applied{RosterVersion: 4, HasLeft: true})
}

func TestMuteThatCrossesAnUpdateIsAcknowledgedOnlyOnceTheSourceIsOff(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SetPublishing(protocol.Publishing{Microphone: true, Camera: true})
	receiveOwnChange(f, 3, protocol.ChangeUpdate, protocol.Publishing{Microphone: true})
	expectApplied(f, protocol.Applied{RosterVersion: 2, IsConfirmed: true})
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 1, RosterVersion: 3}})
	expectEqual(t, "camera", false, f.client.publishing.Camera)
	expectApplied(f, protocol.Applied{RosterVersion: 2, IsConfirmed: true}, protocol.Applied{RosterVersion: 3, IsConfirmed: true})
}

func TestProvisionalJoinedIsReportedAndKeepsTheToken(t *testing.T) {
	f := newJoinedFixture(t)
	getToken := func() string {
		f.reconnect()
		return f.getConnection().sent[0].Resume.ResumeToken
	}
	joined := protocol.Joined{MemberID: ownID, ResumeToken: "earlier", RosterVersion: 2, IsProvisional: true}
	f.reconnect()
	f.receive(protocol.ServerMessage{Joined: new(joined)})
	expectApplied(f)
	expectEqual(t, "token after a provisional Joined", "resume", getToken())
	f.client.SetSubscription(protocol.Subscription{})
	f.receive(protocol.ServerMessage{Joined: new(joined)})
	joined.ResumeToken, joined.IsProvisional, joined.IsConfirmation = "later", false, true
	f.receive(protocol.ServerMessage{Joined: &joined})
	expectApplied(f, protocol.Applied{RosterVersion: 2, IsConfirmed: true})
	subscriptions := getSent(f, func(message *protocol.ClientMessage) *protocol.Subscription { return message.Subscribe })
	expectEqual(t, "subscription count", 1, len(subscriptions))
	expectEqual(t, "token after the confirmation", "later", getToken())
	if actual, expected := getEvents[MembershipChanged](f), []MembershipChanged{{false}, {true}}; !slices.Equal(actual, expected) {
		t.Fatalf("the events are %v, expected %v", actual, expected)
	}
}

func TestStoreOutageIsReportedFromHeartbeatsThatReachTheOwner(t *testing.T) {
	f := newJoinedFixture(t)
	for _, heartbeat := range []protocol.Heartbeat{
		{IsOwnerAlive: true}, {IsOwnerAlive: true, IsStoreDown: true}, {IsOwnerDown: true}, {IsOwnerNew: true, IsStoreDown: true}, {IsOwnerAlive: true},
	} {
		f.receive(protocol.ServerMessage{Heartbeat: &heartbeat})
	}
	if actual, expected := getEvents[StoreChanged](f), []StoreChanged{{false}, {true}}; !slices.Equal(actual, expected) {
		t.Fatalf("the events are %v, expected %v", actual, expected)
	}
}
