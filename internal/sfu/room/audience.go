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

func concernsWaitingGuest(change roster.Change) bool { return change.ConcernsWaitingGuest() }

// getCommittedRecord returns the member's record after the latest commit, which precedes that of its state during handleCommit.
func (m *Member) getCommittedRecord() *roster.Record {
	return cmp.Or(m.room.writer.Committed.GetMember(m.state.Record.ID), &m.state.Record)
}

func (m *Member) getViewer() roster.Viewer {
	return roster.Viewer{ID: m.state.Record.ID, IsHost: m.getCommittedRecord().Rights.IsHost}
}

// sendHostView sends changes to the hosts among members that have had no view of their own.
func (r *Room) sendHostView(changes []roster.Change, members []*Member) {
	var hosts []*Member
	for _, m := range members {
		if m.privateVersion != r.rosterVersion && m.getViewer().IsHost {
			m.privateVersion = r.rosterVersion
			hosts = append(hosts, m)
		}
	}
	r.broadcastView(hosts, roster.ToView(changes, roster.Viewer{IsHost: true}, r.audience.publicVersion))
}

// broadcastView sends view, which ends at the latest commit, to those of members that do not await a replay. It modifies members.
func (r *Room) broadcastView(members []*Member, view *protocol.RosterChanges) {
	members = slices.DeleteFunc(members, func(m *Member) bool { return m.attachment != nil && m.attachment.awaitsReplay })
	gatewaylink.Broadcast(listConnections(members), protocol.ServerMessage{Roster: view}, wire.Cursor{RosterVersion: r.rosterVersion})
}

// sendOwnViews sends changes to each member that sees them differently from the others, unless a snapshot replaces them.
func (r *Room) sendOwnViews(changes []roster.Change) {
	for index := range changes {
		change := &changes[index]
		if !concernsAudience(*change) && change.Version != change.Record.SnapshotVersion {
			continue
		}
		r.audience.isOutdated = true
		m := r.members.Get(change.Record.ID)
		if m == nil || m.privateVersion == r.rosterVersion {
			continue
		}
		m.privateVersion = r.rosterVersion
		if m.attachment != nil && m.getCommittedRecord().SnapshotVersion < changes[0].Version {
			r.broadcastView([]*Member{m}, roster.ToView(changes, m.getViewer(), r.audience.publicVersion))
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
	isHidden := func(change roster.Change) bool {
		return !roster.Viewer{IsHost: m.state.Record.Rights.IsHost}.Receives(&change)
	}
	switch now := r.loop.Now(); {
	case len(changes) > maxReplayedChanges || !slices.ContainsFunc(changes, isHidden):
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
