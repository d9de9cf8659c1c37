package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A room waits for unreachable nodes for mediaCopyTimeout while a member reports no loss of media, for
	// restorationTimeout if one does and all those nodes refuse connections, and otherwise for copyTimeout.
	// Longer ones save more rosters, and keep the members of a room whose nodes have exited waiting longer.
	mediaCopyTimeout = time.Hour
	copyTimeout      = 10 * time.Minute
	// copySettleTime lets a node that has become reachable write its copy back.
	copySettleTime = 2 * time.Second
	// awaitedAnnouncementInterval spaces the repetitions of an unchanged list of awaited rooms.
	awaitedAnnouncementInterval = 2 * time.Second
	// evidenceLifetime outlasts a client's attempts at the other gateways.
	evidenceLifetime = 30 * time.Second
)

const awaitedCopyMessage = "the store has lost changes of the room, and a node that may have a copy is unreachable"

// awaitedRoom is a room of which resuming members, or its owner's last heartbeat reply, show more than the store may have.
// It is neither claimed nor created while a node that may have a copy is unreachable.
type awaitedRoom struct {
	name     string
	evidence roster.Evidence
	// ownerHashes identifies the nodes that last served those members.
	ownerHashes []uint64
	// hasMedia and hasLostMedia are from the members that resumed last. If none has, nobody is known to have media.
	hasMedia, hasLostMedia bool
	// The times are on the monitor's running clock. waitTime is the latest at which a reason to wait was found.
	startTime, evidenceTime, waitTime eventloop.Time
	isAnnounced                       bool
}

func (g *Gateway) isWaiting(room *awaitedRoom) bool {
	return g.monitor.GetRunningTime().Sub(room.waitTime) < copySettleTime
}

func (g *Gateway) awaitRoom(name string, evidence roster.Evidence) *awaitedRoom {
	room, now := g.awaitedRooms.Get(name), g.monitor.GetRunningTime()
	if room == nil {
		room = &awaitedRoom{name: name, hasLostMedia: true, startTime: now, waitTime: now}
		g.awaitedRooms.Put(name, room)
	}
	room.evidence, room.evidenceTime = room.evidence.Merge(evidence), now
	return room
}

// awaitCopy records the evidence of the route's members.
func (r *route) awaitCopy() {
	connections := r.listResumingConnections()
	if len(connections) == 0 {
		return
	}
	room := r.gateway.awaitRoom(r.room, r.getEvidence())
	room.hasMedia, room.hasLostMedia = false, false
	for _, c := range connections {
		room.hasMedia = room.hasMedia || c.state.SessionID != 0 && !c.hasLostMedia()
		room.hasLostMedia = room.hasLostMedia || c.hasLostMedia()
		if c.ownerHash != 0 && !slices.Contains(room.ownerHashes, c.ownerHash) {
			room.ownerHashes = append(room.ownerHashes, c.ownerHash)
		}
	}
}

func (r *route) listResumingConnections() (connections []*Connection) {
	for _, user := range r.users.ListValues() {
		if c, isConnection := user.(*Connection); isConnection && c.isAdmitted() {
			connections = append(connections, c)
		}
	}
	return connections
}

func (r *route) getEvidence() (evidence roster.Evidence) {
	for _, c := range r.listResumingConnections() {
		evidence = evidence.Merge(roster.Evidence{MemberID: c.state.Member.ID, RosterVersion: c.state.Cursor.RosterVersion})
	}
	return evidence
}

// checkAwaitedRooms ends the waits that are over, and tells every node of the others, for the joins at other gateways.
func (g *Gateway) checkAwaitedRooms() {
	now := g.monitor.GetRunningTime()
	g.unreportedAddresses = slices.DeleteFunc(g.unreportedAddresses, func(address string) bool {
		return g.openLink(address).hasReported() || g.store.GetLossAge() > copyTimeout
	})
	for _, address := range g.unreportedAddresses {
		if link := g.openLink(address); link.isDown {
			link.awaitHeldRooms()
		}
	}
	if g.awaitedRooms.GetCount() == 0 {
		return
	}
	linksByHash := make(map[uint64]*nodeLink, len(g.linkList))
	for _, link := range g.linkList {
		linksByHash[link.addressHash] = link
	}
	message, hasChanged := &wire.AwaitedRooms{}, false
	for _, room := range g.awaitedRooms.ListValues() {
		isExpired := now.Sub(room.evidenceTime) > evidenceLifetime
		if g.mayHaveUnreachableCopy(room, linksByHash) {
			room.waitTime = now
		}
		isWaiting := !isExpired && g.isWaiting(room)
		hasChanged, room.isAnnounced = hasChanged || room.isAnnounced != isWaiting, isWaiting
		if isWaiting {
			message.Rooms = append(message.Rooms, wire.AwaitedRoom{Room: room.name, Evidence: room.evidence})
		} else if isExpired {
			g.awaitedRooms.Delete(room.name)
		}
	}
	if hasChanged || len(message.Rooms) > 0 && now.Sub(g.awaitedAnnouncementTime) >= awaitedAnnouncementInterval {
		g.awaitedAnnouncementTime = now
		g.sendToLiveNodes(&wire.Envelope{AwaitedRooms: message})
	}
}

func (g *Gateway) mayHaveUnreachableCopy(room *awaitedRoom, linksByHash map[uint64]*nodeLink) bool {
	if g.store.IsRestoring() || g.hasJustStarted() {
		return true
	}
	// A nil element is a node that this gateway has never known.
	var links []*nodeLink
	for _, address := range g.unreportedAddresses {
		links = append(links, g.openLink(address))
	}
	for _, hash := range room.ownerHashes {
		if link := linksByHash[hash]; link == nil || !link.hasReported() || !link.peer.IsUp(nodeTimeout) {
			links = append(links, link)
		}
	}
	timeout := copyTimeout
	if room.hasMedia {
		timeout = mediaCopyTimeout
	} else if room.hasLostMedia && !slices.ContainsFunc(links, func(link *nodeLink) bool { return link == nil || !link.isRefusing() }) {
		timeout = restorationTimeout
	}
	return len(links) > 0 && g.monitor.GetRunningTime().Sub(room.startTime) < timeout
}

// mayLackRoom reports whether an unreachable node may hold a later state of the room than that with version and memberCount.
func (g *Gateway) mayLackRoom(name string, version uint64, memberCount int) bool {
	if room := g.awaitedRooms.Get(name); room != nil && g.isWaiting(room) {
		return version < max(uint64(room.evidence.MemberID), room.evidence.RosterVersion)
	}
	// A roster whose members no owner reports may be a former holder's copy of a room that has ended.
	mayHaveEnded := version == 0 || memberCount > 0 && g.roomOwners[name] == nil
	return mayHaveEnded && len(g.unreportedAddresses) > wire.MaxStandbys
}

// addEvidence completes a Locate.
func (r *route) addEvidence(locate *wire.Locate) {
	g := r.gateway
	if g.store.IsRestoring() {
		// The nodes must know of the room before the restoration ends.
		r.awaitCopy()
	}
	room := g.awaitedRooms.Get(r.room)
	locate.Evidence, locate.HasWaitedForCopy = r.getEvidence(), room != nil && !g.isWaiting(room)
	if room != nil {
		locate.Evidence = locate.Evidence.Merge(room.evidence)
	}
	if room == nil && g.hasJustStarted() || room != nil && g.isWaiting(room) {
		locate.MinVersion = uint64(locate.Evidence.MemberID)
	}
}

// refuseAbsentMembers ends the requests that needed an existing room when the latest Locate was sent.
func (r *route) refuseAbsentMembers(absence *wire.Absence) {
	for _, user := range r.askedUsers {
		switch c, isConnection := user.(*Connection); {
		case !slices.Contains(r.users.ListValues(), user):
		case isConnection && uint64(c.state.Member.ID) > absence.DeletedVersion:
			c.refuse(protocol.NewLeftError(c.state.Member.ID, protocol.LeaveRosterLost))
		case isConnection:
			c.refuse(protocol.NewLeftError(c.state.Member.ID, protocol.LeaveTimeout))
		default:
			user.refuse(newNotFound("room %q has no members", r.room))
		}
	}
}
