package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A holder of the room that was lost together with a gateway, or with several clients, may serve each member that has not
// arrived at this owner since, asked to leave, or been told of its leave. The header keeps that for later owners.

// rivalLifetime is how long a rival that never answers counts as possible. Nothing distinguishes it from
// a node that has exited for good, after which the room's end would never be confirmed without this limit.
const rivalLifetime = 24 * time.Hour

// arrivalTimeout is how long after a claim a removal waits for its clients' media, which it would stop. Without
// that media it cannot be confirmed after the crash of a host. A longer one delays the removal of an offline member.
const arrivalTimeout = 1500 * time.Millisecond

// maxReplicationDelay is how long before its last answer a standby may have missed a leave. A longer one records more members that have only reloaded.
const maxReplicationDelay = 2 * standbyTimeout

// rivalRecord is the owner's state behind Header.Rivals.
type rivalRecord struct {
	// staged is the latest value of Header.Rivals, which is the union of observed and unobserved.
	staged *roster.Rivals
	// observed are the nodes of mayHaveRivalMajority, whose evidence decides about them. unobserved are lost earlier holders.
	observed, unobserved rivalSet
	// superseded are the holders that were replaced by this owner's claim or just before it. They
	// become unobserved if a gateway was lost too, at a removal, before a move or after departureWindow.
	superseded           rivalSet
	hasSupersededStandby bool
	// gatewayAddresses and hasNoGateway are the next values of those fields of staged.
	gatewayAddresses []string
	hasNoGateway     bool
	// gatewayLossTime is when one of the record's gateways was last unreachable, and at least loadTime.
	loadTime, gatewayLossTime eventloop.Time
}

// loadRivalRecord continues the record of an earlier owner. previous is the header before the claim.
func (r *room) loadRivalRecord(previous roster.Header) {
	n, state := r.node, &r.proof.rivals
	*state = rivalRecord{staged: r.writer.GetHeader().Rivals, loadTime: n.loop.Now(), gatewayLossTime: n.loop.Now()}
	if previous.Rivals != nil {
		state.unobserved = rivalSet{previous.Rivals.NodeAddresses, previous.Rivals.MemberIDs}
		state.gatewayAddresses, state.hasNoGateway = previous.Rivals.GatewayAddresses, previous.Rivals.HasNoGateway
	}
	r.proof.previousOwner = cmp.Or(r.proof.previousOwner, n.monitor.GetPeer(previous.Owner.Address))
	n.recordHolderIncarnations(previous)
	var addresses []string
	for _, holder := range previous.ListHolders() {
		if holder != previous.Owner && holder.Address != n.self.Address && n.getStandbyLink(r.key.Name, holder.Epoch) == nil && !n.hasHolderExited(holder) {
			addresses = append(addresses, holder.Address)
		}
	}
	// A claim without a replica does not know when the holders were lost.
	var lossWallTime eventloop.Time
	if r.takeoverTime != 0 {
		lossWallTime = n.loop.GetWallTime().Add(cmp.Or(r.failureTime, r.takeoverTime).Sub(n.loop.Now()))
	}
	// A silent standby stays in the header while no other node could replace it.
	for _, address := range addresses {
		lossWallTime = min(lossWallTime, n.getAnsweredWallTime(address))
	}
	if failed := previous.FailedStandbys; failed != nil && n.loop.GetWallTime().Sub(failed.WallTime).Abs() < departureWindow {
		addresses, lossWallTime = append(addresses, failed.Addresses...), min(lossWallTime, failed.LossWallTime)
	}
	// Only a standby can lack a committed leave.
	var leavePeriod time.Duration
	if state.hasSupersededStandby = len(addresses) > 0; state.hasSupersededStandby {
		leavePeriod = 2 * departureWindow
	}
	if isPlanned := r.takeoverTime != 0 && r.previousOwner == ""; !isPlanned && previous.Owner.Address != "" && !n.hasHolderExited(previous.Owner) {
		addresses = append(addresses, previous.Owner.Address)
	}
	r.addLostHolders(slices.Concat(previous.LostHolders, addresses)...)
	if len(addresses) > 0 {
		state.superseded = rivalSet{mergeSorted(addresses), r.listExposedMembers(r.loadedVersion, leavePeriod, false)}
		state.superseded.removeMembers(func(id protocol.MemberID) bool {
			leave := r.writer.Committed.FindLeave(id)
			return leave != nil && leave.Reason == protocol.LeaveReplaced && lossWallTime.Sub(leave.Time) > maxReplicationDelay
		})
	}
	if !state.hasSupersededStandby {
		// The previous owner is the only suspect, and has itself seen these clients quit.
		state.superseded.removeMembers(func(id protocol.MemberID) bool {
			m := r.members.Get(id)
			return m != nil && m.hasQuit()
		})
	}
	r.handleRivalHolding(n.self.Address, roster.Grant{})
}

// addLostHolders adds addresses to lostHolderAddresses, and passes those to later owners with the next write.
// The header omits the nodes that are neither registered nor watched, which no later owner would count as lost peers.
func (r *room) addLostHolders(addresses ...string) {
	r.proof.lostHolderAddresses = mergeSorted(r.proof.lostHolderAddresses, addresses)
	if r.writer != nil {
		r.writer.SetLostHolders(slices.DeleteFunc(slices.Clone(r.proof.lostHolderAddresses), func(address string) bool {
			return r.node.registry.GetNode(address) == nil && r.node.monitor.GetPeer(address) == nil
		}))
	}
}

// getAnsweredWallTime returns when the node at address last answered this one, or 0 if that is unknown.
func (n *Node) getAnsweredWallTime(address string) eventloop.Time {
	peer := n.monitor.GetPeer(address)
	if peer == nil || peer.AnsweredTime == 0 {
		return 0
	}
	return n.loop.GetWallTime().Add(peer.AnsweredTime.Sub(n.loop.Now()))
}

// listExposedMembers returns the members with IDs up to version, and those that were made to leave within leavePeriod.
func (r *room) listExposedMembers(version uint64, leavePeriod time.Duration, includesSignallingOnly bool) (ids []protocol.MemberID) {
	addMember := func(record *roster.Record) {
		if uint64(record.ID) <= version && (includesSignallingOnly || !record.IsSignallingOnly) {
			ids = append(ids, record.ID)
		}
	}
	for _, record := range r.writer.Committed.ListRecords() {
		addMember(record)
	}
	for _, change := range r.writer.Committed.ListChangesSince(r.node.loop.GetWallTime().Add(-leavePeriod)) {
		if change.Kind == protocol.ChangeLeave && !isVoluntary(&change) {
			addMember(&change.Record)
		}
	}
	return mergeSorted(ids)
}

// recordFailedStandbys precedes the write that replaces them, after which the header would not name them.
func (r *room) recordFailedStandbys() {
	var addresses []string
	var maxLossAge time.Duration
	for _, lost := range r.proof.lostStandbys {
		if lossAge := r.node.loop.Now().Sub(lost.lossTime); lossAge < departureWindow {
			addresses, maxLossAge = append(addresses, lost.link.Address), max(maxLossAge, lossAge)
		}
	}
	if len(addresses) > 0 {
		r.writer.SetFailedStandbys(addresses, r.node.loop.GetWallTime().Add(-maxLossAge))
	}
}

// removeExposedMember takes the id of a former member whose client has asked to leave, or is told of its leave.
func (r *room) removeExposedMember(id protocol.MemberID) {
	state, isEqual := &r.proof.rivals, func(other protocol.MemberID) bool { return other == id }
	state.unobserved.removeMembers(isEqual)
	state.superseded.removeMembers(isEqual)
	for _, lost := range r.proof.lostStandbys {
		lost.formerMemberIDs = slices.DeleteFunc(lost.formerMemberIDs, isEqual)
	}
}

// hasArrived reports whether the member with id uses this owner. Unlike a superseded owner, a standby
// gives a new session to a client that is not told of its removal, so against one needsAttachment is true.
func (r *room) hasArrived(id protocol.MemberID, needsAttachment bool) bool {
	m := r.members.Get(id)
	return m != nil && m.isSendingMedia() && (m.hasLiveGateway() || !needsAttachment)
}

func (m *member) hasLiveGateway() bool { return m.attachment != nil && !m.attachment.link.isLost() }

// updateRivalRecord stages a new record if the possible rivals or their members have changed.
func (r *room) updateRivalRecord() {
	n, state := r.node, &r.proof.rivals
	// An earlier request has been confirmed, or has caused a record.
	hasRemoval := r.hasRemovalWithin(2 * grantLifetime)
	r.updateLostStandbys(hasRemoval)
	hasLostHolder := len(r.proof.lostStandbys)+len(state.superseded.addresses)+len(state.unobserved.addresses) > 0
	if r.writer == nil || r.isClosed || state.staged == nil && !hasRemoval && !hasLostHolder {
		return
	}
	state.unobserved.removeMembers(func(id protocol.MemberID) bool { return r.hasArrived(id, true) })
	state.superseded.removeMembers(func(id protocol.MemberID) bool { return r.hasArrived(id, state.hasSupersededStandby) })
	var previous roster.Rivals
	if state.staged != nil {
		previous = *state.staged
		r.updateUnobservedRivals()
	}
	r.updateObservedRivals(hasRemoval)
	r.updateSupersededRivals(hasRemoval)
	rivals := state.observed.mergeSet(state.unobserved)
	if !rivals.mayServeMember(0) {
		state.gatewayAddresses, state.hasNoGateway = nil, false
	}
	next := roster.Rivals{
		NodeAddresses: rivals.addresses, GatewayAddresses: state.gatewayAddresses, HasNoGateway: state.hasNoGateway,
		MemberIDs: rivals.memberIDs, ExpiryMillis: previous.ExpiryMillis,
	}
	if slices.Equal(next.NodeAddresses, previous.NodeAddresses) && slices.Equal(next.GatewayAddresses, previous.GatewayAddresses) &&
		next.HasNoGateway == previous.HasNoGateway && slices.Equal(next.MemberIDs, previous.MemberIDs) {
		return
	}
	next.Identities = map[protocol.MemberID]string{}
	for _, id := range next.MemberIDs {
		if next.Identities[id] = previous.Identities[id]; next.Identities[id] == "" {
			next.Identities[id] = r.findIdentity(id)
		}
	}
	if hasNewNode := len(mergeSorted(rivals.addresses, previous.NodeAddresses)) > len(previous.NodeAddresses); hasNewNode {
		next.ExpiryMillis = n.loop.GetWallTime().Add(rivalLifetime).ToStandard().UnixMilli()
	}
	if state.staged = nil; rivals.mayServeMember(0) {
		state.staged = new(next)
	}
	r.writer.StageRivals(state.staged)
}

// addGateways takes the addresses of the gateways that were lost with a rival.
func (s *rivalRecord) addGateways(addresses []string, now eventloop.Time) {
	s.gatewayAddresses, s.gatewayLossTime = mergeSorted(s.gatewayAddresses, addresses), now
}

// addUnobservedRivals takes lost holders. gatewayAddresses is empty if they were lost only with clients.
func (r *room) addUnobservedRivals(rivals rivalSet, gatewayAddresses []string) {
	if state := &r.proof.rivals; rivals.mayServeMember(0) {
		r.queryRivals(rivals)
		state.unobserved, state.hasNoGateway = state.unobserved.mergeSet(rivals), state.hasNoGateway || len(gatewayAddresses) == 0
		state.addGateways(gatewayAddresses, r.node.loop.Now())
	}
}

// recordVanishedMembers adds the holders at addresses as rivals, if several members have lost their media with them at lossTime, which may be 0.
// The clients of a crashed node arrive here, report their silence or close their connections. Those that do none of that may be on its side.
func (r *room) recordVanishedMembers(addresses []string, lossTime eventloop.Time, hasLostMedia func(*session) bool) {
	var ids []protocol.MemberID
	for _, m := range r.members.ListValues() {
		if m.session != nil && hasLostMedia(m.session) && m.hasLiveGateway() && !m.hasSignalledSince(lossTime) {
			ids = append(ids, m.state.Record.ID)
		}
	}
	if len(ids) > 1 {
		r.addUnobservedRivals(rivalSet{addresses, ids}, nil)
	}
}

// hasSignalledSince reports whether the attached member's client has resumed or asked for a rejoin after lossTime.
func (m *member) hasSignalledSince(lossTime eventloop.Time) bool {
	a := m.attachment
	return m.rejoinRequestTime > lossTime || a.arrivalTime > lossTime && (a.request.IsMediaSilent || !a.request.IsReattachment)
}

// hasMissedClaim reports whether a client of the previous owner has neither followed the takeover, nor answered the offer of a claim without a replica.
func (s *session) hasMissedClaim() bool {
	m, r := s.member, s.member.room
	if r.proof.recoveryTime == 0 {
		// The previous owner has reported a client that followed a lost standby as offline.
		return s.isInherited && !s.hasInput && (!s.wasOfflineAtTakeover || r.proof.rivals.hasSupersededStandby)
	}
	return !m.hasJoinedThisOwner() && m.connectTime == 0 && s.state.RemoteFingerprint == "" && r.node.loop.Now().Sub(s.startTime) >= departureDelay
}

// findIdentity returns that of a member, or of a former one whose leave is in the log.
func (r *room) findIdentity(id protocol.MemberID) string {
	if record := r.writer.Committed.GetMember(id); record != nil {
		return record.Identity
	}
	if leave := r.writer.Committed.FindLeave(id); leave != nil {
		return leave.Record.Identity
	}
	return ""
}

// listAffectedIDs returns the members whose sessions a request must have reached. id is that of its member, or 0 for an end.
// The result has the recorded IDs of the same identity, and 0 stands for every member.
func (r *room) listAffectedIDs(id protocol.MemberID) []protocol.MemberID {
	record := r.proof.rivals.staged
	if record == nil {
		return []protocol.MemberID{id}
	}
	ids, identity := []protocol.MemberID{id}, cmp.Or(record.Identities[id], r.findIdentity(id))
	for _, recordedID := range record.MemberIDs {
		if id == 0 || record.Identities[recordedID] == identity {
			ids = append(ids, recordedID)
		}
	}
	return ids
}

// hasUnstoredRivals reports whether a later owner would miss a possible rival.
func (r *room) hasUnstoredRivals() bool {
	return r.writer != nil && (r.proof.rivals.superseded.mayServeMember(0) || r.getStandbyEvidenceDelay(maxDepartureDelay) > 0 || r.proof.rivals.staged != r.writer.GetHeader().Rivals)
}

// updateUnobservedRivals requires a staged record. A rival has had the time to yield once the gateways have been back for grantLifetime.
func (r *room) updateUnobservedRivals() {
	n, state := r.node, &r.proof.rivals
	for _, address := range state.gatewayAddresses {
		if n.gateways.Get(address) == nil {
			// The deletion of its link ends the other evidence, and proves nothing.
			state.unobserved = state.unobserved.mergeSet(state.observed)
		}
	}
	if state.hasNoGateway || slices.ContainsFunc(state.gatewayAddresses, n.isGatewayUnreachable) {
		state.gatewayLossTime = n.loop.Now()
	}
	expiryMillis := state.staged.ExpiryMillis
	if len(state.staged.MemberIDs) == 1 {
		// A rival has nobody to forward to or from its only member.
		expiryMillis -= (rivalLifetime - memberTimeout).Milliseconds()
	}
	if n.loop.Now().Sub(state.gatewayLossTime) > grantLifetime || n.getExpiryClock().ToStandard().UnixMilli() >= expiryMillis {
		state.unobserved = rivalSet{}
	}
}

// updateObservedRivals adds none while no client seems to have left and no removal is requested, as after an ordinary crash.
func (r *room) updateObservedRivals(hasRemoval bool) {
	proof, observed := &r.proof, &r.proof.rivals.observed
	switch {
	case !proof.mayHaveRivalMajority:
		*observed = rivalSet{}
	case len(observed.addresses) == 0 && !hasRemoval && !r.hasClientWithRival():
	case !slices.Equal(proof.lostAddresses, observed.addresses):
		lossAge := r.node.loop.Now().Sub(max(proof.standbyLossTime, proof.recoveryTime, r.takeoverTime))
		*observed = rivalSet{proof.lostAddresses, mergeSorted(observed.memberIDs, r.listExposedMembers(proof.lossVersion, lossAge+grantLifetime, true))}
		proof.rivals.addGateways(proof.lostGatewayAddresses, r.node.loop.Now())
	}
}

func (r *room) updateSupersededRivals(hasRemoval bool) {
	n, state := r.node, &r.proof.rivals
	age := n.loop.Now().Sub(state.loadTime)
	isOverdue := age > departureWindow || r.move != nil && age > max(arrivalTimeout, n.getMaxGatewaySilence())
	if len(state.superseded.addresses) == 0 || !hasRemoval && !isOverdue {
		return
	}
	var peers []*liveness.Peer
	if owner := r.proof.previousOwner; owner != nil {
		peers = append(peers, owner)
	}
	if isUnplanned := r.previousOwner != "" || r.proof.recoveryTime != 0; isUnplanned && age >= arrivalTimeout {
		silentAddresses := slices.DeleteFunc(slices.Clone(state.superseded.addresses), func(address string) bool {
			peer := n.monitor.GetPeer(address)
			// The previous owner may no longer be watched.
			if owner := r.proof.previousOwner; owner != nil && owner.Address == address && !n.isPeerUp(address) {
				peer = owner
			}
			if peer != nil && peer.AnsweredTime == 0 {
				return peer.IsClosed && !slices.Contains(n.earlierLostNodes, address)
			}
			return peer != nil && (peer.IsUp(standbyTimeout) || peer.HasExitedWithoutReset())
		})
		r.recordVanishedMembers(silentAddresses, 0, (*session).hasMissedClaim)
	}
	// A claim without a replica does not know when the holders were lost, so any lost gateway counts.
	if gatewayAddresses := n.listGatewaysLostWith(cmp.Or(r.failureTime, r.takeoverTime), peers...); len(gatewayAddresses) > 0 {
		r.addUnobservedRivals(state.superseded, gatewayAddresses)
		state.superseded = rivalSet{}
	} else if isOverdue {
		state.superseded = rivalSet{}
	}
}

// isArrivalAwaited reports whether the removal of the member with id, or of all if id is 0, should wait.
func (r *room) isArrivalAwaited(id protocol.MemberID) bool {
	state := &r.proof.rivals
	if r.node.loop.Now().Sub(state.loadTime) >= arrivalTimeout {
		return false
	}
	r.updateRivalRecord()
	return slices.ContainsFunc(state.superseded.mergeSet(state.unobserved).memberIDs, func(exposedID protocol.MemberID) bool {
		return (id == 0 || id == exposedID) && r.members.Get(exposedID) != nil
	})
}

func (r *room) queryRivals(rivals rivalSet) {
	if !rivals.mayServeMember(0) {
		return
	}
	for _, address := range rivals.addresses {
		r.node.send(address, &wire.Envelope{Query: &wire.Query{Room: r.key.Name}})
	}
}

// handleRivalHolding takes the answer of the node at address to queryRivals.
func (r *room) handleRivalHolding(address string, owner roster.Grant) {
	if owner.Address == "" || owner == r.node.newGrant(r.key.Epoch) {
		r.proof.rivals.unobserved.removeAddress(address)
		r.proof.rivals.superseded.removeAddress(address)
	}
}
