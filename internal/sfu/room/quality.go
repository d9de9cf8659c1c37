package room

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// qualityIntervalMillis is how often a client is asked to report its quality. A client that vanishes loses that much.
const qualityIntervalMillis = 5000

// EndedCalls holds the quality records whose member-left events are undelivered. The store has
// no such records, so the standbys keep a copy for the events that a next owner has to deliver.
type EndedCalls struct {
	sorted.Map[protocol.MemberID, wire.EndedCall]
}

// RemoveBefore removes the records of the leaves before rosterVersion.
func (e *EndedCalls) RemoveBefore(rosterVersion uint64) {
	for _, call := range e.ListValues() {
		if call.RosterVersion < rosterVersion {
			e.Delete(call.MemberID)
		}
	}
}

// endCall reports the member's quality record. leave is nil if it is no longer in the log.
func (m *Member) endCall(leave *roster.Change) {
	r, id, summary := m.room, m.State.Record.ID, m.Quality.EndCall()
	r.owner.HandleCallEnd(m.State.Record.Member, summary)
	if leave != nil && r.outbox.webhooks != nil && leave.Version >= r.outbox.getUnreportedVersion() {
		r.EndedCalls.Put(id, wire.EndedCall{MemberID: id, RosterVersion: leave.Version, Record: m.State.Quality})
	}
}
