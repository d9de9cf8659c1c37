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
