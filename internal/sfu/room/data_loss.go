package room

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// A message is lost if it reached no standby, and its owner was lost with the store. No server then knows that it
// existed, but its sender has seen its index. So the members' positions decide whether the room is told of a gap.
// A sender that is detached or leaving may never show its position, so its owner replicates a FinalDataIndex instead.
// A successor relies on that only if it has stayed in contact with every node, since the sender may have resumed at any.

// lossEvidence is what the members have shown this owner.
type lossEvidence struct {
	// unverified has the senders up to the log's GetUnverifiedVersion that have shown no known position.
	// It keeps those that leave before the log is loaded.
	unverified map[protocol.MemberID]*Member
	// generationID is the latest in which this owner has appended a loss. That bounds the effect of invented indexes.
	generationID string
	// lossIndex is the index of that loss.
	lossIndex uint64
	// hasLostContact reports whether another owner may have continued beyond the replica. It is nil without a takeover.
	hasLostContact func() bool
	// takeoverGenerationID is the open generation at that takeover.
	takeoverGenerationID string
	// mayLackServerMessages means that nothing shows that the log has the server API's last confirmed message.
	mayLackServerMessages bool
}

// SetContactCheck takes lossEvidence.hasLostContact, which is called at the claim.
func (r *Room) SetContactCheck(hasLostContact func() bool) {
	r.data.loss.hasLostContact, r.data.loss.takeoverGenerationID = hasLostContact, r.service.config.GetGeneration().ID
}

func (r *Room) setDataGeneration() {
	if current := r.service.config.GetGeneration(); r.data.log != nil && !current.IsInitial {
		r.data.log.SetGeneration(current.ID)
	}
}

// loadUnverifiedSenders follows the claim.
func (r *Room) loadUnverifiedSenders() {
	version := r.data.log.GetUnverifiedVersion()
	if version == 0 {
		return
	}
	loss := &r.data.loss
	loss.unverified = map[protocol.MemberID]*Member{}
	hasLostContact := loss.hasLostContact != nil && loss.hasLostContact()
	// A replica that has outlived the loss, in contact, has every right and every confirmed message of the server API.
	isReplicaWhole := loss.hasLostContact != nil && !hasLostContact && loss.takeoverGenerationID != r.service.config.GetGeneration().ID
	loss.mayLackServerMessages = r.writer.GetHeader().Messages.HasServerMessages && !isReplicaWhole
	for _, record := range r.writer.Committed.ListRecords() {
		// Otherwise a lost admission or promotion may have given the member the right.
		if uint64(record.ID) > version || !record.Rights.CanSendData && isReplicaWhole {
			continue
		}
		m := r.members.Get(record.ID)
		loss.unverified[record.ID] = m
		if hasLostContact {
			m.discardEarlierPositions()
		}
	}
}

// discardEarlierPositions keeps only the position of a resume whose connection is open, or has asked to leave.
func (m *Member) discardEarlierPositions() {
	if m.sender.inheritedIndex = 0; m.attachment == nil && !m.state.IsLeaving {
		m.sender.resumeIndex = 0
	}
}

// handleKnownPosition takes a member that has seen no message which the log lacks.
func (r *Room) handleKnownPosition(id protocol.MemberID) {
	if unverified := r.data.loss.unverified; unverified[id] != nil {
		if delete(unverified, id); len(unverified) == 0 {
			r.checkUnverifiedSenders()
		}
	}
}

// handleUnknownPosition takes a member that has seen such a message, or claims to.
func (m *Member) handleUnknownPosition() {
	if r := m.room; r.data.loss.unverified[m.state.Record.ID] != nil || m.mayLackMessages() {
		r.appendLoss()
	}
}

// recordResumePosition keeps the position of a resume, whose connection may close before it reads the log.
func (m *Member) recordResumePosition(index uint64) {
	m.sender.resumeIndex = max(1, index)
	if r, id := m.room, m.state.Record.ID; r.data.loss.unverified[id] != nil && m.hasKnownPosition() {
		r.handleKnownPosition(id)
	}
}

// hasKnownPosition reports whether the log has the index of the member's latest resume, or else its inheritedIndex.
func (m *Member) hasKnownPosition() bool {
	log, index := m.room.data.log, cmp.Or(m.sender.resumeIndex, m.sender.inheritedIndex)
	return index != 0 && log.IsLoaded() && log.IsKnownIndex(index)
}

// verifyRecordedPositions follows the load of the log.
func (r *Room) verifyRecordedPositions() {
	maps.DeleteFunc(r.data.loss.unverified, func(_ protocol.MemberID, m *Member) bool { return m.hasKnownPosition() })
	r.checkUnverifiedSenders()
}

// setFinalDataIndex applies to a verified sender that is detached or leaving, once all its messages have committed.
func (m *Member) setFinalDataIndex() {
	r, state := m.room, &m.state
	isAbsent := m.attachment == nil || state.IsLeaving
	if !isAbsent || state.FinalDataIndex != 0 || !state.Record.Rights.CanSendData || !r.data.isOpen || r.isFollower() {
		return
	}
	if id := state.Record.ID; m.sender.isBlocked || r.data.loss.unverified[id] != nil || r.data.log.HasPendingMessage(id) {
		return
	}
	// The loss may wait for its commit, and may stand for a message of this member.
	state.FinalDataIndex = max(1, r.data.log.GetCommittedIndex(), r.data.loss.lossIndex)
	m.MarkChanged(true)
}

// clearFinalDataIndex blocks the member's messages until each standby has cleared it too, or has failed.
func (m *Member) clearFinalDataIndex() {
	if m.state.FinalDataIndex == 0 {
		return
	}
	m.state.FinalDataIndex, m.sender.isBlocked = 0, true
	m.MarkChanged(true)
	m.room.holders.RunAfterReplication(func() {
		callbacks := m.sender.blockedCallbacks
		m.sender.isBlocked, m.sender.blockedCallbacks = false, nil
		for _, callback := range callbacks {
			if !m.room.isClosed {
				m.room.runAfterDataLoad(callback)
			}
		}
	})
}

// findCommonMemberID returns the highest ID of the members that have joined before the latest loss of the store, or 0.
func (r *Room) findCommonMemberID() protocol.MemberID {
	for _, m := range slices.Backward(r.members.ListValues()) {
		if m.hasJoinedBeforeLoss() {
			return m.state.Record.ID
		}
	}
	return 0
}

// hasJoinedBeforeLoss reports whether the member's join precedes the latest loss of the store.
func (m *Member) hasJoinedBeforeLoss() bool {
	return m.room.service.config.GetGeneration().CheckToken(m.state.Record.Token) != nil
}

// mayLackMessages also requires that this owner has appended no loss since then.
func (m *Member) mayLackMessages() bool {
	return m.hasJoinedBeforeLoss() && m.room.data.loss.generationID != m.room.service.config.GetGeneration().ID
}

// refuseFormerMember sends refusal. A member whose join was lost may be the only one to have seen a lost message.
func (a *attachment) refuseFormerMember(refusal *protocol.Error) {
	if r := a.room; refusal.LeaveReason == protocol.LeaveRosterLost && !r.isClosed {
		r.runAfterDataLoad(func() {
			isKnown := r.data.log.IsKnownIndex(a.Request.Cursor.DataIndex)
			if !isKnown && slices.ContainsFunc(r.members.ListValues(), (*Member).mayLackMessages) {
				r.appendLoss()
			}
		})
	}
	a.Refuse(refusal)
}

func (r *Room) appendLoss() {
	r.logger.Warn("data messages may have been lost with the store and their owner")
	lastAffectedID := max(r.findCommonMemberID(), protocol.MemberID(r.data.log.GetUnverifiedVersion()))
	r.data.log.AppendLoss(lastAffectedID, protocol.MemberID(r.rosterVersion))
	r.data.loss = lossEvidence{generationID: r.service.config.GetGeneration().ID, lossIndex: r.data.log.GetLastIndex()}
	r.requestDataWrite()
}

// checkUnverifiedSenders ends the verification once every sender has shown its position, or one has left without.
func (r *Room) checkUnverifiedSenders() {
	switch log, loss := r.data.log, &r.data.loss; {
	case !log.IsLoaded():
	case log.GetUnverifiedVersion() == 0:
		loss.unverified = nil
	case loss.mayLackServerMessages:
		r.appendLoss()
	case len(loss.unverified) == 0:
		log.MarkVerified()
	default:
		// The order of this iteration has no effect on the result.
		for id := range loss.unverified {
			if r.writer.Staged.GetMember(id) == nil {
				r.appendLoss()
				return
			}
		}
	}
}
