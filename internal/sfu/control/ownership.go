package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// An owner that a partition has cut off is not told of a takeover. It must not serve its
// outdated roster, and yet must serve while the store is merely down for everyone.
const (
	// gatewayDelay is how late for its slot a gateway's heartbeat must be to suggest a partition.
	gatewayDelay = 300 * time.Millisecond
	// An owner that may be superseded writes its header each proofInterval, and a commit counts for proofLifetime.
	proofInterval = time.Second
	proofLifetime = 2 * time.Second
	// proofTimeout is how long it waits for the first commit before it sends its clients away.
	proofTimeout = time.Second
	// claimCheckInterval spaces the writes by which any owner learns of a claim from beyond a partition. It is well under memberTimeout.
	claimCheckInterval = 10 * time.Second
	// claimTimeout is how long after a takeover a resume waits for the committed roster. A longer one delays a rejoin while the store is down.
	claimTimeout = 200 * time.Millisecond
	// departureDelay is how long a media worker takes to report that a client has stopped sending, with a margin.
	departureDelay = time.Second
	// departureWindow is how long after a standby's last reply a client's silence can be due to its takeover.
	departureWindow = grantLifetime + 1500*time.Millisecond
	// returnProofLifetime is how long a client that has resumed after an outage may take to send media, on a new session if necessary.
	returnProofLifetime = 10 * time.Second
)

// ownershipProof is a room's evidence that no other node has taken it. The times are on the monitor's running clock.
type ownershipProof struct {
	// doubtTime is since when only the store can give that evidence, or 0.
	doubtTime eventloop.Time
	// writeTime is when the latest write that has committed for that purpose was staged.
	writeTime eventloop.Time
	// isOverdue means that the store has not given it in time, so that the room serves nobody.
	isWriting, isOverdue bool
	// isAwaitingReply means that the room is in Node.roomsAwaitingReply.
	isAwaitingReply bool
	// takeoverTime is 0 for a room that was claimed in the store.
	takeoverTime eventloop.Time
	// isReplicaExpired means that the room was taken over after its grant had expired, so the replica may lack confirmed removals.
	isReplicaExpired bool
	// hasInheritedPath means that this node had a checked path to a client at its unplanned takeover.
	hasInheritedPath bool
	// isTakenByMajority means that the room had no media at its takeover, and the store had not answered.
	// If a gateway was lost by then, a majority of the nodes was the only proof, of this node or of its unclaimed predecessor.
	isTakenByMajority bool
	// mediaEndTime, on the loop's clock, is when the last sender of an unclaimed room stopped, or 0 while one sends.
	mediaEndTime eventloop.Time
	idleStandby  idleStandby
	// standbyLossTime, on the loop's clock, is when the latest standby to fail last answered.
	standbyLossTime eventloop.Time
	// hasLostClients means that it seems to have taken the clients without the store, so that a write proves nothing.
	hasLostClients bool
	// recoveryTime, on the loop's clock, is when the room was claimed without a replica, or 0.
	recoveryTime eventloop.Time
	// isReclaimed means that this process then replaced itself, beside a rival.
	isReclaimed bool
}

// isReplyAwaited reports whether the standby has yet to answer a heartbeat from after requestTime.
// No earlier reply counts, because a standby whose connection is reset takes over at once.
func (l *standbyLink) isReplyAwaited(requestTime eventloop.Time) bool {
	return l.isLive() && l.peer.AnsweredTime < requestTime
}

func (r *room) isAnyReplyAwaited(requestTime eventloop.Time) bool {
	return slices.ContainsFunc(r.standbys, func(link *standbyLink) bool { return link.isReplyAwaited(requestTime) })
}

// requestStandbyReplies sends the heartbeats that isAnyReplyAwaited waits for, one at a time to each standby.
func (r *room) requestStandbyReplies(requestTime eventloop.Time) {
	for _, link := range r.standbys {
		if link.isReplyAwaited(requestTime) && link.peer.GetSilenceStart() == eventloop.Never {
			link.peer.SendHeartbeat()
		}
	}
	if !r.proof.isAwaitingReply {
		r.proof.isAwaitingReply, r.node.roomsAwaitingReply = true, append(r.node.roomsAwaitingReply, r)
	}
}

// retryAwaitingRooms follows each heartbeat reply.
func (n *Node) retryAwaitingRooms() {
	rooms := n.roomsAwaitingReply
	n.roomsAwaitingReply = nil
	for _, r := range rooms {
		if r.proof.isAwaitingReply = false; r.isClosed || len(r.unprovenAttachments) == 0 {
			continue
		}
		if requestTime := r.unprovenAttachments[0].arrivalTime; r.isAnyReplyAwaited(requestTime) {
			r.requestStandbyReplies(requestTime)
		} else {
			r.retryUnprovenAttachments()
		}
	}
}

// isOwnershipProven reports whether the owner may confirm, without a write, a request that arrived at requestTime, once no reply is awaited.
func (r *room) isOwnershipProven(requestTime eventloop.Time) bool {
	return !r.proof.hasLostClients && !r.mayHaveBeenTakenInPause() && !r.isClaimCheckAwaited(requestTime) &&
		(r.hasRecentProof() || !r.mayBeSuperseded() && !r.mayHaveUnnoticedTakeover(requestTime)) && !r.isGatewayReplyAwaited(requestTime)
}

// isClaimCheckAwaited reports whether a write must show that no recently failed standby has claimed the room before requestTime.
// Resumes continue during a store outage, so the wait ends after storeFailureTimeout.
func (r *room) isClaimCheckAwaited(requestTime eventloop.Time) bool {
	return r.writer != nil && r.followsStandbyLoss(requestTime) && r.node.loop.Now().Sub(requestTime) < storeFailureTimeout && !r.node.store.hasRecentlyFailed()
}

// followsStandbyLoss reports whether requestTime is within departureWindow of a failed standby's last reply.
func (r *room) followsStandbyLoss(requestTime eventloop.Time) bool {
	lossTime := r.proof.standbyLossTime
	for _, link := range r.standbys {
		if link.hasFailed() {
			lossTime = max(lossTime, link.peer.AnsweredTime)
		}
	}
	return lossTime != 0 && requestTime.Sub(lossTime) < departureWindow
}

// mayHaveBeenTakenInPause reports whether this process has resumed from a pause, and has not written the header since. The signs
// of a takeover are measured on the running clock, so they appear only later, and an earlier proof still counts as recent.
func (r *room) mayHaveBeenTakenInPause() bool {
	n := r.node
	wakeTime := n.monitor.GetWakeTime()
	return wakeTime != 0 && max(r.proof.writeTime, r.proof.takeoverTime) <= wakeTime &&
		n.monitor.GetRunningTime().Sub(wakeTime) < max(proofLifetime, n.getMaxGatewaySilence())
}

// mayHaveUnnoticedTakeover reports whether a standby may have taken the room before requestTime, too recently for mayBeSuperseded to see its signs.
func (r *room) mayHaveUnnoticedTakeover(requestTime eventloop.Time) bool {
	n := r.node
	// A partition that resets connections looks like the exit of a gateway.
	_, exitTime := n.findSilentGateways()
	return n.loop.Now().Sub(requestTime) < max(departureDelay, n.getMaxGatewaySilence()) && slices.ContainsFunc(r.standbys, func(link *standbyLink) bool {
		return link.ackedSequence > 0 && link.hasFailed() && requestTime.Sub(link.peer.AnsweredTime) < departureWindow &&
			(n.hasLostGateway(link.peer) || exitTime != 0 && n.monitor.GetRunningTime().Sub(exitTime) < departureWindow) &&
			!n.reachesMajority(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.AnsweredTime > link.peer.GetSilenceStart() })
	})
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
	silenceTime := n.findGatewayLoss()
	if silenceTime == 0 {
		return false
	}
	sendingCount, departedCount, vanishedCount, isStandbyIdle := 0, 0, 0, false
	for _, m := range r.members.ListValues() {
		hasResumed := n.monitor.GetRunningTime() < m.resumeDeadline
		isStandbyIdle = isStandbyIdle || hasResumed && m.hasOutlastedStandby()
		switch {
		case m.isSendingMedia():
			sendingCount++
			isStandbyIdle = m.checkIdleStandby() || isStandbyIdle
		case m.departureTime == 0 || m.state.IsLeaving:
		case hasResumed && !r.followsStandbyLoss(m.departureTime):
			// Only a standby continues a session. Any other node would have given the client a new one.
			sendingCount++
		default:
			departedCount++
			if m.session == nil || !m.session.isPathAlive {
				vanishedCount++
			}
		}
	}
	isInMajority := n.reachesMajority(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.IsUp(standbyTimeout) })
	if isInMajority && isStandbyIdle {
		// A client that follows a standby in the minority still answers this node's ICE checks.
		departedCount -= vanishedCount
	}
	// A takeover during the partition has needed a proof of its own. A majority is one only while it lasts, or until the claim:
	// once its nodes have reconnected to the store's side, a new owner there sees no sign of this one.
	needsMajority := r.proof.takeoverTime < silenceTime || r.proof.isTakenByMajority && r.writer == nil
	return departedCount > sendingCount || r.lacksMediaProof() || !isStandbyIdle && needsMajority && !isInMajority
}

// checkOwnership seeks the store's proof if it is needed, and without it sends the clients to another gateway.
func (r *room) checkOwnership() {
	proof, now := &r.proof, r.node.monitor.GetRunningTime()
	r.updateDoubt()
	// A claim may have preceded this node's first renewal, or have followed a client's report of silence.
	suspicionTime := r.node.renewal.suspicionTime
	isClaimPossible := suspicionTime != 0 && now.Sub(max(proof.writeTime, suspicionTime)) >= claimCheckInterval
	if isClaimPossible || proof.doubtTime != 0 && now.Sub(proof.writeTime) >= proofInterval {
		r.writeProof()
	}
	r.retryUnprovenAttachments()
	if proof.isOverdue {
		r.redirectMembers()
	}
}

func (r *room) retryUnprovenAttachments() {
	unproven := r.unprovenAttachments
	r.unprovenAttachments = nil
	for _, a := range unproven {
		r.handleAttach(a)
	}
}

func (r *room) updateDoubt() {
	proof, now := &r.proof, r.node.monitor.GetRunningTime()
	switch {
	case !r.mayBeSuperseded():
		proof.doubtTime = 0
	case proof.doubtTime == 0:
		proof.doubtTime = now
	}
	proof.hasLostClients = r.checkDepartures()
	proof.isOverdue = proof.hasLostClients || proof.doubtTime != 0 && now.Sub(proof.doubtTime) >= proofTimeout && !r.hasRecentProof()
}

// updateDeparture sets departureTime when the member's media stops or starts. A client that exits has closed its connection
// by the time that its silence is reported. One that follows a standby waits longer than that before it leaves its gateway.
func (m *member) updateDeparture(wasSending bool) {
	m.updateMediaEnd(wasSending)
	switch {
	case m.isSendingMedia():
		m.departureTime = 0
	case !wasSending:
	case m.state.HasClosedConnection:
		// The client may have changed to a gateway of the previous owner, which has taken the call back.
		m.departureTime, m.hasResumedSession = 0, false
	case m.room.hasRecentPeerLoss():
		m.departureTime, m.resumeDeadline = m.room.node.loop.Now(), 0
	default:
		m.departureTime = 0
	}
}

// hasRecentPeerLoss reports whether a standby or another peer has stopped answering within departureWindow.
func (r *room) hasRecentPeerLoss() bool {
	return r.node.loop.Now().Sub(r.proof.standbyLossTime) < departureWindow || slices.ContainsFunc(r.node.monitor.ListPeers(), func(peer *liveness.Peer) bool {
		return peer.IsDown(inquiryDelay) && peer.GetDelay() < departureWindow
	})
}

// checkDepartures reports whether most clients have moved to a lost standby. Such a client still answers this node's ICE checks, and sends it no media.
func (r *room) checkDepartures() bool {
	if r.proof.standbyLossTime == 0 {
		return false
	}
	departedCount, remainingCount := 0, 0
	for _, m := range r.members.ListValues() {
		s := m.session
		if s == nil || !s.isPathAlive || s.unreachableTime != 0 && m.state.HasClosedConnection && m.departureTime == 0 {
			continue
		}
		if delay := s.unreachableTime.Sub(r.proof.standbyLossTime); delay > 0 && delay < departureWindow {
			s.departureTime = s.unreachableTime
		}
		if s.isDeparted() {
			departedCount++
		} else {
			remainingCount++
		}
	}
	if departedCount == 0 || departedCount < remainingCount {
		return false
	}
	return r.node.findGatewayLoss() != 0
}

// isCutOff reports whether request must be refused. A resume may first show that no other node serves its client, or any client.
func (r *room) isCutOff(request *wire.Attach) bool {
	if request.IsRecalled {
		r.recall.isRequested, r.recall.hasSeenToken = true, true
	}
	if r.isRecalling() {
		return true
	}
	sender := r.members.Get(request.Member.ID)
	if sender != nil && sender.state.Record.RequestID != request.Member.RequestID {
		sender = nil
	}
	if request.SessionID > r.lastSerial {
		for _, m := range r.members.ListValues() {
			m.hasResumedSession = false
		}
	} else if request.SessionID != 0 && sender != nil {
		sender.hasResumedSession = true
	}
	if !r.proof.isOverdue {
		return false
	}
	for _, m := range r.members.ListValues() {
		if m == sender {
			m.refusalTime = r.node.loop.Now()
			m.recordResumedSession(request.SessionID)
		}
		if m.session != nil && (request.IsSessionLost || m == sender && (request.IsMediaSilent || request.SessionID == 0)) {
			m.session.strandedTime = m.session.unreachableTime
		}
	}
	r.updateDoubt()
	return r.proof.isOverdue
}

// idleStandby is a silent standby that has left clients with this node for longer than it could take the room over.
// Their media remains a proof on a later session, which that standby has not checked.
type idleStandby struct {
	link *standbyLink
	// answeredTime is that of the link's peer in this silence.
	answeredTime eventloop.Time
	members      map[*member]bool
}

// checkIdleStandby reports whether a silent standby would have nominated the member, which sends media, and records a lasting silence.
func (m *member) checkIdleStandby() bool {
	r, idle := m.room, &m.room.proof.idleStandby
	index := slices.IndexFunc(r.standbys, func(link *standbyLink) bool { return link.hasFailed() && link.canReach(m) })
	if isRecorded := m.hasOutlastedStandby(); isRecorded || index < 0 {
		return isRecorded
	}
	if link := r.standbys[index]; link.peer.GetDelay() >= departureWindow {
		if idle.link != link || idle.answeredTime != link.peer.AnsweredTime {
			*idle = idleStandby{link, link.peer.AnsweredTime, map[*member]bool{}}
		}
		idle.members[m], m.resumeDeadline = true, 0
	}
	return true
}

func (m *member) hasOutlastedStandby() bool {
	idle := &m.room.proof.idleStandby
	return idle.members[m] && idle.link.peer.AnsweredTime == idle.answeredTime && slices.Contains(m.room.standbys, idle.link)
}

// recordResumedSession takes a resume's sessionID. After an outage, the client needs signalling to restore that session's media.
func (m *member) recordResumedSession(sessionID uint64) {
	if r := m.room; sessionID != 0 && sessionID <= r.lastSerial {
		m.resumeDeadline = r.node.monitor.GetRunningTime().Add(returnProofLifetime)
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
	if m.hasTimedOut {
		r.bindAfterCommit(a, m.state.Record.ID)
		return
	}
	isProven, isReplyAwaited := !m.isClaimAwaited(a) && r.isOwnershipProven(a.arrivalTime), r.isAnyReplyAwaited(a.arrivalTime)
	if isProven && !isReplyAwaited {
		m.bindAttachment(a)
		return
	}
	r.unprovenAttachments = append(r.unprovenAttachments, a)
	if isReplyAwaited {
		r.requestStandbyReplies(a.arrivalTime)
	}
	// The standbys usually answer first, which saves the write.
	if isProven && !slices.ContainsFunc(r.standbys, func(link *standbyLink) bool { return link.isLive() && link.peer.IsDown(liveness.TickInterval) }) {
		return
	}
	if r.writer != nil && !r.proof.isWriting && !a.hasRequestedProof {
		a.hasRequestedProof = true
		r.writer.StageHeader()
		r.bindAfterCommit(a, m.state.Record.ID)
	}
}

func (r *room) redirectMembers() {
	for _, m := range r.members.ListValues() {
		if m.hasResumedSession = false; m.attachment == nil {
			continue
		}
		if r.writer != nil {
			m.attachment.isRecalled = true
			m.sendJoined(false)
		} else {
			// A previous owner that still runs takes the call back once these clients have tried its gateways.
			r.recall.isRequested = true
		}
		m.attachment.refuse(newCutOffError())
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

func (n *Node) getMaxGatewaySilence() time.Duration {
	return min(time.Duration(max(n.gateways.GetCount(), maxUnscheduledGateways))*slotInterval, maxSlotPeriod) + gatewayDelay
}

// findSilentGateways returns when the latest gateway to fall silent was last heard, and when the latest to exit was. Either may be 0.
func (n *Node) findSilentGateways() (silenceTime, exitTime eventloop.Time) {
	for _, link := range n.gateways.ListValues() {
		if link.hasExited {
			exitTime = max(exitTime, link.receiveTime)
		} else if link.isSilent() {
			silenceTime = max(silenceTime, link.receiveTime)
		}
	}
	return silenceTime, exitTime
}

func (l *gatewayLink) isSilent() bool {
	return l.node.monitor.GetRunningTime().Sub(l.receiveTime) > l.node.getMaxGatewaySilence()
}

// findGatewayLoss returns the later result of findSilentGateways. A firewall that resets connections makes a partition look like an exit.
func (n *Node) findGatewayLoss() eventloop.Time {
	silenceTime, exitTime := n.findSilentGateways()
	return max(silenceTime, exitTime)
}

// reachesMajority reports whether this node and those of peers that it reaches cover more than half of the zones, or of the nodes if there is one zone.
func (n *Node) reachesMajority(peers []*liveness.Peer, isReached func(*liveness.Peer) bool) bool {
	return n.coversMajority(peers, true, isReached)
}

// coversMajority is reachesMajority for a set that has this node only if hasSelf.
func (n *Node) coversMajority(peers []*liveness.Peer, hasSelf bool, isReached func(*liveness.Peer) bool) bool {
	isZoneReached, reachedCount := map[string]bool{n.self.Zone: hasSelf}, 0
	if hasSelf {
		reachedCount++
	}
	for _, peer := range peers {
		zone := n.getZone(peer.Address)
		if isZoneReached[zone] = isZoneReached[zone] || isReached(peer); isReached(peer) {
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
