package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// After a long pause the owner finds its peers' connections closed, as if they had exited.
func TestOwnerThatWakesToClosedConnectionsConfirmsNoResumeOfRemovedMember(t *testing.T) {
	t.Parallel()
	for _, isStoreBlocked := range []bool{false, true} {
		t.Run(fmt.Sprintf("store blocked %t", isStoreBlocked), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			removed := c.StartRoom(room, 2)[0]
			owner, _ := c.GetRoles(room)
			others := slices.DeleteFunc(slices.Clone(c.Nodes), func(p *process) bool { return p == owner })
			c.Gateways[0].SetBlockedPeers(others...)
			owner.SetBlockedPeers(append(others, c.Gateways[1])...)
			owner.SetPaused(true)
			removeMember(t, c, c.Gateways[1], removed.Claims.Identity)
			c.Loop.RunFor(6 * time.Second)
			owner.IsStoreBlocked, owner.RefusedPeers = isStoreBlocked, others
			owner.SetBlockedPeers(c.Gateways[1])
			for _, peer := range others {
				owner.ResetConnection(peer)
			}
			c.Loop.RunFor(100 * time.Millisecond)
			owner.SetPaused(false)
			checkResumeIsNotConfirmed(t, c, c.Gateways[0], removed)
		})
	}
}
