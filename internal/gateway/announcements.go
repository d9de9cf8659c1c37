package gateway

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// The clients of a gateway that has failed together with their owner resume here after the takeover's announcement.
// A lookup would wait for the store, which may be electing a leader, and whose header names the new owner only after its claim.

// announcementLifetime covers those resumes, and a claim that waits for an election.
const announcementLifetime = 15 * time.Second

// recordAnnouncement remembers location if it announces a takeover, and forgets an owner that denies its room.
func (g *Gateway) recordAnnouncement(address string, location *wire.Location) {
	room, owner := location.Room, location.Owner
	if known := g.announcedOwners[room]; known.Address == address && known.Epoch == location.DeniedEpoch {
		delete(g.announcedOwners, room)
	}
	if !location.IsTakeover || owner.Epoch <= g.announcedOwners[room].Epoch {
		return
	}
	g.announcedOwners[room] = owner
	g.loop.RunAfter(announcementLifetime, func() {
		if g.announcedOwners[room] == owner {
			delete(g.announcedOwners, room)
		}
	})
}

// followAnnouncement gives a route without an owner the one that has just announced a takeover, if that still answers.
func (r *route) followAnnouncement() {
	owner := r.gateway.announcedOwners[r.room]
	if link := r.gateway.links.Get(owner.Address); r.owner == (roster.Grant{}) && link != nil &&
		link.incarnation == owner.Incarnation && link.peer.IsUp(nodeTimeout/2) {
		r.owner = owner
		r.setLink(link)
	}
}
