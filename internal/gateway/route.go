package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// locateTimeout is the wait for a Location before another node is asked.
	locateTimeout = 600 * time.Millisecond
	// locateRetryInterval is the pause after a Location that did not help.
	locateRetryInterval = 100 * time.Millisecond
	// announcementDelay is how long a standby has to announce its takeover of a
	// crashed owner. Without it every gateway would look up every affected room.
	announcementDelay = 75 * time.Millisecond
	// directoryInterval spaces the requests for every node's rooms during a store outage.
	directoryInterval = time.Second
	// reconnectionPeriod is how long after a partition connections between nodes may still be in TCP backoff.
	reconnectionPeriod = 5 * time.Second
	// abandonTimeout is the silence of an owner after which rejoining clients may return to one of a lower epoch.
	abandonTimeout = 2 * time.Second
	// maxRefusalCount is the number of nodes that must refuse a room before its joins are refused.
	maxRefusalCount = 4
	// ownerChangePeriod is how long after a change of owner the clients' media
	// watchdogs stay strict, so that one that did not move rejoins in time.
	ownerChangePeriod = 2 * time.Second
)

// routeUser is a client connection or an admin call that needs a room's owner.
type routeUser interface {
	// attach sends the user's request to the owner, unless it has been sent.
	attach()
	// detach forgets that the request has been sent.
	detach()
	// reportOwnerLoss tells a client, unasked, so that its watchdog works even if its pings are lost.
	reportOwnerLoss()
	// isAdmitted is false for a join, and for its cancellation.
	isAdmitted() bool
	// hasLostMedia reports whether the user is a client that has asked for a new session, or has reported silence.
	hasLostMedia() bool
	refuse(err *protocol.Error)
}

// route is the gateway's knowledge of one room's owner. It follows the highest epoch.
type route struct {
	gateway *Gateway
	room    string
	users   sorted.Map[uint64, routeUser]
	owner   roster.Grant
	// link is nil before the owner is known, and after it has denied the room.
	link            *nodeLink
	ownerChangeTime eventloop.Time
	denialTime      eventloop.Time
	sizeHint        int
	// region is that of the first join through this gateway, or empty.
	region string
	// locateID is that of the latest Locate, and askedUsers the admitted users at that time.
	locateID   uint64
	askedUsers []routeUser
	// failedLink is the node that last could not answer a Locate.
	failedLink *nodeLink
	// askedLink is the recipient of the outstanding Locate, and refusingLinks those that were full.
	askedLink     *nodeLink
	refusingLinks []*nodeLink
	locateTimer   *eventloop.Timer
	// recoveryCount counts the Locates since the owner was last usable.
	recoveryCount int
}

func (g *Gateway) openRoute(room string) *route {
	r := g.routes[room]
	if r == nil {
		r = &route{gateway: g, room: room}
		r.locateTimer = g.loop.NewTimer(r.sendLocate)
		g.routes[room] = r
	}
	return r
}

func (r *route) addUser(id uint64, user routeUser) {
	if _, isAdminCall := user.(*adminCall); r.users.GetCount() == 0 && user.isAdmitted() && !isAdminCall {
		r.followAnnouncement()
	}
	r.users.Put(id, user)
	if r.isUsable() {
		user.attach()
	} else {
		r.attachOrLocate()
		r.reportIfSilent()
	}
}

func (r *route) removeUser(id uint64) {
	r.users.Delete(id)
	if r.users.GetCount() == 0 {
		r.setLink(nil)
		r.locateTimer.Stop()
		delete(r.gateway.routes, r.room)
	}
}

func (r *route) isUsable() bool { return r.link != nil && !r.link.isDown }

// isOwnerAnswering counts the stalls of this gateway against the owner, since a client relies on a positive answer.
func (r *route) isOwnerAnswering() bool {
	return r.isUsable() && !r.link.peer.IsClosed && r.gateway.loop.Now().Sub(r.link.peer.GetSilenceStart()) < nodeTimeout/2
}

func (r *route) isOwnerRunning() bool {
	if !r.isOwnerAnswering() {
		return false
	}
	g, peer := r.gateway, r.link.peer
	// A gateway that has just woken has sent no heartbeat that could be late.
	isOutdated := g.monitor.IsStalling() && g.loop.Now().Sub(peer.GetContactTime()) > nodeTimeout
	return !isOutdated
}

func (r *route) isOwnerAlive() bool {
	return r.isOwnerRunning() && r.gateway.loop.Now().Sub(r.ownerChangeTime) > ownerChangePeriod
}

// attachOrLocate attaches the users if the owner is reachable, and otherwise looks for another.
// Attachments stay while the owner is merely silent: it may be only this gateway that lost it.
func (r *route) attachOrLocate() {
	if !r.isUsable() {
		if !r.locateTimer.IsSet() {
			r.sendLocate()
		}
		return
	}
	r.locateTimer.Stop()
	r.askedLink, r.askedUsers, r.refusingLinks, r.recoveryCount = nil, nil, nil, 0
	for _, user := range r.users.ListValues() {
		user.attach()
	}
}

func (r *route) reportOwnerLoss() {
	for _, user := range r.users.ListValues() {
		user.reportOwnerLoss()
	}
	if r.link.peer.IsClosed {
		r.locateTimer.SetAfter(announcementDelay)
	}
	r.reportIfSilent()
}

func (r *route) detachAll() {
	for _, user := range r.users.ListValues() {
		user.detach()
	}
}

func (r *route) setLink(link *nodeLink) {
	if r.link != nil {
		r.detachAll()
		r.link.routes.Delete(r.room)
	}
	if r.link = link; link != nil {
		link.routes.Put(r.room, r)
	}
}

func (r *route) sendLocate() {
	r.askedLink = r.chooseResolver()
	areAllNodesDraining := r.askedLink == nil && len(r.refusingLinks) == 0
	if areAllNodesDraining {
		r.askedLink = r.chooseDrainingNode()
	}
	if r.askedLink == nil {
		r.refusingLinks = nil
		r.locateTimer.SetAfter(locateRetryInterval)
		return
	}
	locate := &wire.Locate{Room: r.room, LostEpoch: r.owner.Epoch, SizeHint: r.sizeHint, Store: r.gateway.store.GetStatus()}
	locate.HasLostMedia, locate.AreAllNodesDraining = hasLostMedia(r), areAllNodesDraining
	locate.MayBePartitioned = r.gateway.loop.Now().Sub(r.gateway.lookupFailureTime) < reconnectionPeriod && !locate.HasLostMedia
	locate.WasOwnerNeverReached = r.link != nil && r.link.peer.AnsweredTime < r.ownerChangeTime && r.gateway.loop.Now().Sub(r.ownerChangeTime) < ownerChangePeriod
	r.addEvidence(locate)
	r.locateID = r.gateway.allocateID()
	r.askedUsers = slices.DeleteFunc(r.users.ListValues(), func(user routeUser) bool { return !user.isAdmitted() })
	locate.ID, locate.IsAdmitted, locate.HasNoJoin = r.locateID, len(r.askedUsers) > 0, len(r.askedUsers) == r.users.GetCount()
	// Only the room's writer can tell a member that it has left, so an absent section is created again.
	locate.HasNoJoin = locate.HasNoJoin && !schema.IsSectionName(r.room) && !slices.ContainsFunc(r.askedUsers, hasIdempotencyKey)
	r.askedLink.pendingCount += placement.GetExpectedSize(r.sizeHint, r.askedLink.peer.Load.Capacity)
	r.askedLink.send(&wire.Envelope{Locate: locate})
	r.locateTimer.SetAfter(locateTimeout + 2*r.gateway.monitor.GetMaxRoundTrip())
}

func (g *Gateway) handleLocation(address string, location *wire.Location) {
	if r := g.routes[location.Room]; r != nil {
		r.handleLocation(address, location)
	}
}

// requestDirectory asks every node for its rooms, so that members can resume while the store is down.
func (g *Gateway) requestDirectory() {
	if g.loop.Now().Sub(g.directoryTime) < directoryInterval {
		return
	}
	g.directoryTime = g.loop.Now()
	g.sendToLiveNodes(&wire.Envelope{IsDirectoryRequest: true})
}

func (g *Gateway) sendToLiveNodes(envelope *wire.Envelope) {
	for _, link := range g.linkList {
		if !link.isDown {
			link.send(envelope)
		}
	}
}

func (r *route) handleLocation(address string, location *wire.Location) {
	isAsked := r.askedLink != nil && r.askedLink.peer.Address == address
	owner := location.Owner
	// The epoch can fall once its holder is gone: it may have died before its
	// claim committed, or the room may have been deleted and created again.
	isOwnerGone := r.link == nil || isAsked && (r.link.peer.IsClosed || r.link.peer.GetDelay() >= abandonTimeout && r.isRejoining())
	switch {
	case owner.Address != "" && (owner.Epoch > r.owner.Epoch || isOwnerGone && owner != r.owner):
		if r.owner.Epoch != 0 {
			r.ownerChangeTime = r.gateway.loop.Now()
		}
		r.owner = owner
		r.setLink(r.gateway.openLink(owner.Address))
		r.locateTimer.Stop()
		r.attachOrLocate()
	case r.link != nil && address == r.owner.Address && location.DeniedEpoch == r.owner.Epoch:
		r.denialTime = r.gateway.loop.Now()
		r.setLink(nil)
		r.attachOrLocate()
	case !isAsked || r.isUsable():
	case r.link == nil && owner.Address != "" && r.gateway.loop.Now().Sub(r.denialTime) >= locateRetryInterval:
		// An owner denies a room that another node has read from the store before the owner saw its own claim commit.
		r.setLink(r.gateway.openLink(owner.Address))
		r.attachOrLocate()
	case location.Refusal != nil && location.Refusal.Code == protocol.ErrorNoCapacity:
		r.handleRefusal(location.Refusal)
	case location.Absence != nil:
		r.locateTimer.SetAfter(locateRetryInterval)
		if location.Absence.LocateID == r.locateID {
			r.refuseAbsentMembers(location.Absence)
		}
	default:
		if owner.Address == "" {
			r.failedLink, r.gateway.lookupFailureTime = r.askedLink, r.gateway.loop.Now()
			r.gateway.requestDirectory()
		}
		r.reportIfSilent()
		r.locateTimer.SetAfter(locateRetryInterval)
	}
}

func (r *route) handleRefusal(refusal *protocol.Error) {
	r.refusingLinks = append(r.refusingLinks, r.askedLink)
	// A node that is isolated from the store has free capacity, but can neither claim nor refuse a room.
	hasCandidate := slices.ContainsFunc(r.gateway.linkList, func(link *nodeLink) bool {
		return link.acceptsRooms() && !link.peer.Load.IsStoreIsolated && !slices.Contains(r.refusingLinks, link)
	})
	if len(r.refusingLinks) >= r.gateway.getRefusalLimit() || !hasCandidate {
		r.refusingLinks = nil
		for _, user := range r.users.ListValues() {
			if !user.isAdmitted() {
				user.refuse(refusal)
			}
		}
	}
	if r.users.GetCount() > 0 {
		r.sendLocate()
	}
}
