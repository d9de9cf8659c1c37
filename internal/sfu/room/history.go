package room

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// A room that cannot prove that a loss of the store has spared it forks its roster.History. Every member then gets a
// gap in the data log, and every client a reset: its resume token has the ID of the history that it has been sent.

// ContinueHistory stages the History of a new generation, or a fork of it. Its write also fences an owner whose report
// has not prevailed.
func (r *Room) ContinueHistory(history roster.History) {
	hasForked := history.GetID() != r.writer.GetStagedHistory().GetID()
	r.writer.StageHistory(history)
	if !hasForked || r.isFollower() {
		return
	}
	r.logger.Warn("the room may have lost changes and data messages with the store", "commonVersion", history.StartVersion)
	r.data.log.AddLoss(protocol.MemberID(history.StartVersion), protocol.MemberID(r.rosterVersion))
	r.requestDataWrite()
	r.writer.RunAfterCommit(func() {
		r.visitMembers(func(m *Member) {
			if a := m.attachment; a != nil && a.historyID != r.writer.GetStagedHistory().GetID() {
				m.sendSnapshot()
			}
		})
	})
}

// handleUnknownIndex takes a member that has seen a message which the log lacks, or claims to. If it is from before the
// latest loss of the store, a node that held no grant may have claimed the room, and have been lost with the store.
func (m *Member) handleUnknownIndex() {
	history := m.room.writer.GetStagedHistory()
	if uint64(m.state.Record.ID) <= history.StartVersion && history.GetID() != history.Generation {
		m.room.ContinueHistory(history.AddFork())
	}
}

// hasOtherHistory reports whether the client of a, at rosterVersion, may have seen changes that the loaded roster lacks.
func (a *attachment) hasOtherHistory(rosterVersion uint64) bool {
	r := a.room
	return r.writer != nil && !r.isFollower() && (a.historyID != r.writer.GetStagedHistory().GetID() ||
		rosterVersion > r.rosterVersion || r.writer.GetHeader().LostVersions.ContainsExclusive(rosterVersion))
}

// findCommonMemberID returns the ID up to which the client of a and the room mean the same members.
func (a *attachment) findCommonMemberID() protocol.MemberID {
	version, _ := a.room.writer.GetStagedHistory().FindCommonVersion(a.historyID)
	return protocol.MemberID(version)
}

// refuseFormerMember answers a resume whose member the roster lacks.
func (a *attachment) refuseFormerMember() {
	r, record := a.room, &a.Request.Member
	version, hasForked := r.writer.GetStagedHistory().FindCommonVersion(a.historyID)
	if hasForked && uint64(record.ID) > version && r.findLeave(record) == nil {
		a.Refuse(protocol.NewLeftError(record.ID, protocol.LeaveRosterLost))
	} else {
		a.refuseResume(record)
	}
}
