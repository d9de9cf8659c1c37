package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// maxDismissedGrants bounds the grants that a node remembers to have been dismissed before it had opened them.
	maxDismissedGrants = 1 << 14
)

// dismissals lets a node promise that it will never serve a room under a dropped grant.
type dismissals struct {
	// dismissed has the grants that a delayed snapshot, or the delayed reply to a claim, must not open.
	dismissed map[mediaplane.RoomKey]bool
	// order has the keys of dismissed, oldest first.
	order []mediaplane.RoomKey
	// closing has the rooms that have yielded, and still forward audio.
	closing []mediaplane.RoomKey
}

func (d *dismissals) isDismissed(key mediaplane.RoomKey) bool { return d.dismissed[key] }

func (d *dismissals) addDismissed(key mediaplane.RoomKey) {
	if d.dismissed[key] {
		return
	}
	if d.dismissed == nil {
		d.dismissed = map[mediaplane.RoomKey]bool{}
	}
	if len(d.order) == maxDismissedGrants {
		delete(d.dismissed, d.order[0])
		d.order = d.order[1:]
	}
	d.dismissed[key], d.order = true, append(d.order, key)
}

// closeRoomAfter closes a room at its worker after delay. Its dismissal is not acknowledged until then.
func (n *Node) closeRoomAfter(delay time.Duration, key mediaplane.RoomKey) {
	state := &n.dismissals
	state.closing = append(state.closing, key)
	n.loop.RunAfter(delay, func() {
		n.workers.SendCommand(mediaplane.CloseRoom{Room: key})
		state.closing = slices.DeleteFunc(state.closing, func(other mediaplane.RoomKey) bool { return other == key })
	})
}

func (n *Node) sendDismissal(dismissal *wire.Dismissal) {
	if dismissal.Grant.Address == n.self.Address {
		n.handleDismissal(dismissal)
	} else {
		n.send(dismissal.Grant.Address, &wire.Envelope{Dismissal: dismissal})
	}
}

// handleDismissal ends a grant of this process. It also answers for an earlier process at its address, which has exited.
func (n *Node) handleDismissal(dismissal *wire.Dismissal) {
	ack := &wire.DismissalAck{Room: dismissal.Room, Grant: dismissal.Grant}
	key := mediaplane.RoomKey{Name: dismissal.Room, Epoch: dismissal.Grant.Epoch}
	if dismissal.Grant == n.newGrant(key.Epoch) {
		if r := n.getRoom(key.Name, key.Epoch); r != nil {
			if dismissal.Owner.Epoch < key.Epoch {
				ack.FollowedSessions = r.media.ListFollowedSessions()
			}
			r.yieldOwnership(dismissal.Owner)
		} else if s := n.getStandbyRoom(key); s != nil {
			s.close()
		} else {
			n.dismissals.addDismissed(key)
		}
		if slices.Contains(n.dismissals.closing, key) {
			return
		}
	}
	switch address := dismissal.Owner.Address; address {
	case "":
		// The room has been released.
	case n.self.Address:
		n.handleDismissalAck(ack)
	default:
		n.send(address, &wire.Envelope{DismissalAck: ack})
	}
}

// handleOwnDrop ends a takeover whose grant the header of owner lacks. An owner with a lower epoch must give
// the clients new sessions, and its connections may recover later than the store's.
// So their media continues until its dismissal, for a short while.
func (r *ownedRoom) handleOwnDrop(owner roster.Grant) {
	n := r.node
	dismissal := &wire.Dismissal{Room: r.key.Name, Grant: n.newGrant(r.key.Epoch), Owner: owner}
	if owner.Address == "" || owner.Epoch > r.key.Epoch {
		n.handleDismissal(dismissal)
		return
	}
	r.sendLocation(owner.Address)
	n.loop.RunAfter(detector.MaxBackoffPeriod, func() { n.handleDismissal(dismissal) })
}

func (n *Node) handleDismissalAck(ack *wire.DismissalAck) {
	r := n.rooms.Get(ack.Room)
	if r == nil || r.roster.GetWriter() == nil {
		return
	}
	r.roster.HandleGrantEnd(ack.Grant)
	r.media.ReplaceFollowedSessions(ack.FollowedSessions)
}

// handleLocation takes the news of a room's owner from the process at address.
func (n *Node) handleLocation(address string, location *wire.Location) {
	if r := n.rooms.Get(location.Room); r != nil && r.hasDroppedGrant(location.Owner) {
		for _, link := range r.standbys.ListLinks() {
			// A standby that follows the dropped grant accepts nothing more from this node.
			if link.Address == address {
				link.MarkDeclined()
			}
		}
	}
	n.yieldRoom(location.Room, location.Owner)
}

// handleLaterOwner yields to owner, whose epoch is higher, unless that can never claim the room.
func (r *ownedRoom) handleLaterOwner(owner roster.Grant) {
	if r.hasDroppedGrant(owner) {
		r.node.sendDismissal(&wire.Dismissal{Room: r.key.Name, Grant: owner, Owner: r.node.newGrant(r.key.Epoch)})
	} else {
		r.yieldOwnership(owner)
	}
}

// hasDroppedGrant reports whether grant is that of a former standby, which the committed header no longer names.
func (r *ownedRoom) hasDroppedGrant(grant roster.Grant) bool {
	if r.roster.GetWriter() == nil {
		return false
	}
	header := r.roster.GetWriter().GetHeader()
	return grant.Epoch > r.key.Epoch && grant.Epoch <= header.LastEpoch && !header.HasHolder(grant) &&
		!header.IsEpochReserved(grant.Epoch)
}
