package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// restoreFromSurvivor kills every node but survivor, wipes the store, and waits until it has the room again.
func restoreFromSurvivor(c *cluster, survivor *process) {
	for _, node := range c.Nodes {
		if node != survivor {
			node.Kill()
		}
	}
	loseStore(c, memstore.New())
	c.WaitUntil(40*time.Second, "the room is restored", func() bool { return countKeys(c, schema.GetHeaderKey(room)) > 0 })
}

func TestStandbyKeepsItsCopyCurrentAfterADrainingHolderHasSentALaterOne(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	member := c.StartRoom(room, 1)[0]
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	draining, lagging := standbys[0], standbys[1]
	// The owner keeps its standbys, because it reaches no replacement.
	owner.RefusedPeers = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return slices.Contains(standbys, node) })
	// The draining standby stays for as long as only it reaches the member.
	lagging.BlockedClients = []*client{member}
	c.Loop.RunFor(15 * time.Second)
	hasExited := drainNodes(c, []*process{draining})
	c.Loop.RunFor(2 * time.Second)
	// The leave commits after the connection to the lagging standby has failed.
	owner.IsStoreBlocked = true
	member.Leave()
	c.Loop.RunFor(20 * time.Millisecond)
	owner.IsStoreBlocked, owner.RefusedPeers = false, append(owner.RefusedPeers, lagging)
	owner.ResetConnection(lagging)
	c.WaitUntil(20*time.Second, "the drain is done", hasExited)
	c.WaitUntil(time.Second, "the newcomer has joined", c.NewClient(room).Start().IsAttached)
	owner.RefusedPeers = nil
	c.Loop.RunFor(5 * time.Second)
	expected := c.ReadRoster(room).Changes
	restoreFromSurvivor(c, lagging)
	if actual := c.ReadRoster(room).Changes; !slices.Equal(actual, expected) {
		t.Fatalf("the restored changes are %+v, expected %+v", actual, expected)
	}
}

func TestStandbyGetsARevocationWhoseReplicationWasLost(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	departed := c.StartRoom(room, 2)[0]
	departed.Leave()
	c.Loop.RunFor(time.Second)
	owner, standby := c.GetRoles(room)
	isLost, gateway := false, c.Gateways[0]
	c.ObserveEnvelope = func(_, target *process, envelope *wire.Envelope) {
		if message := envelope.Replication; !isLost && target == standby && message != nil && message.Roster != nil && len(message.Roster.Removals) > 0 {
			isLost = true
			owner.SetBlockedPeers(standby)
		}
	}
	gateway.Run(func() {
		gateway.Gateway.RemoveMember(room, departed.Claims.Identity, controltest.MapPending(func(*protocol.Error) {}))
	})
	c.WaitUntil(time.Second, "the revocation is sent", func() bool { return isLost })
	owner.SetBlockedPeers()
	owner.ResetConnection(standby)
	// The delta of this join continues the standby's version.
	c.NewClient(room).Start()
	c.Loop.RunFor(5 * time.Second)
	restoreFromSurvivor(c, standby)
	checkKeyCount(t, c, schema.GetRemovalPrefix(room), 1)
}
