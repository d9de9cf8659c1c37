package sdk

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func getUpdate(message *protocol.ClientMessage) *protocol.Update   { return message.Update }
func getCommand(message *protocol.ClientMessage) *protocol.Command { return message.Command }

// receiveUpdate delivers change as the next version.
func (f *fixture) receiveUpdate(change protocol.RosterChange) {
	change.Version, change.Kind = f.client.roster.version+1, protocol.ChangeUpdate
	f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}}})
}

func TestServerMuteTurnsSourceOffButOwnOldUpdateDoesNot(t *testing.T) {
	f := newJoinedFixture(t)
	isOn := protocol.Publishing{Microphone: true, Camera: true}
	f.client.SetPublishing(protocol.Publishing{})
	f.client.SetPublishing(isOn)
	f.receiveUpdate(protocol.RosterChange{Member: protocol.Member{ID: ownID}})
	expectEqual(t, "publishing after the own update", isOn, f.client.publishing)
	muted := &protocol.Publishing{Microphone: true}
	f.receiveUpdate(protocol.RosterChange{Member: protocol.Member{ID: ownID}, Muted: muted})
	f.reconnect()
	f.acknowledgeJoin()
	expected := protocol.Update{Sequence: 3, Publishing: protocol.Publishing{Camera: true}, RosterVersion: 4}
	expectEqual(t, "publishing after the mute", expected.Publishing, f.client.publishing)
	expectEqual(t, "repeated update", expected, getSent(f, getUpdate)[0])
}

func TestPromotionTurnsNoSourceOn(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SetSubscription(protocol.Subscription{})
	f.receiveUpdate(protocol.RosterChange{Member: protocol.Member{ID: ownID}, HasNewRights: true})
	f.client.SetPublishing(protocol.Publishing{Camera: true})
	expectEqual(t, "refusal", protocol.ErrorForbidden, getEvents[Refused](f)[0].Error.Code)
	rights := protocol.Rights{CanPublish: true, CanSubscribe: true}
	f.receiveUpdate(protocol.RosterChange{Member: protocol.Member{ID: ownID, Rights: rights}, HasNewRights: true})
	subscriptions := getSent(f, func(m *protocol.ClientMessage) *protocol.Subscription { return m.Subscribe })
	expectEqual(t, "subscription count", 2, len(subscriptions))
	expectEqual(t, "update count", 0, len(getSent(f, getUpdate)))
	expectEqual(t, "publishing", protocol.Publishing{}, f.client.publishing)
}

func TestProvisionalUpdateIsReportedOnce(t *testing.T) {
	f := newJoinedFixture(t)
	camera := protocol.Publishing{Camera: true}
	provisional := &protocol.Provisional{Members: []protocol.MemberPublishing{{ID: 1, Publishing: camera}}}
	f.receive(protocol.ServerMessage{Provisional: provisional})
	expectEqual(t, "publishing", camera, f.client.ListMembers()[0].Publishing)
	for _, publishing := range []protocol.Publishing{{Screen: true}, camera} {
		f.receiveUpdate(protocol.RosterChange{Member: protocol.Member{ID: 1, Publishing: publishing}})
	}
	f.receive(protocol.ServerMessage{Provisional: &protocol.Provisional{}})
	expectEqual(t, "PublishingChanged count", 1, len(getEvents[PublishingChanged](f)))
}

func TestOwnMessagesAndGapsAreReportedInTheRoomsOrder(t *testing.T) {
	f := newJoinedFixture(t)
	expectEqual(t, "SendData error", nil, f.client.SendData("", "own", nil))
	f.events = nil
	echo := protocol.ServerMessage{Data: &protocol.Data{From: ownID, Sequence: 1, Index: 2}}
	for _, message := range []protocol.ServerMessage{
		{Data: &protocol.Data{From: 1, Sequence: 1, Index: 1}}, echo, echo, {DataGap: &protocol.DataGap{Index: 9}},
	} {
		f.receive(message)
	}
	var types []string
	for _, event := range f.events {
		types = append(types, fmt.Sprintf("%T", event))
	}
	expectEqual(t, "events", "[sdk.DataReceived sdk.DataSent sdk.DataLost]", fmt.Sprint(types))
	f.reconnect()
	expectEqual(t, "DataIndex", 9, f.getConnection().sent[0].Resume.DataIndex)
}

func TestOnlyUnansweredRequestsAreRepeated(t *testing.T) {
	f := newJoinedFixture(t)
	var results []error
	for range 3 {
		f.client.SendCommand(protocol.Command{}, func(err error) { results = append(results, err) })
	}
	expectEqual(t, "SendData error", nil, f.client.SendData("", "refused", nil))
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorNotFound, CommandSequence: 3}})
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorForbidden, DataSequence: 1}})
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{CommandSequence: 2}})
	expectEqual(t, "results", "[not-found:  <nil>]", fmt.Sprint(results))
	f.reconnect()
	f.acknowledgeJoin()
	expectEqual(t, "repeated data count", 0, len(getSent(f, getData)))
	expectEqual(t, "repeated command count", 1, len(getSent(f, getCommand)))
	expectEqual(t, "repeated sequence", 1, getSent(f, getCommand)[0].Sequence)
}
