package control_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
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

func checkTokenIsRefused(t *testing.T, c *cluster, token string, expectedCodes ...protocol.ErrorCode) {
	t.Helper()
	join := &protocol.Join{Token: token, RequestID: "0123456789abcdef", Attempt: 1}
	if err := sendFirstMessage(t, c, protocol.ClientMessage{Join: join}); !slices.Contains(expectedCodes, err.Code) {
		t.Fatalf("the join got %v, expected one of %q", err, expectedCodes)
	}
}

// checkRevocationsSurviveLossOfStore wipes the store, and joins with the latest token that each revocation has covered.
func checkRevocationsSurviveLossOfStore(t *testing.T, c *cluster, endedNodes ...*process) {
	t.Helper()
	entries := c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.RemovalPrefix)}}).Entries[0]
	if len(entries) == 0 {
		t.Fatal("the store has no revocation")
	}
	loseStore(c, memstore.New())
	c.RetireNodes(endedNodes...)
	c.Loop.RunFor(2 * time.Second)
	for _, entry := range entries {
		removal, _ := schema.Decode[roster.Removal](entry)
		name, _ := schema.ParseRemovalRoom(entry.Key)
		issueTime := time.UnixMilli(removal.LastIssueMillis)
		token, _ := c.Keyring.SignAccessTokenAt(protocol.AccessClaims{Room: name, Identity: removal.Identity}, issueTime, issueTime.Add(time.Hour))
		checkTokenIsRefused(t, c, token, protocol.ErrorInvalidToken, protocol.ErrorTokenExpired)
	}
}

func TestRevocationSurvivesADrainThatReachesNoPeer(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{0, 12 * time.Second} {
		t.Run(fmt.Sprint("store outage of ", outageDuration), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			checkOperationCode(t, c, "remove", c.StartRoom(room, 1)[0], "")
			c.Loop.RunFor(10 * time.Second)
			holders, _ := addIsolatedNode(c)
			c.IsStoreDown = true
			c.Loop.RunAfter(outageDuration, func() { c.IsStoreDown = false })
			c.WaitUntil(20*time.Second, "every drain is done", drainNodes(c, holders))
			checkRevocationsSurviveLossOfStore(t, c, holders...)
		})
	}
}

func TestEarlierTokensAreRefusedUntilAnOperatorAcceptsThem(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	checkOperationCode(t, c, "remove", clients[1], "")
	claims, expiry := protocol.AccessClaims{Room: room, Identity: "ada"}, c.Loop.Now().Add(time.Hour).ToStandard()
	undated, _ := c.Keyring.SignAccessTokenAt(claims, time.UnixMilli(0), expiry)
	tokensByCause := map[string]string{"issued before": c.SignToken(claims), `no valid "iat"`: undated}
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	for _, cause := range slices.Sorted(maps.Keys(tokensByCause)) {
		err := sendFirstMessage(t, c, protocol.ClientMessage{Join: &protocol.Join{Token: tokensByCause[cause], RequestID: "0123456789abcdef", Attempt: 1}})
		if err.Code != protocol.ErrorTokenExpired || !strings.Contains(err.Message, cause) || !strings.Contains(err.Message, "store lost data") {
			t.Fatalf("the join got %v, expected %s with the cause %q", err, protocol.ErrorTokenExpired, cause)
		}
	}
	clients[0].Disconnect()
	checkRoomWorks(t, c, clients[:1])

	c.AcceptEarlierTokens()
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Join: &protocol.Join{Token: undated, RequestID: "0123456789abcdef", Attempt: 1}})
	c.WaitUntil(time.Second, "the undated token has joined", func() bool { return len(c.ReadRoster(room).Members) == 2 })
	checkTokenIsRefused(t, c, clients[1].Join.Token, protocol.ErrorInvalidToken)
}

func TestWaitingWebhooksSurviveLossOfStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.GetWebhookFailure = failEveryWebhook
	c.StartRoom(room, 1)[0].Leave()
	c.Loop.RunFor(7 * time.Second)
	expected := listExpectedEvents(c)
	stopNodes(c, c.ListOwners(room)...)
	c.Loop.RunFor(4 * time.Minute)
	loseStore(c, memstore.New())
	c.GetWebhookFailure = nil
	c.WaitUntil(200*time.Second, "every event arrives", func() bool { return len(c.Events) >= len(expected) })
	checkUniqueEvents(t, c, expected)
}
