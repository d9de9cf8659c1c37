package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

// A node has a media fault if clients reach other nodes better than this one. Each finding compares two
// nodes' paths to the same client, so that a cause on the clients' side, or in the whole cluster, gives none.
const (
	// minAffectedCount is the number of identities that a finding needs, so that one client cannot cause it.
	minAffectedCount = 2
	// Loss counts for at least minFaultDuration, since a node without rooms may seem healthy. Without
	// further evidence it ends after faultLifetime, and the node gets new rooms last for unreliablePeriod.
	minFaultDuration = 15 * time.Second
	faultLifetime    = time.Minute
	// A session that has not connected for unconnectedTimeout, on a node that hears no client, is replaced by one that lists the standbys.
	// That precedes the SDKs' own timeouts. A shorter one restarts the first connection of a slow client.
	unconnectedTimeout = 3 * time.Second
	// lostPathTimeout is the same on any node, for a member that has had media there. It exceeds the SDKs' own timeouts.
	lostPathTimeout = 10 * time.Second
	// standbyLeadTimeout is how much later than a standby a client may reach the owner.
	standbyLeadTimeout = 1500 * time.Millisecond
	// moveCooldown is how long a planned move keeps a room from causing the next, since the cause may have moved with it.
	moveCooldown = time.Minute
)

// mediaFault is a node's finding about its own path to the clients.
type mediaFault struct {
	// startTime is 0 while there is none.
	startTime, expiryTime eventloop.Time
	// isUnreachable means that clients fail to connect, and isSilent that none answers at all. Any acknowledgement
	// beyond acknowledgementCount then ends the fault.
	isUnreachable, isSilent bool
	acknowledgementCount    uint64
	// hasSizeLimit means that large packets are lost in direction. Checks are small, so only a large packet or expiryTime ends that fault.
	hasSizeLimit bool
	direction    forwarder.Direction
	// isOutOfService means that enough peers have no fault for this node to give up its rooms.
	isOutOfService bool
	// failedClient is the latest that has reached only a standby, unless a new session has connected since.
	failedClient struct {
		room, identity string
		time           eventloop.Time
	}
}

// connectionAttempt is the state of a session whose client has answered, and has not reached the owner.
type connectionAttempt struct {
	// startTime is when that was first seen, and standbyTime when a standby was first seen to reach the client, or 0.
	startTime, standbyTime eventloop.Time
	isReported             bool
}

func (n *Node) hasMediaFault() bool { return n.mediaFault.startTime != 0 }

func (n *Node) reportMediaFault(isUnreachable bool) {
	fault, now := &n.mediaFault, n.loop.Now()
	if !n.hasMediaFault() {
		fault.startTime, fault.isSilent, fault.acknowledgementCount = now, n.hasLostRoomsInSilence(), n.outboundSilence.packetCount
		n.logger.Error("clients reach other nodes better than this one; check its firewall, advertised addresses and network", "unreachable", isUnreachable)
	}
	fault.expiryTime, fault.isUnreachable, fault.hasSizeLimit = now.Add(faultLifetime), isUnreachable, false
}

func (n *Node) endMediaFault() {
	n.logger.Info("the media path shows no further fault")
	n.mediaFault, n.unreliableUntil = mediaFault{}, n.loop.Now().Add(unreliablePeriod)
}

func (n *Node) hasLostRoomsInSilence() bool {
	return n.inboundSilence.hasLostRooms() || n.outboundSilence.hasLostRooms()
}

// checkMediaPath collects the evidence, and moves the rooms of a node with a fault.
func (n *Node) checkMediaPath() {
	for _, r := range n.rooms.ListValues() {
		r.checkConnectionAttempts()
	}
	n.pathComparison.advance()
	if fault := &n.mediaFault; n.hasMediaFault() && (n.loop.Now() >= fault.expiryTime || fault.isSilent && n.outboundSilence.packetCount > fault.acknowledgementCount) {
		n.endMediaFault()
	}
	isSettled := !n.mediaFault.hasSizeLimit || n.loop.Now().Sub(n.mediaFault.startTime) >= sizeMoveDelay
	if n.mediaFault.isOutOfService = n.hasMediaFault() && isSettled && n.areMostPeersHealthy(); !n.mediaFault.isOutOfService {
		return
	}
	for _, r := range n.rooms.ListValues() {
		// A full standby is better than no media, and worse than lossy media.
		if link := r.findHealthyTarget(); link != nil && (n.mediaFault.isUnreachable || link.peer.Load.GetFreeCount() >= 0) {
			r.move = &move{startTime: n.loop.Now()}
		}
	}
}

// areMostPeersHealthy reports whether at least one, and at least half, of the peers that could take rooms have no media fault.
func (n *Node) areMostPeersHealthy() bool {
	healthyCount, faultyCount := 0, 0
	for _, peer := range n.monitor.ListPeers() {
		switch {
		case !peer.IsUp(detector.GrantLifetime) || peer.Load.IsDraining:
		case peer.Load.HasMediaFault:
			faultyCount++
		default:
			healthyCount++
		}
	}
	return healthyCount >= max(1, faultyCount)
}

// findHealthyTarget returns the standby to which a new move would go, if it has no fault and reaches a client of the room, or none is connected.
func (r *room) findHealthyTarget() *standbyLink {
	link, members := r.getMoveTarget(), r.members.ListValues()
	if r.move != nil || link == nil || link.peer.Load.HasMediaFault || link.peer.Load.IsMediaSilent {
		return nil
	}
	if slices.ContainsFunc(members, (*member).isConnected) && !slices.ContainsFunc(members, link.canReach) {
		return nil
	}
	return link
}

func (r *room) hasJustMoved() bool {
	return r.takeoverTime != 0 && r.previousOwner == "" && !r.isFromDrain && r.node.loop.Now().Sub(r.takeoverTime) < moveCooldown
}

func (m *member) isConnected() bool { return m.getSession() != nil && m.getSession().IsPathAlive() }

// listInitialStandbys returns the standbys for the first offer of the member's next session. They are listed only after a failure
// to connect, or a loss of the path while no client answers this node, to tell a fault of this node from one of the client.
func (m *member) listInitialStandbys() []*standbyLink {
	n := m.room.node
	hasPathFailed := m.getSession() != nil && (m.getSession().IsConnecting() || m.getSession().IsHandshakeStalled()) || m.hasOnlySignalling() && n.outboundSilence.hasSilentSessions
	if !n.hasMediaFault() && !hasPathFailed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.room.standbys), func(link *standbyLink) bool { return !link.isLive() })
}

// checkConnectionAttempts finds the clients that reach a standby and not this node. It moves a room that has several, or no other, or one that canMoveFor.
func (r *room) checkConnectionAttempts() {
	n, now := r.node, r.node.monitor.GetRunningTime()
	var failed []*member
	connectedCount := 0
	for _, m := range r.members.ListValues() {
		s := m.getSession()
		if m.isConnected() {
			connectedCount++
		}
		if s == nil || !s.IsConnecting() {
			continue
		}
		attempt := &m.attempt
		switch {
		case attempt.startTime == 0:
			attempt.startTime = now
		case len(m.state.Session.StandbyEpochs) == 0:
			age := now.Sub(attempt.startTime)
			isOverdue := age >= unconnectedTimeout && n.outboundSilence.hasSilentSessions || age >= lostPathTimeout && m.negotiator.GetConnectTime() != 0
			if isOverdue && m.attachment != nil && r.getLiveStandby() != nil {
				m.replaceSession("the client has not reached the room's owner")
			}
		case !m.isProtected():
			attempt.standbyTime = 0
		case attempt.standbyTime == 0:
			attempt.standbyTime = now
		case now.Sub(attempt.standbyTime) >= standbyLeadTimeout:
			if failed = append(failed, m); !attempt.isReported {
				attempt.isReported = true
				n.recordFailedClient(r.key.Name, &m.state.Record.Member)
			}
		}
	}
	if len(failed) == 0 || r.hasJustMoved() {
		return
	}
	if link := r.findHealthyTarget(); link != nil && (len(failed) >= minAffectedCount || connectedCount == 0 || r.canMoveFor(failed[0], link)) {
		r.move = &move{startTime: n.loop.Now()}
	}
}

// canMoveFor reports whether a move to target would give the failed member media, and leave every other member with its own.
// An identity that is in several of the node's rooms moves none, so that one client cannot empty a node.
// Without the store this node could not become a standby, so the move would use up one of the room's failovers.
func (r *room) canMoveFor(failed *member, target *standbyLink) bool {
	if load := target.peer.Load; load.IsDegraded() || load.GetFreeCount() < 0 || !target.canReach(failed) || r.node.store.hasRecentlyFailed() {
		return false
	}
	wouldLoseMedia := func(m *member) bool { return m.isConnected() && !target.canReach(m) }
	hasSameIdentity := func(m *member) bool { return m.state.Record.Identity == failed.state.Record.Identity }
	return !slices.ContainsFunc(r.members.ListValues(), wouldLoseMedia) && !slices.ContainsFunc(r.node.rooms.ListValues(), func(other *room) bool {
		return other != r && slices.ContainsFunc(other.members.ListValues(), hasSameIdentity)
	})
}

// recordFailedClient reports a fault at the second client, of another room, that reaches only a standby.
func (n *Node) recordFailedClient(room string, client *protocol.Member) {
	previous, now := &n.mediaFault.failedClient, n.loop.Now()
	if now.Sub(previous.time) < faultLifetime && previous.room != room && previous.identity != client.Identity {
		n.reportMediaFault(true)
	}
	previous.room, previous.identity, previous.time = room, client.Identity, now
}

func (n *Node) recordNewConnection() {
	n.mediaFault.failedClient.time, n.handshakeTime = 0, n.loop.Now()
}
