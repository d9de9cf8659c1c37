package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// newLongJoin is newJoin with a token for a day, issued at issueTime.
func newLongJoin(t *testing.T, c *controltest.Cluster, requestID string, issueTime time.Time) protocol.ClientMessage {
	t.Helper()
	join := newJoin(c, "ada", requestID)
	var err error
	if join.Join.Token, err = c.Keyring.SignAccessTokenAt(protocol.AccessClaims{Room: room, Identity: "ada"}, issueTime, issueTime.Add(24*time.Hour)); err != nil {
		t.Fatal(err)
	}
	return join
}

//nolint:unparam // The identity makes each call readable.
func removeIdentity(t *testing.T, c *controltest.Cluster, identity string) {
	t.Helper()
	if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, identity, controltest.MapPending(done)) }); code != "" {
		t.Fatalf("RemoveMember failed with %s", code)
	}
}

func checkJoinIsRevoked(t *testing.T, c *controltest.Cluster, join protocol.ClientMessage) {
	t.Helper()
	socket := sendFirstMessage(c, join)
	c.Loop.RunFor(50 * time.Millisecond)
	checkError(t, socket, protocol.ErrorInvalidToken, "removed", true)
}

func TestRemovalHoldsAgainstEveryEarlierToken(t *testing.T) {
	for name, applyFault := range map[string]func(*controltest.Cluster, *controltest.Client){
		"no fault": func(*controltest.Cluster, *controltest.Client) {},
		"takeover": func(c *controltest.Cluster, _ *controltest.Client) { c.ListOwners(room)[0].Kill() },
		"every node restarts": func(c *controltest.Cluster, _ *controltest.Client) {
			for _, node := range c.Nodes {
				node.Restart()
			}
		},
		"the owner and the store are lost": func(c *controltest.Cluster, _ *controltest.Client) {
			owner := c.ListOwners(room)[0]
			owner.Kill()
			c.Database.Restore(memstore.New())
			c.RetireNodes(owner)
		},
		"the room ends": func(c *controltest.Cluster, other *controltest.Client) {
			other.Leave()
			c.Loop.RunFor(2 * roster.Retention)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			other := c.StartRoom(room, 1)[0]
			used := newLongJoin(t, c, "used", c.Loop.Now().ToStandard())
			checkJoined(t, sendFirstMessage(c, used))
			unused := newLongJoin(t, c, "unused", c.Loop.Now().ToStandard())
			withoutIssueTime := newLongJoin(t, c, "future", c.Loop.Now().ToStandard().Add(time.Hour))
			removeIdentity(t, c, "ada")
			applyFault(c, other)
			c.Loop.RunFor(5 * time.Second)
			used.Join.RequestID = "again"
			for _, join := range []protocol.ClientMessage{used, unused, withoutIssueTime} {
				checkJoinIsRevoked(t, c, join)
			}
			checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "invited")))
		})
	}
}

func TestRemovalCoversTokenOfIssuerWhoseClockIsAhead(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	join := newLongJoin(t, c, "first", c.Loop.Now().ToStandard().Add(30*time.Second))
	checkJoined(t, sendFirstMessage(c, join))
	removeIdentity(t, c, "ada")
	join.Join.RequestID = "again"
	checkJoinIsRevoked(t, c, join)
}

func TestJoinDuringRemovalDoesNotEscapeIt(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += time.Millisecond {
		c := controltest.New(t, controltest.Options{})
		checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "first")))
		c.Loop.RunFor(time.Second)
		c.Dial(c.Gateways[1]).Send(newJoin(c, "ada", "second"))
		c.Loop.RunFor(delay)
		removeIdentity(t, c, "ada")
		if c.Loop.RunFor(time.Second); len(c.ReadRoster(room).Members) != 0 {
			t.Fatalf("with a removal %s after the join, the roster is %v", delay, c.ReadRoster(room).Members)
		}
	}
}

func TestRemovalHoldsAgainstTokenOfFastIssuer(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	const skew = 10 * time.Minute
	join := newLongJoin(t, c, "used", c.Loop.Now().ToStandard().Add(skew))
	checkJoined(t, sendFirstMessage(c, join))
	removeIdentity(t, c, "ada")
	c.Loop.RunFor(skew + time.Second)
	join.Join.RequestID = "again"
	checkJoinIsRevoked(t, c, join)
	checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "invited")))
}
