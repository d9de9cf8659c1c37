package control_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestOwnerStoresItsMessagesAgainAfterALossOfTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	loseStore(c, memstore.New())
	c.Loop.RunFor(8 * time.Second)
	killRoomOwner(c)
	clients[2].IsOffline = false
	expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 5*time.Second)...)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestNewMessagesDoNotWaitForTheByteBudgetToStoreALostLog(t *testing.T) {
	t.Parallel()
	c, clients, expected := startRoomWithReferences(t, 3)
	loseStore(c, memstore.New())
	expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 8*time.Second)...)
	checkDataTexts(t, expected, clients[:2]...)
	killRoomOwner(c)
	clients[2].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestLossOfTheStoreWithTheOwnerIsReportedIfTheRoomHadMessages(t *testing.T) {
	t.Parallel()
	for messageCount := range 2 {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 2)
		clients[0].SendsFirstPending, clients[1].IsOffline = true, true
		sendNumberedData(c, clients[0], "lost ", messageCount, 50*time.Millisecond)
		owner, _ := c.GetRoles(room)
		owner.Kill()
		c.Database.Restore(memstore.New())
		c.Loop.RunFor(time.Second)
		owner.Restart()
		c.Loop.RunFor(8 * time.Second)
		clients[1].IsOffline = false
		newcomer := startDataClient(c, c.Gateways[0])
		expected := sendNumberedData(c, clients[0], "later ", 1, 2*time.Second)
		killRoomOwner(c)
		c.Loop.RunFor(3 * time.Second)
		checkDataTexts(t, expected, clients[1], newcomer)
		checkDataGapCount(t, messageCount, clients[1])
		checkDataGapCount(t, 0, newcomer)
	}
}

// An earlier release kept most messages in memory, and stored only those of an owner without a standby.
func TestMessagesThatAnEarlierReleaseStoredAreReplayed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for _, node := range c.Nodes {
		node.Kill()
	}
	header := c.Database.Apply(roster.NewReadTransaction(room)).Entries[0][0].Value
	const index = 1<<30 + 7
	chunk := fmt.Sprintf(`{"format":1,"record":[{"data":{"from":%d,"index":%d,"sequence":1,"text":"stored"},"lastMember":2}]}`, clients[0].MemberID, index)
	c.Database.Apply(store.Transaction{Then: []store.Operation{
		{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: regexp.MustCompile(`,"messages":{[^}]*}`).ReplaceAll(header, nil)},
		{Kind: store.Put, Key: fmt.Sprintf("%smessages/%08x/%016x", schema.GetRosterPrefix(room), 1, index), Value: []byte(chunk)},
	}})
	clients[1].IsOffline = true
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(5 * time.Second)
	killRoomOwner(c)
	clients[1].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, []string{"stored"}, clients[1])
	// Messages that were only in memory may have preceded and followed it.
	checkDataGapCount(t, 2, clients[1])
	c.WaitUntil(2*time.Minute, "the store has no message", func() bool { return !hasStoredMessages(c) })
}
