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

// rosterReadInterval is how old the proof of a roster may grow before the owner asks the store.
const rosterReadInterval = 225 * time.Millisecond

// claimDelay is less than the time from a gateway's last heartbeat until it can have another node claim the room.
const claimDelay = 400 * time.Millisecond

// A client that follows a standby beyond a partition becomes unreachable within these limits after the standby's last
// reply. Wider ones include more outages of a sender's own link, during which its listeners rejoin.
const minDepartureDelay, maxDepartureDelay = 400 * time.Millisecond, 1500 * time.Millisecond

// inheritedLossPeriod is how long the previous owner's shared loss counts after a takeover. It outlasts the deadline of
// a tile that has been frozen for a second. A longer one makes every receiver with a paused tile rejoin.
const inheritedLossPeriod = 1800 * time.Millisecond

// proofState is the source of a room's beacon.Proof, without which the workers cannot vouch for a silence.
type proofState struct {
	// clusterTerm is the period in which messages arrived from any process.
	clusterTerm, rosterTerm beacon.Term
	sendTime                eventloop.Time
	isReadingStore          bool
	inheritedLossEndTime    eventloop.Time
	// standbySilenceTime is the last reply of the standby that fell silent last, also if it has been replaced since.
	// departureTime is when a member that may have followed it last became unreachable, which starts a term.
	standbySilenceTime, departureTime eventloop.Time
	// unknownSender is a member that has resumed and that the replica lacks, or 0.
	unknownSender protocol.MemberID
}

// updateProof runs at every tick. A standby that has taken the room says so before its next
// heartbeat reply, and any other node claims a room only from an owner that is cut off from the gateways.
func (r *ownedRoom) updateProof() {
	state, now := &r.proof, r.node.loop.Now()
	state.clusterTerm.Extend(r.node.inputTime, beacon.MaxProofGap)
	if drain := r.node.drain; drain != nil {
		state.clusterTerm.Start = max(state.clusterTerm.Start, drain.StartTime)
	}
	proofTime := min(state.clusterTerm.End, r.node.gateways.InputTime.Add(claimDelay))
	for _, link := range r.standbys.Links {
		// A standby cannot have taken the room before it was appointed.
		link.ReplyTerm.End = cmp.Or(link.ReplyTerm.End, now)
		link.ReplyTerm.Extend(link.Peer.ReplyTime, beacon.MaxProofGap)
		if !link.Peer.IsClosed {
			proofTime = min(proofTime, link.ReplyTerm.End)
			if now.Sub(link.ReplyTerm.End) > beacon.MaxProofGap {
				state.standbySilenceTime = max(state.standbySilenceTime, link.ReplyTerm.End)
			}
		}
	}
	if now.Sub(state.standbySilenceTime) < maxDepartureDelay {
		for _, m := range r.members.ListValues() {
			if m.unreachableTime.Sub(state.standbySilenceTime) > minDepartureDelay {
				state.departureTime = max(state.departureTime, m.unreachableTime)
			}
		}
		state.clusterTerm.Start = max(state.clusterTerm.Start, state.departureTime)
	}
	if proofTime > state.rosterTerm.End && !r.mayBeClaimedElsewhere() {
		state.rosterTerm.Extend(proofTime, beacon.MaxProofGap)
		r.sendProof()
	} else if now.Sub(state.sendTime) > beacon.Interval {
		r.sendProof()
	}
	if now.Sub(state.rosterTerm.End) >= rosterReadInterval && !state.isReadingStore && r.hasSession() {
		r.proveRosterByStore()
	}
}

// mayBeClaimedElsewhere reports whether a gateway is out of reach, and no standby's silence would reveal a partition.
func (r *ownedRoom) mayBeClaimedElsewhere() bool {
	isOpen := func(link *replication.Link) bool { return !link.Peer.IsClosed }
	return !slices.ContainsFunc(r.standbys.Links, isOpen) && r.node.hasSilentGateway()
}

// proveRosterByStore reads the header, which another owner must rewrite before it can admit a member.
func (r *ownedRoom) proveRosterByStore() {
	requestTime := r.node.loop.Now()
	r.proof.isReadingStore = true
	roster.ReadHeader(r.node.store.GetUnguarded(), r.key.Name, func(header roster.Header, err error) {
		r.proof.isReadingStore = false
		switch {
		case err != nil || r.isClosed:
		case header.Owner.Epoch <= r.key.Epoch:
			r.proof.rosterTerm.Extend(requestTime, beacon.MaxProofGap)
			r.sendProof()
		case r.Writer != nil:
			// Unlike this read, a write detects a store that has lost data. Otherwise it is fenced, and the room yields.
			r.Writer.StageHeader()
		}
	})
}

func (r *ownedRoom) hasSession() bool {
	return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return m.media.HasSession() })
}

func (r *ownedRoom) sendProof() {
	proof := beacon.Proof{Ownership: []beacon.Term{r.proof.clusterTerm}, Roster: r.proof.rosterTerm}
	for _, link := range r.standbys.Links {
		if !link.Peer.IsClosed {
			proof.Ownership = append(proof.Ownership, link.ReplyTerm)
		}
	}
	proof.Senders, proof.DepartureTime = r.listSenders(), r.proof.departureTime
	if r.spread != nil {
		proof.Senders = r.spread.mergeSenders(proof.Senders)
	}
	now := r.node.loop.Now()
	if now < r.proof.inheritedLossEndTime {
		proof.HasSharedLoss = true
	} else if r.node.sharedLoss.IsRecent(now) {
		proof.HasSharedLoss, proof.LossStartTime = true, r.node.sharedLoss.GetStartTime()
	}
	r.proof.sendTime = now
	r.sendCommand(mediaplane.SetProof{Room: r.key, Proof: proof})
}

// listSenders returns the members of this section whose media is expected, in ID order.
func (r *ownedRoom) listSenders() (senders []beacon.Sender) {
	for _, m := range r.members.ListValues() {
		if record := &m.State.Record; m.isMediaExpected() && !m.wasOfflineBeforeDrain() {
			senders = append(senders, beacon.Sender{
				MemberID: record.ID, Publishing: record.Publishing,
				IsInherited:  !m.HasJoinedThisOwner(),
				HasOwnOutage: m.hasOwnOutage(),
			})
		}
	}
	if id := r.proof.unknownSender; id != 0 && r.Writer == nil {
		senders = append(senders, beacon.Sender{MemberID: id, Publishing: protocol.Publishing{Microphone: true}})
	}
	return senders
}

// hasOwnOutage reports whether the event that started the term cannot explain an absence of the member.
func (m *member) hasOwnOutage() bool {
	state, drain := &m.room.proof, m.room.node.drain
	switch termStart := state.clusterTerm.Start; {
	case !m.media.IsNominated():
		return m.media.HasOwnOutage()
	case termStart == state.departureTime:
		return m.unreachableTime != 0 && m.unreachableTime.Sub(state.standbySilenceTime) <= minDepartureDelay
	default:
		return drain != nil && termStart == drain.StartTime
	}
}

// isMediaExpected reports whether a failure could be what keeps the member's media from the others. That is
// not so for a member that joined this node and has yet to connect, or for one whose browser was closed.
func (m *member) isMediaExpected() bool {
	state, replica := &m.State, m.State.Session.Replica
	isOffline := replica != nil && replica.Media.IsOffline && !m.room.node.isMediaSilent()
	isClosed := state.IsDisconnected && (!m.media.HasSession() || isOffline)
	return !m.isNew() && (!isClosed || m.media.WasConnecting()) && !state.IsLeaving && !state.Record.IsSignallingOnly
}

func (m *member) isNew() bool { return m.HasJoinedThisOwner() && !m.media.HasConnected() }

// wasOfflineBeforeDrain reports whether the member's outage began before a term that a drain has just started, on the
// draining node or the new owner. The others' watermarks reach that term without the member's media. After
// recoveryPeriod the member is expected again, since a later failure could hide its return.
func (m *member) wasOfflineBeforeDrain() bool {
	r, replica := m.room, m.State.Session.Replica
	if replica == nil || !replica.Media.IsOffline || r.node.isMediaSilent() {
		return false
	}
	// A member that has yet to answer an offer may need seconds to return.
	if m.State.Session.ICE.RemoteUsername == "" {
		return false
	}
	now := r.node.loop.Now()
	if drain := r.node.drain; drain != nil {
		return m.unreachableTime < drain.StartTime && now.Sub(drain.StartTime) < recoveryPeriod
	}
	return r.isFromDrain && m.media.HasOwnOutage() && m.wasOfflineAtTakeover && now.Sub(r.takeoverTime) < recoveryPeriod
}
