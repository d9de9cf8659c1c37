package room

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// syncSnapshotInterval spaces the snapshots that answer one connection's Syncs. Each costs its client a Sync and the
// repetition of its requests, so a shorter interval could take it over its rate limit. A heartbeat repeats a dropped Sync.
const syncSnapshotInterval = time.Second

// roomAudience is the state behind the clients' views of a roster with an audience. It is valid once the roster is loaded.
type roomAudience struct {
	// publicVersion ends the latest commit that every client is told of. Only private changes follow it.
	publicVersion uint64
	// summary is the latest that has been broadcast.
	summary    protocol.Audience
	isOutdated bool
}

func concernsAudience(change roster.Change) bool {
	return change.Record.IsAudience || change.ChangesVisibility()
}

// sendOwnViews sends changes to each member that sees them differently from the others.
func (r *Room) sendOwnViews(changes []roster.Change) {
	for index := range changes {
		if !concernsAudience(changes[index]) {
			continue
		}
		r.audience.isOutdated = true
		m := r.members.Get(changes[index].Record.ID)
		if m == nil || m.privateVersion == r.rosterVersion {
			continue
		}
		m.privateVersion = r.rosterVersion
		if a := m.attachment; a != nil && !a.awaitsReplay {
			view := roster.ToView(changes, m.state.Record.ID, r.audience.publicVersion)
			gatewaylink.Broadcast([]*gatewaylink.Connection{a.Connection}, protocol.ServerMessage{Roster: view}, wire.Cursor{RosterVersion: r.rosterVersion})
		}
	}
}

// getVisibleVersion returns a version that the member's client reaches without a further commit, and that includes
// every change of its own entry.
func (m *Member) getVisibleVersion() uint64 {
	return max(m.room.audience.publicVersion, m.privateVersion)
}

// handleSync answers with a snapshot if the client has missed a private change, and does not accept a range.
func (m *Member) handleSync(request *protocol.Sync) {
	a, r := m.attachment, m.room
	a.rosterVersion = request.RosterVersion
	var changes []roster.Change
	if r.writer != nil && !request.AcceptsRange {
		changes, _ = r.writer.Committed.GetChanges(request.RosterVersion)
	}
	switch now := r.loop.Now(); {
	case len(changes) > maxReplayedChanges || !slices.ContainsFunc(changes, func(change roster.Change) bool { return change.IsPrivate() }):
		m.sendMissingChanges()
	case now >= a.nextSyncSnapshotTime:
		a.nextSyncSnapshotTime = now.Add(syncSnapshotInterval)
		m.sendSnapshot()
	}
}

func (r *Room) countAudience() (summary protocol.Audience) {
	for _, record := range r.writer.Committed.ListRecords() {
		if record.IsAudience {
			summary.Count++
			if record.HandVersion != 0 {
				summary.RaisedHandCount++
			}
		}
	}
	return summary
}

// broadcastAudience tells every client the counts, if they have changed.
func (r *Room) broadcastAudience() {
	if !r.audience.isOutdated {
		return
	}
	r.audience.isOutdated = false
	if summary := r.countAudience(); summary != r.audience.summary {
		r.audience.summary = summary
		gatewaylink.Broadcast(listConnections(r.members.ListValues()), protocol.ServerMessage{Audience: &summary}, wire.Cursor{})
	}
}

// listAudience answers protocol.ActionListAudience, after a write has shown that the roster is the stored one.
func (r *Room) listAudience(query protocol.AudienceQuery, reply func(wire.AdminReply)) {
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() {
		type match struct {
			sortKey uint64
			member  *protocol.Member
		}
		var matches []match
		for _, record := range r.writer.Committed.ListRecords() {
			if sortKey := query.GetSortKey(&record.Member); sortKey != 0 {
				matches = append(matches, match{sortKey, &record.Member})
			}
		}
		slices.SortFunc(matches, func(a, b match) int { return cmp.Compare(a.sortKey, b.sortKey) })
		var page protocol.AudiencePage
		if len(matches) > protocol.AudiencePageSize {
			matches, page.Next = matches[:protocol.AudiencePageSize], matches[protocol.AudiencePageSize-1].sortKey
		}
		for _, listed := range matches {
			page.Members = append(page.Members, *listed.member)
		}
		reply(wire.AdminReply{AudiencePage: page})
	})
}
