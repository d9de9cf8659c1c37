package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/protocol"
)

const (
	// rosterReadInterval is how old the proof of a roster may grow before the owner asks the store.
	rosterReadInterval = 225 * time.Millisecond
	// claimDelay is less than the time from a gateway's last heartbeat until it can have another node claim the room.
	claimDelay = 400 * time.Millisecond
	// A client that follows a standby beyond a partition becomes unreachable within these limits after the standby's last
	// message. Wider ones include more outages of a sender's own link, during which its listeners rejoin.
	minDepartureDelay, maxDepartureDelay = 400 * time.Millisecond, 1500 * time.Millisecond
	// An outage is the member's own if one term lasts from ownOutageLead before the worker's report until ownOutageLag after it.
	// The lead exceeds the 700 ms that the report takes, and the lag the time in which a failure ends the term.
	ownOutageLead, ownOutageLag = time.Second, 500 * time.Millisecond
	// So is a handshake that has taken failedHandshakeTime of one term. The client asks for another session after 5 s.
	failedHandshakeTime = 4 * time.Second
)

// beaconProof is the source of a room's beacon.Proof, without which the workers cannot vouch for a silence.
type beaconProof struct {
	// clusterTerm is the period in which messages arrived from any process.
	clusterTerm, rosterTerm beacon.Term
	isReadingStore          bool
	// standbySilenceTime is the last message of the standby that fell silent last, also if it has been replaced since.
	// departureTime is when a member that may have followed it last became unreachable, which starts a term.
	standbySilenceTime, departureTime eventloop.Time
	// unknownSender is a member that has resumed and that the replica lacks, or 0.
	unknownSender protocol.MemberID
}

// handleTick runs every liveness.TickInterval.
func (n *Node) handleTick() {
	n.checkOwners()
	n.checkSizeLimits()
	for _, r := range n.rooms.ListValues() {
		r.updateBeaconProof()
	}
}

// recordInput notes a message from the process at address.
func (n *Node) recordInput(address string) {
	n.inputTime = n.loop.Now()
	if peer := n.monitor.GetPeer(address); peer != nil {
		peer.InputTime = n.inputTime
	} else if n.gateways.Get(address) != nil {
		n.gatewayInputTime = n.inputTime
	}
}

// updateBeaconProof rests on two facts. A standby that has taken the room says so before its
// next message, and any other node claims a room only from an owner that is cut off from the gateways.
func (r *ownedRoom) updateBeaconProof() {
	n, state, now := r.node, &r.beaconProof, r.node.loop.Now()
	state.clusterTerm.Extend(n.inputTime, beacon.MaxProofGap)
	state.clusterTerm.Start = max(state.clusterTerm.Start, r.sizeLimit.termStart)
	if n.drain != nil {
		state.clusterTerm.Start = max(state.clusterTerm.Start, n.drain.startTime)
	}
	proofTime := min(state.clusterTerm.End, n.gatewayInputTime.Add(claimDelay))
	for _, link := range r.standbys.ListLinks() {
		// A standby cannot have taken the room before it was appointed.
		link.InputTerm.End = cmp.Or(link.InputTerm.End, now)
		link.InputTerm.Extend(link.Peer.InputTime, beacon.MaxProofGap)
		if !link.Peer.IsClosed {
			proofTime = min(proofTime, link.InputTerm.End)
			if now.Sub(link.InputTerm.End) > beacon.MaxProofGap {
				state.standbySilenceTime = max(state.standbySilenceTime, link.InputTerm.End)
			}
		}
	}
	if now.Sub(state.standbySilenceTime) < maxDepartureDelay {
		for _, m := range r.members.ListValues() {
			if m.getSession() != nil && m.getSession().GetUnreachableTime().Sub(state.standbySilenceTime) > minDepartureDelay {
				state.departureTime = max(state.departureTime, m.getSession().GetUnreachableTime())
			}
		}
		state.clusterTerm.Start = max(state.clusterTerm.Start, state.departureTime)
	}
	if !r.mayBeClaimedElsewhere() {
		state.rosterTerm.Extend(proofTime, beacon.MaxProofGap)
	}
	if !slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return m.state.Session.HasBeacon }) {
		return
	}
	for _, m := range r.members.ListValues() {
		m.detectOwnOutage()
		m.replaceSessionIfRestartFailed()
		m.probeAbsence()
	}
	r.sendBeaconProof()
	if now.Sub(state.rosterTerm.End) >= rosterReadInterval && !state.isReadingStore {
		r.proveRosterByStore()
	}
}

// mayBeClaimedElsewhere reports whether a gateway is out of reach, and no standby's silence would reveal a partition.
func (r *ownedRoom) mayBeClaimedElsewhere() bool {
	if slices.ContainsFunc(r.standbys.ListLinks(), func(link *replication.Link) bool { return !link.Peer.IsClosed }) {
		return false
	}
	silenceTime, _ := r.node.cluster.FindSilentGateways()
	return silenceTime != 0
}

// proveRosterByStore reads the header, which another owner must rewrite before it can admit a member.
func (r *ownedRoom) proveRosterByStore() {
	state, requestTime := &r.beaconProof, r.node.loop.Now()
	state.isReadingStore = true
	roster.ReadHeader(r.node.store.GetUnguarded(), r.key.Name, func(header roster.Header, err error) {
		state.isReadingStore = false
		switch {
		case err != nil || r.isClosed:
		case header.Owner.Epoch <= r.key.Epoch:
			state.rosterTerm.Extend(requestTime, beacon.MaxProofGap)
			r.sendBeaconProof()
		case r.roster.GetWriter() != nil:
			// Unlike this read, a write detects a store that has lost data. Otherwise it is fenced, and the room yields.
			r.roster.GetWriter().StageHeader()
		}
	})
}

func (r *ownedRoom) sendBeaconProof() {
	state := &r.beaconProof
	proof := beacon.Proof{Ownership: []beacon.Term{state.clusterTerm}, Roster: state.rosterTerm}
	for _, link := range r.standbys.ListLinks() {
		if !link.Peer.IsClosed {
			proof.Ownership = append(proof.Ownership, link.InputTerm)
		}
	}
	for _, m := range r.members.ListValues() {
		if publishing := m.state.GetEffectiveRecord().Publishing; publishing != (protocol.Publishing{}) && m.state.Record.Rights.CanPublish &&
			(m.isMediaExpected() || m.isReturnAwaited()) {
			sender := beacon.Sender{MemberID: m.state.Record.ID, Publishing: publishing, IsInherited: !m.HasJoinedThisOwner(), HasOwnOutage: m.hasOwnOutage()}
			sender.AbsenceTime, sender.IsUnresponsive = m.absence.provenTime, m.absence.isUnresponsive
			if !sender.IsInherited {
				sender.ConnectTime = m.negotiator.GetConnectTime()
			}
			proof.Senders = append(proof.Senders, sender)
		}
	}
	if n := r.node; n.loop.Now().Sub(state.rosterTerm.End) >= rosterReadInterval && !r.mayBeSuperseded() && !r.mayBeClaimedElsewhere() {
		proof.UnmovedRosterTime = min(state.clusterTerm.End, n.gatewayInputTime.Add(claimDelay))
		for _, m := range r.members.ListValues() {
			if m.state.Session.Replica != nil && m.isMediaExpected() {
				proof.Members = append(proof.Members, m.state.Record.ID)
			}
		}
	}
	if state.unknownSender != 0 && r.roster.GetWriter() == nil {
		proof.Senders = append(proof.Senders, beacon.Sender{MemberID: state.unknownSender, Publishing: protocol.Publishing{Microphone: true}})
	}
	r.sendCommand(mediaplane.SetProof{Room: r.key, Proof: proof})
}

// handleUnreplicatedMember starts a term for a member that an earlier owner has admitted without this node's knowledge.
func (r *ownedRoom) handleUnreplicatedMember(id protocol.MemberID) {
	r.beaconProof.unknownSender, r.beaconProof.rosterTerm.Start = id, r.node.loop.Now()
}

// detectOwnOutage sets HasOwnOutage, which outlasts the member's session and this owner.
func (m *member) detectOwnOutage() {
	s, state := m.getSession(), &m.room.beaconProof
	if m.state.HasOwnOutage || s == nil || m.room.node.mediaPath.IsSilent() {
		return
	}
	var outage beacon.Term
	switch {
	case m.state.Session.Replica == nil:
		outage = beacon.Term{Start: s.GetStartTime(), End: s.GetStartTime().Add(failedHandshakeTime)}
	case s.HasInput() && s.IsOffline() && m.state.Session.Replica.Media.IsOffline:
		outage = beacon.Term{Start: s.GetUnreachableTime().Add(-ownOutageLead), End: s.GetUnreachableTime().Add(ownOutageLag)}
	default:
		return
	}
	term := state.clusterTerm.Intersect(state.rosterTerm)
	if term.Intersect(outage) == outage && outage.Start.Sub(state.standbySilenceTime) > maxDepartureAge {
		m.state.HasOwnOutage = true
		m.MarkChanged(true)
	}
}

// hasOwnOutage reports whether the event that started the term cannot explain an absence of the member.
func (m *member) hasOwnOutage() bool {
	s, state, drain := m.getSession(), &m.room.beaconProof, m.room.node.drain
	switch termStart := state.clusterTerm.Start; {
	case m.state.HasOwnOutage:
		return true
	case s == nil || m.state.Session.Replica == nil:
		return false
	case !s.HasInput():
		return s.WasOfflineAtTakeover() || s.IsInherited() && m.room.isFromDrain
	case termStart == state.departureTime:
		return s.GetUnreachableTime() != 0 && s.GetUnreachableTime().Sub(state.standbySilenceTime) <= minDepartureDelay
	default:
		return drain != nil && termStart == drain.startTime
	}
}

// isMediaExpected reports whether a failure could be what keeps the member's media from the others. That is
// not so for a member that joined this node and has yet to connect, or for one whose browser was closed.
func (m *member) isMediaExpected() bool {
	state, replica := m.state, m.state.Session.Replica
	isOffline := replica != nil && replica.Media.IsOffline && !m.room.node.mediaPath.IsSilent()
	isClosed := state.HasClosedConnection && (m.getSession() == nil || isOffline) && (m.negotiator.GetConnectTime() != 0 || !m.negotiator.WasConnectingAtTakeover())
	isNew := m.HasJoinedThisOwner() && m.negotiator.GetConnectTime() == 0
	return !isNew && !isClosed && !state.IsLeaving && !state.Record.IsSignallingOnly
}
