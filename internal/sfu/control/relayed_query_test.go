package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestResolverWithoutAConnectionToTheHoldersClaimsNoLiveRoom(t *testing.T) {
	t.Parallel()
	for name, breakPaths := range map[string]func(resolver *process, holders []*process){
		"the handshakes are slow": func(resolver *process, holders []*process) { resolver.SetBlockedPeers(holders...) },
		"the connections close":   func(resolver *process, holders []*process) { resolver.RefusedPeers = holders },
	} {
		c := controltest.New(t, controltest.Options{NodeCount: 4})
		clients := c.StartRoom(room, 2)
		holders := append(c.ListOwners(room), c.ListStandbys(room)...)
		resolver := c.Nodes[slices.IndexFunc(c.Nodes, func(node *process) bool { return !slices.Contains(holders, node) })]
		breakPaths(resolver, holders)
		locate := &wire.Locate{Room: room, LostEpoch: c.ReadHeader(room).Owner.Epoch, IsAdmitted: true, HasLostMedia: true}
		resolver.Run(func() { resolver.Node.HandleEnvelope(c.Gateways[0].Address, &wire.Envelope{Locate: locate}) })
		c.Loop.RunFor(2 * time.Second)
		if actual := c.ReadHeader(room).Owner.Address; actual != holders[0].Address {
			t.Errorf("%s: expected the owner %s, actual %s", name, holders[0].Address, actual)
		}
		checkSessionCount(t, clients, 1)
	}
}
