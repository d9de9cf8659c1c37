package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// silenceReportDelay exceeds the 750 ms after which a media worker reports a client's silence. A longer one delays a removal just after a standby's loss.
const silenceReportDelay = 900 * time.Millisecond

// lostStandby is a failed standby that may have taken over. Only the members' sessions would show that, and a removal deletes them.
type lostStandby struct {
	link *standbyLink
	// lossTime is when it last answered, and evidenceTime when a client or gateway that was cut off with it is known to be silent.
	lossTime, evidenceTime eventloop.Time
	// version is the roster version at its loss, which bounds the IDs of the members that it has.
	version uint64
	// formerMemberIDs are those of the members whose leave it may lack, and whose clients may still use it.
	formerMemberIDs []protocol.MemberID
}

func (r *room) recordStandbyLoss(link *standbyLink) {
	if r.node.hasHolderExited(link.Grant) {
		return
	}
	r.addLostHolders(link.Address)
	lossTime := link.peer.AnsweredTime
	r.proof.standbyLossTime = max(r.proof.standbyLossTime, lossTime)
	// An adopted standby has reported its paths to the previous owner.
	if link.recordedLossTime != lossTime && (link.hasReportedPath || link.isAdopted) {
		evidenceTime := min(link.peer.GetSilenceStart(), r.node.loop.Now()).Add(max(silenceReportDelay, r.node.getMaxGatewaySilence()))
		r.proof.lostStandbys = append(r.proof.lostStandbys, &lostStandby{link, lossTime, evidenceTime, r.rosterVersion, slices.Sorted(maps.Keys(link.unackedLeaves))})
	}
	link.recordedLossTime = lossTime
}

// isVoluntary reports whether the member has asked to leave. The client of a replaced one may still run, on another device.
func isVoluntary(leave *roster.Change) bool { return leave.Reason == protocol.LeaveRequested }

// recordLeave takes a committed leave, before the member's session is deleted.
func (r *room) recordLeave(leave *roster.Change) {
	id, m := leave.Record.ID, r.members.Get(leave.Record.ID)
	// Such a client is on this side of each loss so far, so it is told of its leave.
	hasSignalled := m.hasLiveGateway() && m.hasSignalledSince(r.proof.standbyLossTime.Add(standbyTimeout))
	if isVoluntary(leave) || hasSignalled || r.hasArrived(id, true) {
		r.removeExposedMember(id)
	}
	if isVoluntary(leave) || leave.Record.IsSignallingOnly {
		return
	}
	for _, link := range r.standbys {
		if isLossRecorded := link.recordedLossTime == link.peer.AnsweredTime; !isLossRecorded && leave.Reason != protocol.LeaveTimeout {
			link.unackedLeaves[id] = link.sequence + 1
		}
	}
	// The other sessions may be deleted with this one, and would then not show a later takeover.
	isRemoval := leave.Reason == protocol.LeaveRemoved || leave.Reason == protocol.LeaveRoomEnded
	for _, lost := range r.proof.lostStandbys {
		if !hasSignalled && lost.mayServeMember(m, !isRemoval && lost.isIdle()) {
			lost.formerMemberIDs = append(lost.formerMemberIDs, id)
		}
	}
	if leave.Reason == protocol.LeaveReplaced && m.hasLiveGateway() && !m.isSendingMedia() {
		r.updateSupersededRivals(true)
		r.updateLostStandbys(true)
	}
}

// getStandbyEvidenceDelay returns the time until each unreachable standby has passed its evidenceTime, and has been lost for minLossAge.
func (r *room) getStandbyEvidenceDelay(minLossAge time.Duration) (delay time.Duration) {
	for _, lost := range r.proof.lostStandbys {
		if !r.node.isPeerUp(lost.link.Address) {
			delay = max(delay, max(lost.evidenceTime, lost.lossTime.Add(minLossAge)).Sub(r.node.loop.Now()))
		}
	}
	return delay
}

// runAfterStandbyEvidence calls callback once each standby has answered, or the sessions show which members it may serve. It does not if the room closes first.
func (r *room) runAfterStandbyEvidence(minLossAge time.Duration, callback func()) {
	r.proof.removalTime = r.node.loop.Now()
	// An unanswered heartbeat bounds the time of a loss.
	r.requestStandbyReplies(r.proof.removalTime)
	r.runAfterReplication(func(bool) {
		for _, link := range r.standbys {
			if link.hasFailed() {
				r.recordStandbyLoss(link)
			}
		}
		r.node.loop.RunAfter(r.getStandbyEvidenceDelay(minLossAge), func() {
			if !r.isClosed {
				callback()
			}
		})
	})
}

// updateLostStandbys records the possible rivals among them, and removes those that can no longer take over.
// Before that it records none while no client seems to have left and no removal or move is requested, as after an ordinary crash.
func (r *room) updateLostStandbys(hasRemoval bool) {
	r.proof.lostStandbys = slices.DeleteFunc(r.proof.lostStandbys, func(lost *lostStandby) bool {
		isOverdue := r.node.loop.Now().Sub(lost.lossTime) > departureWindow
		switch {
		case r.node.isPeerUp(lost.link.Address):
		case r.writer == nil:
			return false
		case isOverdue || hasRemoval || r.move != nil || r.hasClientWithRival():
			lost.recordIfRival()
		}
		return isOverdue
	})
}

func (s *lostStandby) recordIfRival() {
	r, addresses := s.link.room, []string{s.link.Address}
	if !s.link.peer.HasExitedWithoutReset() {
		r.recordVanishedMembers(addresses, s.lossTime, s.isLostTogether)
	}
	gatewayAddresses := mergeSorted(r.node.listGatewaysLostWith(s.lossTime, s.link.peer), r.node.listSilentGateways())
	if len(gatewayAddresses) == 0 {
		return
	}
	var presentIDs []protocol.MemberID
	isIdle := s.isIdle()
	for _, m := range r.members.ListValues() {
		if s.mayServeMember(m, isIdle) && !r.hasArrived(m.state.Record.ID, true) {
			presentIDs = append(presentIDs, m.state.Record.ID)
		}
	}
	r.addUnobservedRivals(rivalSet{addresses, mergeSorted(presentIDs, s.formerMemberIDs)}, gatewayAddresses)
}

// isLostTogether reports whether the media of memberSession stopped at the standby's loss.
func (s *lostStandby) isLostTogether(memberSession *session) bool {
	delay := memberSession.unreachableTime.Sub(s.lossTime)
	return delay > minDepartureDelay && delay < maxDepartureDelay
}

// mayServeMember reports whether m may use the standby, if a gateway is on its side. With isIdle, only a member whose media has stopped since the loss may.
func (s *lostStandby) mayServeMember(m *member, isIdle bool) bool {
	record := &m.state.Record
	switch {
	case uint64(record.ID) > s.version || record.IsSignallingOnly:
		return false
	case m.isSendingMedia():
		return m.room.node.loop.Now() < s.evidenceTime || !isIdle && !m.hasLiveGateway()
	case m.departureTime != 0 || m.session != nil && s.isLostTogether(m.session):
		return true
	default:
		hasQuitEarlier := m.hasQuit() && (m.session == nil || m.session.unreachableTime.Sub(s.lossTime) <= minDepartureDelay)
		return !isIdle && !hasQuitEarlier
	}
}

// isIdle reports whether a client that the standby would have nominated sends its media here, and none has followed it.
func (s *lostStandby) isIdle() bool {
	members := s.link.room.members.ListValues()
	return !slices.ContainsFunc(members, (*member).isWithRival) &&
		slices.ContainsFunc(members, func(m *member) bool { return m.isSendingMedia() && s.link.paths[m.state.Record.ID] != nil })
}

// hasUnconfirmedRemoval reports whether an empty room keeps its owner, whose evidence may end the doubt sooner than a later
// owner's. A release within grantLifetime would also discard a request that waits for the standbys.
func (r *room) hasUnconfirmedRemoval() bool {
	return r.hasRemovalWithin(grantLifetime) || r.hasRemovalWithin(roster.Retention) && r.mayHaveRival(0)
}

func (r *room) hasRemovalWithin(period time.Duration) bool {
	return r.proof.removalTime != 0 && r.node.loop.Now().Sub(r.proof.removalTime) < period
}

func (n *Node) isPeerUp(address string) bool {
	peer := n.monitor.GetPeer(address)
	return peer != nil && peer.IsUp(standbyTimeout)
}
