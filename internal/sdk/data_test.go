package sdk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func newEcho(sequence uint32) protocol.ServerMessage {
	return protocol.ServerMessage{Data: &protocol.Data{From: ownID, Sequence: sequence, Index: 100 + uint64(sequence)}}
}

func (f *fixture) sendTexts(texts ...string) {
	f.t.Helper()
	for _, text := range texts {
		expectEqual(f.t, "SendData error", nil, f.client.SendData("", text, nil))
	}
}

func TestEachTransmissionNamesTheFirstPendingSequence(t *testing.T) {
	f := newJoinedFixture(t)
	f.sendTexts("a", "b")
	f.receive(newEcho(1))
	f.sendTexts("c")
	f.acknowledgeJoin()
	var actual []string
	for _, data := range getSent(f, getData) {
		actual = append(actual, fmt.Sprintf("%d/%d", data.Sequence, data.FirstPending))
	}
	expectEqual(t, "sequence/firstPending", "1/1 2/1 3/2 2/2 3/2", strings.Join(actual, " "))
}

func TestLeaveFollowsTheEchoFromANewOwner(t *testing.T) {
	f := newJoinedFixture(t)
	f.sendTexts("a")
	f.client.Leave()
	f.acknowledgeJoin()
	expectEqual(t, "transmissions", 2, len(getSent(f, getData)))
	expectEqual(t, "leaves before the echo", 0, len(getSent(f, getLeave)))
	f.receive(newEcho(1))
	expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{HasLeft: true}})
	expectEqual(t, "DataUnconfirmed events", 0, len(getEvents[DataUnconfirmed](f)))
}

func TestConfirmationWithoutTheDataRightReleasesTheLeave(t *testing.T) {
	f := newJoinedFixture(t)
	f.sendTexts("a")
	joined := protocol.Joined{MemberID: ownID, Rights: protocol.Rights{CanSubscribe: true}, IsProvisional: true}
	f.receive(protocol.ServerMessage{Joined: new(joined)})
	f.client.Leave()
	expectEqual(t, "DataUnconfirmed events before the confirmation", 0, len(getEvents[DataUnconfirmed](f)))
	joined.IsProvisional, joined.IsConfirmation = false, true
	f.receive(protocol.ServerMessage{Joined: &joined})
	expectEqual(t, "DataUnconfirmed events", 1, len(getEvents[DataUnconfirmed](f)))
	expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
}

func TestUnacknowledgedDataIsReportedBeforeClosed(t *testing.T) {
	f := newJoinedFixture(t)
	f.sendTexts("a", "b")
	f.receive(newEcho(1))
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, LeaveReason: protocol.LeaveRemoved, IsFatal: true}})
	event, _ := f.events[len(f.events)-2].(DataUnconfirmed)
	if len(event.Messages) != 1 || event.Messages[0].Text != "b" {
		t.Errorf("the event before Closed is %+v, expected DataUnconfirmed with the second message", f.events[len(f.events)-2])
	}
}

func TestDataGapIsReportedAndSetsTheResumeIndex(t *testing.T) {
	f := newJoinedFixture(t)
	f.receive(protocol.ServerMessage{Data: &protocol.Data{From: 1, Sequence: 1, Index: 90}})
	f.receive(protocol.ServerMessage{DataGap: &protocol.DataGap{Index: 40}})
	f.reconnect()
	expectEqual(t, "DataLost events", 1, len(getEvents[DataLost](f)))
	expectEqual(t, "DataIndex", 40, f.getConnection().sent[0].Resume.DataIndex)
}

func TestSendDataRefusesWhatCannotArriveIntact(t *testing.T) {
	f := newJoinedFixture(t)
	for expected, err := range map[string]error{
		"text is not valid UTF-8":   f.client.SendData("", "é"[:1], nil),
		`"\xff" is not valid UTF-8`: f.client.SendData("\xff", "", nil),
		"1001 members":              f.client.SendData("", "", make([]protocol.MemberID, protocol.MaxRecipientCount+1)),
		"contains 0":                f.client.SendData("", "", []protocol.MemberID{1, 0}),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	f.sendTexts("a")
	expectEqual(t, "first sequence", 1, getSent(f, getData)[0].Sequence)
}

func TestDataIsPacedByItsEncodedSize(t *testing.T) {
	f := newJoinedFixture(t)
	for range 100 {
		f.sendTexts(strings.Repeat("\x01", 2000))
	}
	for range 200 {
		f.receive(newEcho(uint32(len(getSent(f, getData)))))
		f.loop.RunFor(10 * time.Millisecond)
	}
	unitCount := 0
	for _, message := range f.getConnection().sent {
		unitCount += 1 + len(message.Encode())/2048
	}
	// A gateway allows 200 units at once, and 50 more each second.
	if unitCount < 150 || unitCount > 300 {
		t.Errorf("sent %d rate units in 2 s, expected 150 to 300", unitCount)
	}
}

func TestFragmentsFormOneMessageWithinAConnection(t *testing.T) {
	f := newJoinedFixture(t)
	expected := strings.Repeat("語", 5000)
	fragments := protocol.SplitMessage(protocol.ServerMessage{Data: &protocol.Data{From: 1, Sequence: 1, Text: expected}}.Encode())
	f.receive(protocol.ServerMessage{Fragment: &fragments[0]})
	f.reconnect()
	f.acknowledgeJoin()
	for _, fragment := range fragments {
		f.loop.RunFor(signallingTimeout - checkInterval)
		f.receive(protocol.ServerMessage{Fragment: &fragment})
	}
	expectEqual(t, "connection count", 2, len(f.connections))
	expectEqual(t, "text", expected, getEvents[DataReceived](f)[0].Data.Text)
}

func TestUnreliableDataIsNeverRepeatedAndLeavesHalfOfTheBurst(t *testing.T) {
	f := newJoinedFixture(t)
	for range 2 * requestBurst {
		expectEqual(t, "SendUnreliableData error", nil, f.client.SendUnreliableData("cursor", "1,2", nil))
	}
	sentCount := len(getSent(f, getData))
	if sentCount < requestBurst/3 || sentCount > requestBurst/2+1 {
		t.Fatalf("%d messages were sent, expected about %d", sentCount, requestBurst/2)
	}
	f.acknowledgeJoin()
	f.sendTexts("reliable")
	sent := getSent(f, getData)
	expectEqual(t, "transmissions", sentCount+1, len(sent))
	expectEqual(t, "sequence of the reliable message", 1, sent[sentCount].Sequence)
	expectEqual(t, "first message", `{"data":{"sequence":0,"topic":"cursor","text":"1,2","reliable":false}}`,
		string(protocol.ClientMessage{Data: &sent[0]}.Encode()))
	if err := f.client.SendUnreliableData("", strings.Repeat("x", protocol.MaxUnreliableDataBytes+1), nil); err == nil {
		t.Error("a text over MaxUnreliableDataBytes was accepted")
	}
}

func TestUnreliableDataIsDeliveredWithoutASequence(t *testing.T) {
	f := newJoinedFixture(t)
	f.receive(protocol.ServerMessage{Data: &protocol.Data{From: ownID + 1, Sequence: 5, Index: 9}})
	for range 2 {
		message, err := protocol.DecodeServerMessage(fmt.Appendf(nil, `{"data":{"from":%d,"sequence":0,"reliable":false}}`, ownID+1))
		expectEqual(t, "decoding error", nil, err)
		f.receive(*message)
	}
	expectEqual(t, "DataReceived events", 3, len(getEvents[DataReceived](f)))
	expectEqual(t, "data index", 9, f.client.requests.lastDataIndex)
}

func TestResetForgetsOnlyTheSendersWhoseIDsMayBeReused(t *testing.T) {
	f := newJoinedFixture(t)
	reset := &protocol.Joined{MemberID: ownID, Generation: "second", IsReset: true, CommonMemberID: ownID + 1}
	for _, expectedCount := range []int{2, 3, 3} {
		for _, sender := range []protocol.MemberID{ownID + 1, ownID + 2} {
			f.receive(protocol.ServerMessage{Data: &protocol.Data{From: sender, Sequence: 1, Index: 9}})
		}
		expectEqual(t, "DataReceived events", expectedCount, len(getEvents[DataReceived](f)))
		f.receive(protocol.ServerMessage{Joined: reset})
	}
}

func TestRefusalDropsOnlyAMessageThatWasSentOnce(t *testing.T) {
	f := newJoinedFixture(t)
	receiveRefusal := func(sequence uint32) {
		f.receive(protocol.ServerMessage{DataRefusal: &protocol.DataRefusal{Sequence: sequence, Error: protocol.Error{Code: protocol.ErrorRateLimited}}})
	}
	f.sendTexts("a", "b")
	receiveRefusal(1)
	f.receive(newEcho(2))
	f.sendTexts("c")
	f.acknowledgeJoin()
	receiveRefusal(3)
	var actual []string
	for _, data := range getSent(f, getData) {
		actual = append(actual, fmt.Sprintf("%d/%d/%t", data.Sequence, data.FirstPending, data.AcceptsRefusal))
	}
	expectEqual(t, "sequence/firstPending/acceptsRefusal", "1/1/true 2/1/false 2/2/false 3/3/true 3/3/false", strings.Join(actual, " "))
	refusals := getEvents[DataRefused](f)
	expectEqual(t, "refusals", 1, len(refusals))
	expectEqual(t, "refused text", "a", refusals[0].Data.Text)
}

func TestResumeThatPrecedesAnEchoIsRepeatedIfTheStoreMayHaveLostTheMessage(t *testing.T) {
	for name, test := range map[string]struct {
		joined     protocol.Joined
		isRepeated bool
	}{
		"same generation":  {protocol.Joined{MemberID: ownID}, false},
		"provisional":      {protocol.Joined{MemberID: ownID, IsProvisional: true}, true},
		"later generation": {protocol.Joined{MemberID: ownID, Generation: "second"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newJoinedFixture(t)
			f.sendTexts("a")
			f.client.signalling.dialGateway()
			f.connections[0].handler.HandleMessage(new(newEcho(1)))
			f.receive(protocol.ServerMessage{Joined: &test.joined})
			f.loop.RunFor(time.Millisecond)
			expectEqual(t, "second connection is closed", test.isRepeated, f.connections[1].isClosed)
			if test.isRepeated {
				expectEqual(t, "DataIndex", 101, f.connections[2].sent[0].Resume.DataIndex)
			}
		})
	}
}

func TestReplayedServerMessageIsDeliveredOnce(t *testing.T) {
	f := newJoinedFixture(t)
	receiveMessages := func(indexes ...uint64) {
		for _, index := range indexes {
			f.receive(protocol.ServerMessage{Data: &protocol.Data{Sequence: 1, Index: index}})
		}
	}
	receiveMessages(8, 9)
	// This answers a resume that was sent before those two arrived on the earlier connection.
	f.acknowledgeJoin()
	receiveMessages(8, 9, 10)
	f.receive(protocol.ServerMessage{DataGap: &protocol.DataGap{Index: 4}})
	receiveMessages(5)
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, Generation: "second", IsReset: true}})
	receiveMessages(2)
	var actual []uint64
	for _, event := range getEvents[DataReceived](f) {
		actual = append(actual, event.Data.Index)
	}
	expectEqual(t, "delivered indexes", "[8 9 10 5 2]", fmt.Sprint(actual))
}

func TestServerMessageUnderASecondIndexIsDeliveredOnce(t *testing.T) {
	f := newJoinedFixture(t)
	f.receive(protocol.ServerMessage{Data: &protocol.Data{Sequence: 1, Index: 8, RequestID: "first"}})
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, Generation: "second", IsReset: true}})
	f.receive(protocol.ServerMessage{Data: &protocol.Data{Sequence: 1, Index: 20, RequestID: "first"}})
	f.receive(protocol.ServerMessage{Data: &protocol.Data{Sequence: 2, Index: 21, RequestID: "second"}})
	// Its idempotency key has expired.
	f.receive(protocol.ServerMessage{Data: &protocol.Data{Sequence: 3, Index: 22, RequestID: "second"}})
	expectEqual(t, "deliveries", 3, len(getEvents[DataReceived](f)))
}

func TestBacklogWaitsForEchoesSoThatOtherRequestsPassIt(t *testing.T) {
	f := newJoinedFixture(t)
	text := strings.Repeat("x", 15_000)
	f.sendTexts(text, text, text, text)
	expectEqual(t, "transmissions without an echo", 2, len(getSent(f, getData)))
	f.receive(newEcho(1))
	expectEqual(t, "transmissions after one", 3, len(getSent(f, getData)))
}

func TestClientDialsAgainOnlyIfItsMessageHasNotReachedTheGateway(t *testing.T) {
	for inputAgeMillis, expectedCount := range map[int64]int{2400: 1, 2600: 2} {
		f := newJoinedFixture(t)
		f.sendTexts("a")
		f.loop.RunFor(2500 * time.Millisecond)
		f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true, InputAgeMillis: inputAgeMillis}})
		expectEqual(t, fmt.Sprint("connections at an input age of ", inputAgeMillis), expectedCount, len(f.connections))
	}
}

func TestLeftErrorWithADataGapIsReported(t *testing.T) {
	f := newJoinedFixture(t)
	f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, IsFatal: true, HasDataGap: true}})
	expectEqual(t, "DataLost events", 1, len(getEvents[DataLost](f)))
}
