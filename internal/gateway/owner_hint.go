package gateway

import "github.com/curvato/steadycall/internal/cluster/roster"

// readOwnerHint races the first Locate of a join, whose linearizable read crosses the regions, with a read of the nearest
// store member. An outdated result is like an outdated route: its node denies the room or cannot commit, and the Location replaces it.
func (r *route) readOwnerHint() {
	g := r.gateway
	if len(g.regions.names) < 2 || r.owner.Address != "" || r.hasReadHint || !g.store.IsOpen() {
		return
	}
	r.hasReadHint = true
	// The guard would take an outdated revision for a rollback of the store.
	roster.ReadOwnerHint(g.config.Store, r.room, func(owner roster.Grant) {
		link := g.links.Get(owner.Address)
		if g.routes[r.room] == r && r.owner.Address == "" && link != nil && !link.isDown && link.incarnation == owner.Incarnation {
			r.followOwner(owner)
		}
	})
}
