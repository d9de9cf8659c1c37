package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func hasStoredMessages(c *cluster) bool {
	result := c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.RosterPrefix)}})
	return slices.ContainsFunc(result.Entries[0], func(entry store.Entry) bool {
		return roster.IsMessageKey(entry.Key) && entry.Key != roster.GetMessageSummaryKey(room)
	})
}

func TestMessagesThatAnOwnerHasEchoedAloneSurviveItsCrash(t *testing.T) {
	t.Parallel()
	for _, hasTakenOver := range []bool{false, true} {
		t.Run(fmt.Sprint("the standby has taken over ", hasTakenOver), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 3})
			sender, receiver := startDataClient(c, c.Gateways[1]), startDataClient(c, c.Gateways[0])
			c.Loop.RunFor(2 * time.Second)
			owner, _ := c.GetRoles(room)
			farSide := c.ListStandbys(room)
			if hasTakenOver {
				farSide = append(farSide, c.Gateways[0])
				cutOff(c, farSide, false)
			} else {
				owner.SetBlockedPeers(farSide...)
			}
			for _, p := range farSide {
				p.IsStoreBlocked = true
			}
			receiver.IsOffline = true
			c.Loop.RunFor(4 * time.Second)
			expected := sendNumberedData(c, sender, largestText[:30_000], 5, 0)
			c.Loop.RunFor(time.Second)
			newcomer := startDataClient(c, c.Gateways[1])
			newcomer.IsOffline = true
			expected = append(expected, sendNumberedData(c, sender, "later ", 1, 200*time.Millisecond)...)
			checkDataTexts(t, expected, sender)
			owner.Kill()
			healPartition(c)
			receiver.IsOffline, newcomer.IsOffline = false, false
			c.Loop.RunFor(8 * time.Second)
			expected = append(expected, sendNumberedData(c, sender, "after ", 1, time.Second)...)
			checkDataTexts(t, expected, sender, receiver)
			checkDataTexts(t, expected[5:], newcomer)
			c.WaitUntil(90*time.Second, "the store has no message", func() bool { return !hasStoredMessages(c) })
		})
	}
}

func TestStoredMessagesExpire(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	c.ListStandbys(room)[0].Kill()
	sendNumberedData(c, clients[0], "", 3, 10*time.Second)
	if !hasStoredMessages(c) {
		t.Fatal("the store has no message, expected those that were echoed")
	}
	c.WaitUntil(2*time.Minute, "the store has no message", func() bool { return !hasStoredMessages(c) })
}

func TestStoredMessageRetentionCountsFromDelivery(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	sender := c.StartRoom(room, 2)[0]
	c.ListStandbys(room)[0].Kill()
	c.Loop.RunFor(5 * time.Second)
	c.IsStoreDown = true
	sender.SendData("text")
	c.Loop.RunFor(52 * time.Second)
	checkDataTexts(t, nil, sender)
	c.IsStoreDown = false
	c.Loop.RunFor(59 * time.Second)
	if checkDataTexts(t, []string{"text"}, sender); !hasStoredMessages(c) {
		t.Fatal("the store has no message, expected the one that was delivered under 60 s ago")
	}
	c.WaitUntil(2*time.Minute, "the store has no message", func() bool { return !hasStoredMessages(c) })
}

func TestMessagesLeaveTheStoreWithTheLastMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := c.StartRoom(room, 1)[0]
	sendNumberedData(c, former, "earlier ", 3, 100*time.Millisecond)
	former.Leave()
	c.WaitUntil(10*time.Second, "the store has no message", func() bool { return !hasStoredMessages(c) })
	clients := c.StartRoom(room, 2)
	killRoomOwner(c)
	checkDataTexts(t, sendNumberedData(c, clients[0], "later ", 1, 2*time.Second), clients...)
	checkDataGapCount(t, 0, clients...)
}
