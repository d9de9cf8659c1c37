package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// An owner that a partition has cut off is not told of a takeover. It must not serve its
// outdated roster, and yet must serve while the store is merely down for everyone.
const (
	// maxStandbyReplyAge is less than a heartbeat interval plus the silence that a takeover needs.
	maxStandbyReplyAge = standbyHeartbeatInterval + suspicionTimeout*3/4
	// gatewayDelay is how late for its slot a gateway's heartbeat must be to suggest a partition.
	gatewayDelay = 300 * time.Millisecond
	// An owner that may be superseded writes its header each proofInterval, and a commit counts for proofLifetime.
	proofInterval = time.Second
	proofLifetime = 2 * time.Second
	// proofTimeout is how long it waits for the first commit before it sends its clients away.
	proofTimeout = time.Second
)

// ownershipProof is a room's evidence that no other node has taken it. The times are on the monitor's running clock.
type ownershipProof struct {
	// doubtTime is since when only the store can give that evidence, or 0.
	doubtTime eventloop.Time
	// writeTime is when the latest write that has committed for that purpose was staged.
	writeTime eventloop.Time
	// isOverdue means that the store has not given it in time, so that the room serves nobody.
	isWriting, isOverdue bool
	// takeoverTime is 0 for a room that was claimed in the store.
	takeoverTime eventloop.Time
}

// isOwnershipProven reports whether the owner may confirm, without a write, a request that arrived at requestTime.
func (r *room) isOwnershipProven(requestTime eventloop.Time) bool {
	isStandbyLate := slices.ContainsFunc(r.standbys, func(link *standbyLink) bool {
		return link.isLive() && requestTime.Sub(link.peer.AnsweredTime) > maxStandbyReplyAge
	})
	return !isStandbyLate && (r.hasRecentProof() || !r.mayBeSuperseded())
}

func (r *room) hasRecentProof() bool {
	return r.proof.writeTime != 0 && r.node.monitor.GetRunningTime().Sub(r.proof.writeTime) < proofLifetime
}

// mayBeSuperseded reports whether a node and a gateway beyond a partition could be serving the room.
func (r *room) mayBeSuperseded() bool {
	n := r.node
	if !n.hasSilentPeer() {
		return false
	}
	silenceTime, hasExitedGateway := n.findSilentGateways()
	if silenceTime == 0 && !hasExitedGateway {
		return false
	}
	sendingCount, departedCount, isStandbyIdle := 0, 0, false
	for _, m := range r.members.ListValues() {
		if m.isSendingMedia() {
			sendingCount++
			// That standby would have nominated this client.
			isStandbyIdle = isStandbyIdle || slices.ContainsFunc(r.standbys, func(link *standbyLink) bool { return link.hasFailed() && link.canReach(m) })
		} else if m.hasSentMedia && !m.state.IsLeaving {
			departedCount++
		}
	}
	if silenceTime == 0 {
		// A firewall that resets connections makes a partition look like the exit of the processes beyond it.
		return sendingCount == 0 && departedCount > 1
	}
	// A takeover during the partition has needed a proof of its own.
	return departedCount > sendingCount || !isStandbyIdle && r.proof.takeoverTime < silenceTime && !n.reachesMajority()
}

// checkOwnership seeks the store's proof if it is needed, and without it sends the clients to another gateway.
func (r *room) checkOwnership() {
	proof, now := &r.proof, r.node.monitor.GetRunningTime()
	switch {
	case !r.mayBeSuperseded():
		proof.doubtTime = 0
	case proof.doubtTime == 0:
		proof.doubtTime = now
	}
	if proof.doubtTime != 0 && now.Sub(proof.writeTime) >= proofInterval {
		r.writeProof()
	}
	proof.isOverdue = proof.doubtTime != 0 && now.Sub(proof.doubtTime) >= proofTimeout && !r.hasRecentProof()
	unproven := r.unprovenAttachments
	r.unprovenAttachments = nil
	for _, a := range unproven {
		r.handleAttach(a)
	}
	if proof.isOverdue {
		r.redirectMembers()
	}
}

func (r *room) writeProof() {
	if r.writer == nil || r.proof.isWriting {
		return
	}
	r.proof.isWriting = true
	now := r.node.monitor.GetRunningTime()
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() { r.proof.isWriting, r.proof.writeTime = false, now })
}

// bindIfProven binds a to the member at once, or when the store or the standbys have answered.
func (m *member) bindIfProven(a *attachment) {
	r := m.room
	if r.isOwnershipProven(a.arrivalTime) {
		m.bindAttachment(a)
		return
	}
	r.unprovenAttachments = append(r.unprovenAttachments, a)
	if r.writer != nil && !r.proof.isWriting && !a.hasRequestedProof {
		a.hasRequestedProof = true
		r.writer.StageHeader()
		r.bindAfterCommit(a, m.state.Record.ID)
	}
}

func (r *room) redirectMembers() {
	for _, m := range r.members.ListValues() {
		if m.attachment != nil {
			m.attachment.refuse(newCutOffError())
		}
	}
}

func newCutOffError() *protocol.Error {
	return protocol.NewUnavailableError("the room seems to have moved to a node that this gateway cannot reach")
}

func (m *member) isSendingMedia() bool {
	return m.session != nil && m.session.isPathAlive && m.session.hasInput && m.session.unreachableTime == 0
}

func (n *Node) hasSilentPeer() bool {
	for _, peer := range n.monitor.ListPeers() {
		if peer.GetDelay() >= standbyTimeout {
			return true
		}
	}
	return false
}

// findSilentGateways returns when the latest gateway to fall silent was last heard, or 0, and whether one has exited.
func (n *Node) findSilentGateways() (silenceTime eventloop.Time, hasExited bool) {
	maxSilence := min(time.Duration(max(n.gateways.GetCount(), maxUnscheduledGateways))*slotInterval, maxSlotPeriod) + gatewayDelay
	for _, link := range n.gateways.ListValues() {
		if link.hasExited {
			hasExited = true
		} else if n.monitor.GetRunningTime().Sub(link.receiveTime) > maxSilence {
			silenceTime = max(silenceTime, link.receiveTime)
		}
	}
	return silenceTime, hasExited
}

// reachesMajority reports whether this node and the peers that answer it cover more than half of the zones, or of the nodes if there is one zone.
func (n *Node) reachesMajority() bool {
	isZoneReached, reachedCount := map[string]bool{n.self.Zone: true}, 1
	peers := n.monitor.ListPeers()
	for _, peer := range peers {
		zone, isReached := n.getZone(peer.Address), peer.IsUp(standbyTimeout)
		if isZoneReached[zone] = isZoneReached[zone] || isReached; isReached {
			reachedCount++
		}
	}
	if len(isZoneReached) == 1 {
		return 2*reachedCount > len(peers)+1
	}
	zoneCount := len(isZoneReached)
	maps.DeleteFunc(isZoneReached, func(_ string, isReached bool) bool { return !isReached })
	return 2*len(isZoneReached) > zoneCount
}
