package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/protocol"
)

// A new owner confirms resumes from its replica until its claim commits. So each standby that could
// take over learns that a member may have left before that leave is staged, and any client can see it.

// replicateLeaveIntent reports whether the member's leave may be staged. Otherwise it calls retry once it may, in the order of the calls. The roster must be loaded.
func (m *member) replicateLeaveIntent(retry func()) (isReplicated bool) {
	if m.isLeaveIntentReplicated {
		return true
	}
	if m.leaveIntentWaiters = append(m.leaveIntentWaiters, retry); len(m.leaveIntentWaiters) > 1 {
		return false
	}
	m.state.HasLeaveIntent = true
	m.markChanged(true)
	m.room.runAfterStandbysUpdate(func() {
		m.isLeaveIntentReplicated = true
		for _, waiter := range m.leaveIntentWaiters {
			waiter()
		}
		m.leaveIntentWaiters = nil
	})
	return false
}

// clearLeaveIntent drops an intent whose leave is neither staged nor waiting for the standbys. A later attempt replicates it again. The roster must be loaded.
func (m *member) clearLeaveIntent() {
	if m.state.HasLeaveIntent && len(m.leaveIntentWaiters) == 0 && m.room.writer.Staged.GetMember(m.state.Record.ID) != nil {
		m.state.HasLeaveIntent, m.isLeaveIntentReplicated = false, false
		m.markChanged(true)
	}
}

func (m *member) stageRequestedLeave() {
	if m.replicateLeaveIntent(m.stageRequestedLeave) {
		m.room.writer.StageLeave(m.state.Record.ID, protocol.LeaveRequested)
	}
}

// runAfterStandbysUpdate calls callback once each standby has the room's present state, has exited or has lost its grant, unless the room closes first.
func (r *room) runAfterStandbysUpdate(callback func()) {
	links, sentSequences := slices.Concat(r.standbys, r.replacedStandbys), map[*standbyLink]uint64{}
	for _, link := range links {
		sentSequences[link] = link.sequence
	}
	isAwaited := func(link *standbyLink) bool {
		switch {
		case link.ackedSequence > sentSequences[link]:
			return false
		case link.hasFailed() || slices.Contains(r.replacedStandbys, link):
			return link.mayHoldGrant()
		default:
			return slices.Contains(r.standbys, link)
		}
	}
	var checkStandbys func()
	checkStandbys = func() {
		if r.isClosed {
			return
		}
		r.runAfterReplication(func(bool) {
			if slices.ContainsFunc(links, isAwaited) || r.mayRivalHaveMediaProof() {
				r.node.loop.RunAfter(liveness.TickInterval, checkStandbys)
			} else {
				callback()
			}
		})
	}
	checkStandbys()
}
