package section

import (
	"cmp"
	"slices"
	"time"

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
	// An outage is the member's own if one term lasts from ownOutageLead before the worker's report until ownOutageLag
	// after it.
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
	// senderCount is that of the latest proof, and sizes the next.
	senderCount int
	scanner     eventloop.Scanner[*Member]
}

// UpdateBeaconProof rests on two facts. A standby that has taken the room says so before its
// next message, and any other node claims a room only from an owner that is cut off from the gateways.
func (s *Section) UpdateBeaconProof() {
	service, state, now := s.service, &s.beaconProof, s.loop.Now()
	// hasOwnOutage reads the terms, which must still be those of the proof in progress.
	state.scanner.FinishScan()
	state.clusterTerm.Extend(service.inputTime, beacon.MaxProofGap)
	state.clusterTerm.Start = max(state.clusterTerm.Start, s.sizeSuspicionTime, service.GetDrainTime())
	proofTime := min(state.clusterTerm.End, service.gatewayInputTime.Add(claimDelay))
	for _, link := range s.standbys.ListLinks() {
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
		for m := range s.members.IterateValues() {
			if m.getSession() != nil && m.getSession().GetUnreachableTime().Sub(state.standbySilenceTime) > minDepartureDelay {
				state.departureTime = max(state.departureTime, m.getSession().GetUnreachableTime())
			}
		}
		state.clusterTerm.Start = max(state.clusterTerm.Start, state.departureTime)
	}
	if !s.mayBeClaimedElsewhere() {
		state.rosterTerm.Extend(proofTime, beacon.MaxProofGap)
	}
	if !s.isSpanning && !s.hasMember(func(m *Member) bool { return m.state.Session.HasBeacon }) {
		return
	}
	s.sendBeaconProof(func(m *Member) {
		m.detectOwnOutage()
		m.replaceSessionIfRestartFailed()
	})
	s.requestStoreProof()
}

// mayBeClaimedElsewhere reports whether a gateway is out of reach, and no standby's silence would reveal a partition.
func (s *Section) mayBeClaimedElsewhere() bool {
	if slices.ContainsFunc(s.standbys.ListLinks(), func(link *replication.Link) bool { return !link.Peer.IsClosed }) {
		return false
	}
	silenceTime, _ := s.service.Cluster.FindSilentGateways()
	return silenceTime != 0
}

// sendBeaconProof calls updateMember for each member before it lists that one. The terms and the set of members are
// those of the call, and a large section's members are read in later steps. So each entry
// is at least as recent as the terms, as in any proof, and a member that joins meanwhile joins after their end.
func (s *Section) sendBeaconProof(updateMember func(*Member)) {
	service, state := s.service, &s.beaconProof
	proof := beacon.Proof{Ownership: []beacon.Term{state.clusterTerm}, Roster: state.rosterTerm, LossTime: service.MediaPath.GetLossTime()}
	for _, link := range s.standbys.ListLinks() {
		if !link.Peer.IsClosed {
			proof.Ownership = append(proof.Ownership, link.InputTerm)
		}
	}
	listsMembers := s.loop.Now().Sub(state.rosterTerm.End) >= rosterReadInterval && !s.mayBeSuperseded() &&
		!s.mayBeClaimedElsewhere()
	if listsMembers {
		proof.UnmovedRosterTime = min(state.clusterTerm.End, service.gatewayInputTime.Add(claimDelay))
	}
	unknownSender := state.unknownSender
	if s.roster.GetWriter() != nil {
		unknownSender = 0
	}
	proof.Senders = slices.Grow(proof.Senders, state.senderCount)
	state.scanner.StartScan(s.loop, s.members.ListValues(), func(m *Member) {
		updateMember(m)
		proof.Senders = m.appendSender(proof.Senders)
		if listsMembers && m.state.Session.Replica != nil && m.isMediaExpected() {
			proof.Members = append(proof.Members, m.state.Record.ID)
		}
	}, func() {
		state.senderCount = len(proof.Senders)
		if unknownSender != 0 {
			sender := beacon.Sender{MemberID: unknownSender, Publishing: protocol.Publishing{Microphone: true}}
			proof.Senders = append(proof.Senders, sender)
		}
		if !s.isClosed {
			service.Workers.SendCommand(mediaplane.SetProof{Room: s.key, Proof: proof})
		}
	})
}

// appendSender appends the member if a proof must account for its silence.
func (m *Member) appendSender(senders []beacon.Sender) []beacon.Sender {
	publishing := m.getExpectedSources()
	if publishing == (protocol.Publishing{}) {
		return senders
	}
	sender := beacon.Sender{
		MemberID: m.state.Record.ID, Publishing: publishing, IsInherited: !m.entry.HasJoinedThisOwner(),
		HasOwnOutage: m.hasOwnOutage(),
	}
	if !sender.IsInherited {
		sender.ConnectTime = m.negotiator.GetConnectTime()
	}
	return append(senders, sender)
}

// getExpectedSources returns the sources for whose silence a proof must account.
func (m *Member) getExpectedSources() protocol.Publishing {
	publishing := m.state.GetEffectiveRecord().Publishing
	if publishing == (protocol.Publishing{}) || !m.state.Record.Rights.CanPublish || !m.isMediaExpected() {
		return protocol.Publishing{}
	}
	return publishing
}

// ExtendClusterTerm starts the term of a recovered room, which must precede the offers of its new sessions.
func (s *Section) ExtendClusterTerm() {
	s.beaconProof.clusterTerm.Extend(s.service.inputTime, beacon.MaxProofGap)
}

// HandleSizeSuspicion starts a term at startTime, since when the room's large packets may have been lost.
func (s *Section) HandleSizeSuspicion(startTime eventloop.Time) { s.sizeSuspicionTime = startTime }

// HandleUnreplicatedMember starts a term for a member that an earlier owner has admitted without this node's knowledge.
// isResuming means that its client is about to get a session.
func (s *Section) HandleUnreplicatedMember(id protocol.MemberID, isResuming bool) {
	if isResuming {
		s.awaitNewSession(id)
	}
	s.beaconProof.unknownSender, s.beaconProof.rosterTerm.Start = id, s.loop.Now()
}

// detectOwnOutage sets HasOwnOutage, which outlasts the member's session and this owner.
func (m *Member) detectOwnOutage() {
	current, state := m.getSession(), &m.section.beaconProof
	if m.state.HasOwnOutage || current == nil || m.section.service.MediaPath.IsSilent() ||
		m.state.HasClosedConnection && m.mayHaveJoinedPredecessor {
		return
	}
	var outage beacon.Term
	switch {
	case m.state.Session.Replica == nil:
		outage = beacon.Term{Start: current.GetStartTime(), End: current.GetStartTime().Add(failedHandshakeTime)}
	case current.HasInput() && current.IsOffline() && m.state.Session.Replica.Media.IsOffline:
		outage = beacon.Term{
			Start: current.GetUnreachableTime().Add(-ownOutageLead), End: current.GetUnreachableTime().Add(ownOutageLag),
		}
	default:
		return
	}
	term := state.clusterTerm.Intersect(state.rosterTerm)
	if term.Intersect(outage) == outage && outage.Start.Sub(state.standbySilenceTime) > maxDepartureAge {
		m.state.HasOwnOutage = true
		m.entry.MarkChanged(true)
	}
}

// hasOwnOutage reports whether the event that started the term cannot explain an absence of the member.
func (m *Member) hasOwnOutage() bool {
	current, state, drainTime := m.getSession(), &m.section.beaconProof, m.section.service.GetDrainTime()
	switch termStart := state.clusterTerm.Start; {
	case m.state.HasOwnOutage:
		return true
	case current == nil || m.state.Session.Replica == nil:
		return false
	case !current.HasInput():
		return current.WasOfflineAtTakeover() || current.IsInherited() && m.section.takeover.IsDrain
	case termStart == state.departureTime:
		return current.GetUnreachableTime() != 0 &&
			current.GetUnreachableTime().Sub(state.standbySilenceTime) <= minDepartureDelay
	default:
		return drainTime != 0 && termStart == drainTime
	}
}

// isMediaExpected reports whether a failure could be what keeps the member's media from the others. That is
// not so for a member that joined this node and has yet to connect, or for one whose browser was closed.
func (m *Member) isMediaExpected() bool {
	state, replica := m.state, m.state.Session.Replica
	isOffline := replica != nil && replica.Media.IsOffline && !m.section.service.MediaPath.IsSilent()
	isClosed := state.HasClosedConnection && !m.mayHaveLeftOtherSections() && !m.mayHaveJoinedPredecessor &&
		(m.getSession() == nil || isOffline) &&
		(m.negotiator.GetConnectTime() != 0 || !m.negotiator.WasConnectingAtTakeover())
	isNew := m.entry.HasJoinedThisOwner() && m.negotiator.GetConnectTime() == 0
	return !isNew && !isClosed && !state.IsLeaving && !state.Record.IsSignallingOnly
}

// mayHaveLeftOtherSections reports whether the member's media stopped when a silent standby could take over. Its whole
// section would have followed, but not the room's other sections. Such a client may also close its connection here.
func (m *Member) mayHaveLeftOtherSections() bool {
	current, silenceTime := m.getSession(), m.section.beaconProof.standbySilenceTime
	return m.section.isSpanning && current != nil && silenceTime != 0 && current.GetUnreachableTime() > silenceTime &&
		current.GetUnreachableTime().Sub(silenceTime) <= maxDepartureAge
}
