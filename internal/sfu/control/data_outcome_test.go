package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestQueryOfADemotedSenderNamesItsFirstUnstoredMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{DataRates: scarceBytes})
	clients := c.StartRoom(room, 2)
	sender, receiver := clients[0], clients[1]
	sender.ExpectsOtherRights = true
	// These wait for the budget, and so commit after the demotion.
	expected := sendNumberedData(c, sender, largestText[:8000], 5, 30*time.Millisecond)
	command := protocol.Command{Action: protocol.ActionDemote, Identity: sender.Claims.Identity, Rights: protocol.Rights{CanSendData: true}}
	gateway := c.Gateways[0]
	gateway.Run(func() { gateway.Gateway.RunCommand(room, command, controltest.MapPending(func(*protocol.Error) {})) })
	c.WaitUntil(time.Second, "the sender is demoted", func() bool { return !sender.Rights.CanSendData })
	sender.SendData("forbidden")
	sender.Send(protocol.ClientMessage{Data: &protocol.Data{Sequence: 6, IsQuery: true}})
	if len(receiver.Data) == len(expected) {
		t.Fatal("every message is delivered, expected some that wait")
	}
	c.WaitUntil(10*time.Second, "the query is answered", func() bool { return len(sender.DataRefusals) > 0 })
	c.Loop.RunFor(10 * time.Millisecond)
	checkDataTexts(t, expected, receiver)
	if refusal := sender.DataRefusals[0]; refusal.Sequence != 6 || refusal.Error.Code != protocol.ErrorForbidden {
		t.Fatalf("the answer is %+v, expected sequence 6 and %q", refusal, protocol.ErrorForbidden)
	}
}

func TestEndGivesASlowReaderItsMessagesOrAGapBeforeItsLeave(t *testing.T) {
	t.Parallel()
	for messageCount, expectsGap := range map[int]bool{2: false, 4: true, 10: true} {
		t.Run(fmt.Sprint(messageCount, " messages"), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := startSlowReader(c, 1)
			reader, sender := clients[0], clients[1]
			sendNumberedData(c, sender, largestText[:30_000], messageCount, 0)
			waitForDataCount(c, time.Second, messageCount, sender)
			gateway := c.Gateways[0]
			gateway.Run(func() { gateway.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
			c.WaitUntil(4*time.Second, "the reader sees its leave", func() bool {
				return reader.HasLeft || !slices.ContainsFunc(reader.Members, func(m protocol.Member) bool { return m.ID == reader.MemberID })
			})
			if hasGap := len(reader.DataGaps) > 0; hasGap != expectsGap || hasGap == (len(reader.Data) == messageCount) {
				t.Fatalf("the reader has %d of %d messages, and %d gaps", len(reader.Data), messageCount, len(reader.DataGaps))
			}
		})
	}
}

// The gateway holds the reader's backlog, so the new owner has sent it nothing.
func TestEndAfterATakeoverGivesASlowReaderAGapBeforeItsLeave(t *testing.T) {
	t.Parallel()
	const messageCount = 4
	c := controltest.New(t, controltest.Options{})
	clients := startSlowReader(c, 1)
	reader, sender := clients[0], clients[1]
	sendNumberedData(c, sender, largestText[:30_000], messageCount, 0)
	waitForDataCount(c, time.Second, messageCount, sender)
	killRoomOwner(c)
	c.Loop.RunFor(500 * time.Millisecond)
	gateway := c.Gateways[0]
	gateway.Run(func() { gateway.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
	c.WaitUntil(4*time.Second, "the reader sees its leave", func() bool {
		return reader.HasLeft || !slices.ContainsFunc(reader.Members, func(m protocol.Member) bool { return m.ID == reader.MemberID })
	})
	if len(reader.DataGaps) != 1 {
		t.Fatalf("the reader has %d of %d messages and %d gaps, expected 1 gap", len(reader.Data), messageCount, len(reader.DataGaps))
	}
}

func TestMemberThatResumesAfterTheEndIsToldOfMissedMessages(t *testing.T) {
	t.Parallel()
	for _, absence := range []time.Duration{time.Second, 20 * time.Second} {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 3)
		sender, recipient, other := clients[0], clients[1], clients[2]
		sendNumberedData(c, sender, "received ", 1, 100*time.Millisecond)
		setOffline(clients[1:], true)
		sender.SendData("missed", recipient.MemberID)
		waitForDataCount(c, time.Second, 2, sender)
		gateway := c.Gateways[0]
		gateway.Run(func() { gateway.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
		c.Loop.RunFor(absence)
		setOffline(clients, false)
		c.WaitUntil(5*time.Second, "both have left", func() bool { return recipient.HasLeft && other.HasLeft })
		if actual := []bool{recipient.Errors[0].HasDataGap, other.Errors[0].HasDataGap}; !actual[0] || actual[1] {
			t.Errorf("after %s, HasDataGap of the recipient and the other member is %v, expected only the first", absence, actual)
		}
	}
}
