package control

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A node whose network has a wrong MTU carries audio and checks, and no video. A client exchanges large packets only with
// its owner, so no standby's path can be compared. The evidence is that independent clients lose them at the same time.
const (
	// largePacketTimeout without a large packet on any client's path permits a suspicion.
	largePacketTimeout = 600 * time.Millisecond
	// A suspicion may be a fault after sizeFaultDelay. The rooms move sizeMoveDelay later, by when peers have reported the same.
	// Both count toward the video deadline.
	sizeFaultDelay, sizeMoveDelay = 400 * time.Millisecond, 200 * time.Millisecond
	// Each client whose video passes requires affectedPerWorkingClient affected ones, up to maxRequiredAffectedCount.
	// A static picture needs no large packet, so on a large node some video always passes.
	affectedPerWorkingClient, maxRequiredAffectedCount = 3, 8
	// ipv6SiteBits is the prefix length that a site usually gets.
	ipv6SiteBits = 48
)

// sizeSuspicion is the state of a node whose paths seem to carry no large packets.
type sizeSuspicion struct {
	// Both are indexed by direction. startTimes is 0 where there is no suspicion, and lastTimes is when there last was one.
	startTimes, lastTimes [forwarder.DirectionCount]eventloop.Time
}

// hasSizeSuspicion reports whether the node has had one within faultLifetime, and no large packet since.
func (n *Node) hasSizeSuspicion() bool {
	for direction := range forwarder.DirectionCount {
		if last := n.sizeSuspicion.lastTimes[direction]; last > n.workers.GetLargePacketTime(direction) && n.loop.Now().Sub(last) < faultLifetime {
			return true
		}
	}
	return false
}

// roomSizeLimit is a room's part in that.
type roomSizeLimit struct {
	// termStart is the start of the latest suspicion that concerned the room, which starts a term.
	termStart eventloop.Time
	// ownLimitTime is when its clients last had a limit although the room had just moved, or 0.
	ownLimitTime eventloop.Time
}

func (n *Node) checkSizeLimits() {
	fault, now := &n.mediaFault, n.loop.Now()
	for direction := range forwarder.DirectionCount {
		startTime := &n.sizeSuspicion.startTimes[direction]
		var rooms []*room
		var isNodeAffected bool
		switch {
		case now.Sub(n.workers.GetLargePacketTime(direction)) < largePacketTimeout:
			if fault.hasSizeLimit && fault.direction == direction {
				n.endMediaFault()
			}
		case !n.mayLoseMediaToLoad():
			rooms, isNodeAffected = n.findSizeLimitedRooms(direction)
		}
		if len(rooms) == 0 {
			*startTime = 0
			continue
		}
		*startTime, n.sizeSuspicion.lastTimes[direction] = cmp.Or(*startTime, now), now
		if isNodeAffected && now.Sub(*startTime) >= sizeFaultDelay {
			n.reportSizeFault(direction)
		}
		for _, r := range rooms {
			r.handleSizeSuspicion(*startTime)
		}
	}
}

func (n *Node) reportSizeFault(direction forwarder.Direction) {
	fault, now := &n.mediaFault, n.loop.Now()
	if !n.hasMediaFault() {
		n.logger.Error("large packets between this node and its clients are lost, and small ones are not; check the MTU of its network",
			"inbound", direction == forwarder.DirectionUplink)
		*fault = mediaFault{startTime: now, hasSizeLimit: true, direction: direction}
	}
	if fault.hasSizeLimit {
		fault.expiryTime = now.Add(faultLifetime)
	}
}

// handleSizeSuspicion moves the room, unless its standby has the same suspicion or is full.
func (r *room) handleSizeSuspicion(startTime eventloop.Time) {
	r.sizeLimit.termStart = startTime
	now, link := r.node.loop.Now(), r.findHealthyTarget()
	if now.Sub(startTime) >= sizeFaultDelay+sizeMoveDelay && link != nil && !link.peer.Load.HasSizeSuspicion && link.peer.Load.GetFreeCount() >= 0 {
		r.logger.Warn("large packets of the room's clients are lost, and small ones are not; moving it")
		r.move = &move{startTime: now}
		r.advanceMove()
	}
}

// findSizeLimitedRooms returns the rooms of the affected clients, or none if those are too few. The clients of one site count once.
// isNodeAffected means that several rooms, and most of those with media, have such clients.
func (n *Node) findSizeLimitedRooms(direction forwarder.Direction) (rooms []*room, isNodeAffected bool) {
	identities, sites, workingCount, mediaRoomCount := map[string]bool{}, map[netip.Prefix]bool{}, 0, 0
	for _, r := range n.rooms.ListValues() {
		affected, roomWorkingCount := r.listSizeLimitedMembers(direction)
		workingCount += roomWorkingCount
		if slices.ContainsFunc(r.members.ListValues(), (*member).isConnected) {
			mediaRoomCount++
		}
		if len(affected) > 0 {
			rooms = append(rooms, r)
		}
		for _, m := range affected {
			if site, isPublic := getSite(m.getSession().GetClientAddress()); !isPublic || !sites[site] {
				identities[m.state.Record.Identity], sites[site] = true, true
			}
		}
	}
	if len(identities) < max(minAffectedCount, min(affectedPerWorkingClient*workingCount, maxRequiredAffectedCount)) {
		return nil, false
	}
	return rooms, len(rooms) >= minAffectedCount && 2*len(rooms) > mediaRoomCount
}

// listSizeLimitedMembers also counts those whose video passes. It lists none while a limit that has
// outlasted a move of the room recurs within moveCooldown, even in new sessions.
func (r *room) listSizeLimitedMembers(direction forwarder.Direction) (affected []*member, workingCount int) {
	for _, m := range r.members.ListValues() {
		var loss forwarder.SizeLoss
		if replica := m.state.Session.Replica; replica != nil {
			loss = replica.Media.SizeLosses[direction]
		}
		switch {
		case !m.isConnected():
		case loss.IsSizeLimited || m.hasStalledHandshakes():
			affected = append(affected, m)
		case !loss.IsBlocked && m.hasVideo(direction):
			workingCount++
		}
	}
	now, ownLimitTime := r.node.loop.Now(), &r.sizeLimit.ownLimitTime
	if len(affected) > 0 && (r.hasJustMoved() || *ownLimitTime != 0 && now.Sub(*ownLimitTime) < moveCooldown) {
		*ownLimitTime, affected = now, nil
	}
	return affected, workingCount
}

func (m *member) hasVideo(direction forwarder.Direction) bool {
	switch replica := m.state.Session.Replica; {
	case replica == nil:
		return false
	case direction == forwarder.DirectionUplink:
		return m.state.Record.Publishing.Camera && !replica.Media.IsCameraSilent
	default:
		return slices.ContainsFunc(replica.Media.Tiles, func(tile protocol.TileState) bool { return tile.Paused == "" })
	}
}

// hasStalledHandshakes reports whether that holds for two sessions, since the first of which no handshake has completed on this node.
func (m *member) hasStalledHandshakes() bool {
	return m.stalledSessionTime > m.room.node.handshakeTime && m.getSession().IsHandshakeStalled()
}

// getSite returns the prefix whose clients may share a link. Clients that share an address which is not public
// come through a proxy in the node's own network.
func getSite(address netip.Addr) (site netip.Prefix, isPublic bool) {
	address = address.Unmap()
	site, _ = address.Prefix(min(address.BitLen(), ipv6SiteBits)) // Fails only for a length beyond the address's.
	return site, address.IsGlobalUnicast() && !address.IsPrivate()
}
