package sdk

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func getData(message *protocol.ClientMessage) *protocol.Data   { return message.Data }
func getLeave(message *protocol.ClientMessage) *protocol.Leave { return message.Leave }

func newChanges(versions ...uint64) protocol.ServerMessage {
	changes := &protocol.RosterChanges{}
	for _, version := range versions {
		changes.Changes = append(changes.Changes, protocol.RosterChange{
			Version: version, Kind: protocol.ChangeJoin, Member: protocol.Member{ID: protocol.MemberID(version)},
		})
	}
	return protocol.ServerMessage{Roster: changes}
}

func TestRefusedJoinRepeatsRequestIDAfterRetryTime(t *testing.T) {
	f := newFixture(t)
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorNoCapacity, IsFatal: true, RetryAfterMillis: 1500}})
	f.loop.RunFor(2 * time.Second)
	expectEqual(t, "connection count", 2, len(f.connections))
	first, second := f.connections[0], f.connections[1]
	if delay := second.dialTime.Sub(first.dialTime); delay < 1500*time.Millisecond {
		t.Errorf("retry after %s, expected at least 1.5s", delay)
	}
	expectEqual(t, "RequestID", first.sent[0].Join.RequestID, second.sent[0].Join.RequestID)
	expectEqual(t, "Attempt", 2, second.sent[0].Join.Attempt)
}

func TestInvalidTokenClosesWithoutRetry(t *testing.T) {
	f := newFixture(t)
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorTokenExpired, IsFatal: true}})
	f.loop.RunFor(time.Minute)
	expectEqual(t, "connection count", 1, len(f.connections))
	expectEqual(t, "error code", protocol.ErrorTokenExpired, getEvents[Closed](f)[0].Error.Code)
}

func TestSilentGatewayIsReplacedAndIgnored(t *testing.T) {
	f := newJoinedFixture(t)
	f.receive(newChanges(3))
	f.loop.RunFor(signallingTimeout + time.Millisecond)
	expectEqual(t, "old connection is closed", true, f.connections[0].isClosed)
	expectEqual(t, "resume", protocol.Resume{ResumeToken: "resume", Attempt: 2, RosterVersion: 3, AcceptsBeacon: true, AcceptsFragments: true}, *f.getConnection().sent[0].Resume)
	f.connections[0].handler.HandleMessage(&protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, IsFatal: true}})
	expectEqual(t, "Closed events", 0, len(getEvents[Closed](f)))
}

func TestRosterGapIsFetchedAndDuplicatesAreSkipped(t *testing.T) {
	f := newJoinedFixture(t)
	snapshot, _ := f.client.GetRoster()
	f.receive(newChanges(3, 5))
	f.receive(newChanges(6))
	syncs := getSent(f, func(message *protocol.ClientMessage) *protocol.Sync { return message.Sync })
	expectEqual(t, "syncs", "[{3 true}]", fmt.Sprint(syncs))
	f.receive(newChanges(3, 4, 5, 6))
	var versions []uint64
	for _, event := range getEvents[RosterChanged](f) {
		versions = append(versions, event.Change.Version)
	}
	expectEqual(t, "versions", "[3 4 5 6]", fmt.Sprint(versions))
	members, _ := f.client.GetRoster()
	expectEqual(t, "member count", 6, len(members))
	expectEqual(t, "member count of the earlier snapshot", 2, len(snapshot))
}

func TestOnlyUnechoedDataIsRepeated(t *testing.T) {
	f := newJoinedFixture(t)
	for _, text := range []string{"a", "b", "c"} {
		expectEqual(t, "SendData error", nil, f.client.SendData("", text, nil))
	}
	f.receive(protocol.ServerMessage{Data: &protocol.Data{From: ownID, Sequence: 1, Index: 7}})
	f.reconnect()
	expectEqual(t, "DataIndex", 7, f.getConnection().sent[0].Resume.DataIndex)
	f.acknowledgeJoin()
	repeated := getSent(f, getData)
	expectEqual(t, "repeated count", 2, len(repeated))
	expectEqual(t, "repeated texts", "bc", repeated[0].Text+repeated[1].Text)
}

func TestRepeatedDataIsDeliveredOnce(t *testing.T) {
	f := newJoinedFixture(t)
	for _, sequence := range []uint32{1, 2, 1, 2, 3} {
		f.receive(protocol.ServerMessage{Data: &protocol.Data{From: 1, Sequence: sequence}})
	}
	expectEqual(t, "delivered count", 3, len(getEvents[DataReceived](f)))
}

func TestDataIsPacedAndLeaveFollowsIt(t *testing.T) {
	f := newJoinedFixture(t)
	for range requestBurst + 40 {
		expectEqual(t, "SendData error", nil, f.client.SendData("", "x", nil))
	}
	f.client.Leave()
	expectEqual(t, "burst", requestBurst+1, len(getSent(f, getData)))
	expectEqual(t, "early leaves", 0, len(getSent(f, getLeave)))
	f.loop.RunFor(41 * requestInterval)
	expectEqual(t, "data count", requestBurst+40, len(getSent(f, getData)))
	f.receive(protocol.ServerMessage{Data: &protocol.Data{From: ownID, Sequence: requestBurst + 39}})
	expectEqual(t, "leaves before the last echo", 0, len(getSent(f, getLeave)))
	f.receive(protocol.ServerMessage{Data: &protocol.Data{From: ownID, Sequence: requestBurst + 40}})
	expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
}

func TestSendDataAcceptsMarkupOfTheMaximumSize(t *testing.T) {
	if err := newJoinedFixture(t).client.SendData("", strings.Repeat("<", protocol.MaxDataBytes), nil); err != nil {
		t.Error(err)
	}
}

func TestSendDataRefusesWhatTheServerWould(t *testing.T) {
	f := newJoinedFixture(t)
	for name, text := range map[string]string{"long": strings.Repeat("x", protocol.MaxDataBytes+1), "escaped": strings.Repeat("\x01", protocol.MaxDataBytes)} {
		if err := f.client.SendData("", text, nil); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("SendData(%s text): expected an error that names the limit, actual %v", name, err)
		}
	}
	var err error
	for range maxPendingData + 1 {
		err = f.client.SendData("", "x", nil)
	}
	expectEqual(t, "is ErrDataBacklog", true, errors.Is(err, ErrDataBacklog))
}

func TestLeaveCompletesAJoinInFlight(t *testing.T) {
	f := newFixture(t)
	f.client.Leave()
	f.reconnect()
	f.acknowledgeJoin(protocol.Member{ID: ownID})
	expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
	f.reconnect()
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, IsFatal: true, RosterVersion: 3}})
	expectEqual(t, "acknowledgement", protocol.Ack{HasLeft: true, RosterVersion: 3}, getEvents[Acknowledged](f)[0].Ack)
	expectEqual(t, "last event", Event(Closed{}), f.events[len(f.events)-1])
}

func TestServerMuteTurnsSourceOffButOwnOldUpdateDoesNot(t *testing.T) {
	f := newJoinedFixture(t)
	receiveUpdate := func(version uint64, publishing protocol.Publishing) {
		change := protocol.RosterChange{Version: version, Kind: protocol.ChangeUpdate, Member: protocol.Member{ID: ownID, Publishing: publishing}}
		f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}}})
	}
	isOn := protocol.Publishing{Microphone: true}
	f.client.SetPublishing(protocol.Publishing{})
	f.client.SetPublishing(isOn)
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 2, RosterVersion: 4}})
	receiveUpdate(3, protocol.Publishing{})
	receiveUpdate(4, isOn)
	expectEqual(t, "publishing after own updates", isOn, f.client.publishing)
	receiveUpdate(5, protocol.Publishing{Camera: true})
	expectEqual(t, "publishing after the mute", protocol.Publishing{}, f.client.publishing)
}

func TestJoinedMayOutlastTheAttachTimeoutWhileItsFragmentsArrive(t *testing.T) {
	f := newFixture(t)
	joined := &protocol.Joined{MemberID: ownID, RosterVersion: 1, Members: []protocol.Member{{ID: ownID, Name: strings.Repeat("x", 8*protocol.FragmentBytes)}}}
	for _, fragment := range protocol.SplitMessage(protocol.ServerMessage{Joined: joined}.Encode()) {
		f.loop.RunFor(signallingTimeout - checkInterval)
		f.receive(protocol.ServerMessage{Fragment: &fragment})
	}
	expectEqual(t, "connection count", 1, len(f.connections))
	expectEqual(t, "member ID", ownID, f.client.GetMemberID())
}
