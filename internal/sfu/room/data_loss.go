package room

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// A message is lost if it reached no standby, and its owner was lost with the store. No server then knows that it
// existed, but its sender has seen its index. So the members' positions decide whether the room is told of a gap.

// lossEvidence is what the members have shown this owner.
type lossEvidence struct {
	// unverified has the senders up to the log's GetUnverifiedVersion that have shown no known position.
	unverified map[protocol.MemberID]bool
	// generationID is the latest in which this owner has appended a loss. That bounds the effect of invented indexes.
	generationID string
}

// loadUnverifiedSenders follows the claim.
func (r *Room) loadUnverifiedSenders() {
	version := r.data.log.GetUnverifiedVersion()
	if version == 0 {
		return
	}
	r.data.loss.unverified = map[protocol.MemberID]bool{}
	for _, record := range r.writer.Committed.ListRecords() {
		if uint64(record.ID) <= version && record.Rights.CanSendData {
			r.data.loss.unverified[record.ID] = true
		}
	}
}

// handleKnownPosition takes a member that has seen no message which the log lacks.
func (r *Room) handleKnownPosition(id protocol.MemberID) {
	if unverified := r.data.loss.unverified; unverified[id] {
		if delete(unverified, id); len(unverified) == 0 {
			r.checkUnverifiedSenders()
		}
	}
}

// handleUnknownPosition takes a member that has seen such a message, or claims to.
func (m *Member) handleUnknownPosition() {
	if r := m.room; r.data.loss.unverified[m.state.Record.ID] || m.mayLackMessages() {
		r.appendLoss()
	}
}

// mayLackMessages reports whether the member joined before the store's latest loss, of which this owner has not told.
func (m *Member) mayLackMessages() bool {
	current := m.room.service.config.GetGeneration()
	return current.CheckToken(m.state.Record.Token) != nil && m.room.data.loss.generationID != current.ID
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
	r.data.loss = lossEvidence{generationID: r.service.config.GetGeneration().ID}
	r.data.log.AppendLoss(protocol.MemberID(r.rosterVersion))
	r.requestDataWrite()
}

// checkUnverifiedSenders ends the verification once every sender has shown its position, or one has left without.
func (r *Room) checkUnverifiedSenders() {
	switch log, loss := r.data.log, &r.data.loss; {
	case !log.IsLoaded():
	case log.GetUnverifiedVersion() == 0:
		loss.unverified = nil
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
