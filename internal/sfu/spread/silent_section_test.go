package spread_test

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestClientsAcknowledgementEnforcesARestrictionInASilentSection(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"mute", "remove"} {
		for _, omitsApplied := range []bool{false, true} {
			c, clients := startRoom(t, controltest.Options{NodeCount: 12})
			member := clients[slices.IndexFunc(clients, func(client *client) bool { return !c.HasGrant(room, client.GetMediaNode()) })]
			member.OmitsApplied = omitsApplied
			for _, node := range c.Nodes {
				node.IsStoreBlocked = node != getOwner(c, 0)
			}
			if result, err := runOperation(c, operation, member); err != nil || result.IsEnforced == omitsApplied {
				t.Errorf("%s gave %+v with error %v, expected IsEnforced %t", operation, result, err, !omitsApplied)
			}
		}
	}
}
