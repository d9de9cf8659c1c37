package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// addIsolatedNode adds a node that reaches the store and the gateways, and no earlier node.
func addIsolatedNode(c *cluster) (holders []*process, peer *process) {
	holders, peer = slices.Clone(c.Nodes), c.AddNode()
	peer.SetBlockedPeers(holders...)
	c.Loop.RunFor(3 * time.Second)
	return holders, peer
}

func countKeys(c *cluster, prefix string) int {
	return len(c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, prefix)}}).Entries[0])
}

func checkKeyCount(t *testing.T, c *cluster, prefix string, expected int) {
	t.Helper()
	if actual := countKeys(c, prefix); actual != expected {
		t.Fatalf("prefix %q has %d keys, expected %d", prefix, actual, expected)
	}
}

func TestRevocationSurvivesADrainThatReachesNoPeer(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 12 * time.Second} {
		t.Run(fmt.Sprint("store outage of ", outageDuration), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			checkOperationCode(t, c, "remove", c.StartRoom(room, 1)[0], "")
			c.Loop.RunFor(10 * time.Second)
			holders, _ := addIsolatedNode(c)
			c.IsStoreDown = true
			c.Loop.RunAfter(outageDuration, func() { c.IsStoreDown = false })
			c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
			checkRoomSurvivesLossOfStore(t, c)
			checkKeyCount(t, c, schema.GetRemovalPrefix(room), 1)
		})
	}
}

func TestWaitingWebhooksSurviveADrainThatReachesNoPeer(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " holders"), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
			c.GetWebhookFailure = failEveryWebhook
			member := c.NewClient(room).Start()
			c.WaitUntil(time.Second, "the member has joined", member.IsAttached)
			member.Leave()
			c.Loop.RunFor(7 * time.Second)
			expected := listExpectedEvents(c)
			holders, _ := addIsolatedNode(c)
			c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
			c.Loop.RunFor(time.Millisecond)
			loseStore(c, memstore.New())
			c.GetWebhookFailure = nil
			c.WaitUntil(200*time.Second, "every event arrives", func() bool { return len(c.Events) >= len(expected) })
			checkUniqueEvents(t, c, expected)
		})
	}
}

func TestRecipientDeletesItsCopyRequests(t *testing.T) {
	c := newClusterWithEndedRoom(t)
	holders, _ := addIsolatedNode(c)
	c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
	c.Loop.RunFor(6 * time.Second)
	checkKeyCount(t, c, schema.CopyRequestPrefix, 0)
}

func TestCopyRequestsAreDeletedWithTheRecordOfTheirRecipient(t *testing.T) {
	c := newClusterWithEndedRoom(t)
	holders, peer := addIsolatedNode(c)
	peer.SetPaused(true)
	c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
	checkKeyCount(t, c, schema.CopyRequestPrefix, len(holders))
	c.AddNode()
	c.Loop.RunFor(2 * time.Minute)
	checkKeyCount(t, c, schema.CopyRequestPrefix, 0)
}

func TestDrainWithRemainingHoldersWritesNoCopyRequest(t *testing.T) {
	c := newClusterWithEndedRoom(t)
	holder := c.Nodes[0]
	_, peer := addIsolatedNode(c)
	peer.SetPaused(true)
	c.WaitUntil(20*time.Second, "the drain is done", drainNodes(c, []*process{holder}))
	checkKeyCount(t, c, schema.CopyRequestPrefix, 0)
}
