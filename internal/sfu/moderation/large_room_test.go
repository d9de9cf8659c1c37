package moderation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startAudience returns a host and memberCount-1 members of the audience, none with media.
func startAudience(t *testing.T, memberCount int) (c *controltest.Cluster, clients []*client) {
	c = controltest.New(t, controltest.Options{MaxParticipants: 10 * memberCount})
	for index := range memberCount {
		added := c.NewClient(room)
		if added.Join.IsSignallingOnly, added.SendsFirstPending = true, true; index == 0 {
			added.Claims.Rights.IsHost = true
		} else {
			setAudienceToken(added)
		}
		clients = append(clients, added.Start())
		c.Loop.RunFor(time.Millisecond)
	}
	c.WaitUntil(10*time.Second, "every client has joined", func() bool {
		return !slices.ContainsFunc(clients, func(added *client) bool { return !added.IsConfirmed() })
	})
	return c, clients
}

func countTexts(receiver *client, text string) (count int) {
	for _, data := range receiver.Data {
		if data.Text == text {
			count++
		}
	}
	return count
}

func TestLargeRoomRefusesMessagesPastItsLimit(t *testing.T) {
	t.Parallel()
	// Each message costs 11 units for each recipient, so the burst of 200,000 has space for 31.
	const memberCount, senderCount, acceptedCount = 600, 40, 31
	text := string(slices.Repeat([]byte("a"), 10<<11))
	c, clients := startAudience(t, memberCount)
	host, earlierClient, receiver, senders := clients[0], clients[1], clients[2], clients[3:][:senderCount]
	for _, bystander := range clients[3+senderCount:] {
		// It stays a member, and saves the decoding of its messages.
		bystander.IsOffline = true
		bystander.Disconnect()
	}
	for _, sender := range senders {
		sender.SendsFirstPending = false
		sender.Send(protocol.ClientMessage{Data: &protocol.Data{Sequence: 1, FirstPending: 1, AcceptsRefusal: true, Text: text}})
	}
	c.Loop.RunFor(10 * time.Millisecond)
	host.SendData("from the host")
	earlierClient.SendData("repeated")
	receiver.SendData("private", host.MemberID)
	c.Loop.RunFor(50 * time.Millisecond)
	refused := slices.DeleteFunc(slices.Clone(senders), func(sender *client) bool { return len(sender.DataRefusals) == 0 })
	if len(refused) != senderCount-acceptedCount {
		t.Fatalf("%d senders have a refusal, expected %d", len(refused), senderCount-acceptedCount)
	}
	checkEqual(t, "the refusal", "rate-limited: the room's messages exceed 166 a second, which is the limit for 600 recipients",
		refused[0].DataRefusals[0].Error.Error())
	checkEqual(t, "the errors of the client without acceptsRefusal", 1, len(earlierClient.Errors))

	c.Loop.RunFor(3 * time.Second)
	refused[0].Send(protocol.ClientMessage{Data: &protocol.Data{Sequence: 2, FirstPending: 2, AcceptsRefusal: true, Text: "next"}})
	c.Loop.RunFor(time.Second)
	for message, expectedCount := range map[string]int{text: acceptedCount, "from the host": 1, "repeated": 1, "next": 1} {
		checkEqual(t, "the deliveries of "+message[:4], expectedCount, countTexts(receiver, message))
	}
	checkEqual(t, "the deliveries of the private message", 1, countTexts(host, "private"))
	checkEqual(t, "the errors of the host, the private sender and a refused one", 0, len(host.Errors)+len(receiver.Errors)+len(refused[0].Errors))
}

func TestPollingOfALargeRosterIsPaced(t *testing.T) {
	t.Parallel()
	// A read has a record for each member and for each join, so the pause is 110 ms.
	const memberCount, pollingTime, maxReadCount = 1100, 500 * time.Millisecond, 5
	c, _ := startAudience(t, memberCount)
	process, readCount := c.Gateways[0], 0
	var pollRoster func()
	pollRoster = func() {
		process.Gateway.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
			if readCount++; err != nil || len(committed.Members) != memberCount {
				t.Errorf("the read has %d members and the error %v, expected %d and none", len(committed.Members), err, memberCount)
			}
			pollRoster()
		})
	}
	process.Run(pollRoster)
	if c.Loop.RunFor(pollingTime); readCount < 3 || readCount > maxReadCount {
		t.Errorf("%s had %d reads, expected 3 to %d", pollingTime, readCount, maxReadCount)
	}
}
