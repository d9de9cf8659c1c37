package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxChangesPerMessage keeps a catch-up message near 50 KB.
	maxChangesPerMessage = 256
	// A client that has missed more than maxReplayedChanges gets a snapshot. That is
	// encoded once and sent once to each gateway, whereas each replay crosses the mesh.
	maxReplayedChanges = 1024
)

// encodedRoster caches the JSON of a room's committed roster, from one tick to the next.
type encodedRoster struct {
	public, hosts cachedSnapshot
	// changes is keyed by version.
	changes map[uint64][]byte
}

// cachedSnapshot has the snapshot of version, or nil.
type cachedSnapshot struct {
	snapshot *wire.Snapshot
	version  uint64
}

func (s *Service) newSnapshot(members []protocol.Member) *wire.Snapshot {
	s.snapshotCount++
	return &wire.Snapshot{ID: s.config.NewGrant(0).Incarnation + s.snapshotCount, Members: protocol.EncodeMembers(members)}
}

func (r *Room) encodeSnapshot(isHost bool) *wire.Snapshot {
	cache, version := &r.encodedRoster.public, r.audience.publicVersion
	if isHost {
		cache, version = &r.encodedRoster.hosts, r.rosterVersion
	}
	if cache.snapshot == nil || cache.version != version {
		*cache = cachedSnapshot{r.service.newSnapshot(r.writer.Committed.ListMembers(roster.Viewer{IsHost: isHost})), version}
	}
	return cache.snapshot
}

// encodeChanges returns the text of a roster message.
func (r *Room) encodeChanges(changes []roster.Change) []byte {
	cache, encoded := &r.encodedRoster, make([][]byte, len(changes))
	if cache.changes == nil {
		cache.changes = map[uint64][]byte{}
	}
	for index := range changes {
		version := changes[index].Version
		if encoded[index] = cache.changes[version]; encoded[index] == nil {
			encoded[index] = roster.ToProtocol(changes[index : index+1])[0].Encode()
			cache.changes[version] = encoded[index]
		}
	}
	return protocol.EncodeRosterMessage(encoded)
}

// sendSnapshot sends a Joined with the loaded roster.
func (m *Member) sendSnapshot() {
	r, a, joined := m.room, m.attachment, m.newJoined()
	if joined.IsReset = a.hasOtherHistory(a.rosterVersion); joined.IsReset {
		joined.CommonMemberID = a.findCommonMemberID()
	}
	joined.RosterVersion, a.rosterVersion, a.historyID = r.rosterVersion, r.rosterVersion, r.writer.GetStagedHistory().GetID()
	if joined.Rights.HasAny() {
		joined.RoomState = r.writer.Committed.GetMeeting().RoomState
	}
	a.sendJoined(joined, m.encodeVisibleMembers())
}

// sendSnapshotIfBehind sends the whole roster if the log does not lead from the client's version to the room's, or
// costs more. No client gets the changes from before its member's join or admission.
func (m *Member) sendSnapshotIfBehind() (isBehind bool) {
	if m.room.writer == nil {
		return false
	}
	version := m.attachment.rosterVersion
	changes, isComplete := m.room.writer.Committed.GetChanges(version)
	needsSnapshot := !isComplete || len(changes) > maxReplayedChanges || m.attachment.hasOtherHistory(version) ||
		version < max(uint64(m.state.Record.ID), m.state.Record.Admission.Version, m.state.Record.SnapshotVersion)
	// A member whose leave has committed is about to be removed, and must not get the roster from after that.
	if needsSnapshot && m.room.writer.Committed.GetMember(m.state.Record.ID) != nil {
		m.sendSnapshot()
	}
	return needsSnapshot
}

// sendMissingChanges sends the committed changes after the attachment's version, at once or in its turn.
func (m *Member) sendMissingChanges() {
	a, r := m.attachment, m.room
	if a != nil && r.writer != nil && !r.isFollower() && !m.sendSnapshotIfBehind() && a.rosterVersion < r.rosterVersion && !a.awaitsReplay {
		r.service.replays.enqueue(a)
	}
}

// replayChanges takes the attachment's turn.
func (a *attachment) replayChanges() {
	if !a.IsClosed() && !a.member.sendSnapshotIfBehind() {
		changes, _ := a.room.writer.Committed.GetChanges(a.rosterVersion)
		a.sendChangesAfterData(changes)
	}
}

func (a *attachment) sendChanges(changes []roster.Change) {
	for chunk := range slices.Chunk(changes, maxChangesPerMessage) {
		a.rosterVersion = chunk[len(chunk)-1].Version
		if message := (protocol.ServerMessage{Roster: &protocol.RosterChanges{}}); a.MayReceive(&message) {
			payload := a.encodeView(chunk)
			a.room.service.replays.chargeBytes(len(payload))
			a.SendDelivery(&wire.Delivery{Payload: payload, Cursor: wire.Cursor{RosterVersion: a.rosterVersion}})
		}
	}
}

// encodeView returns the text of the roster message that has the member's view of changes.
func (a *attachment) encodeView(changes []roster.Change) []byte {
	if !slices.ContainsFunc(changes, concernsAudience) && !slices.ContainsFunc(changes, concernsWaitingGuest) {
		return a.room.encodeChanges(changes)
	}
	return protocol.ServerMessage{Roster: roster.ToView(changes, a.member.getViewer(), changes[0].Version-1)}.Encode()
}

// encodeVisibleMembers returns the member's snapshot of the loaded roster.
func (m *Member) encodeVisibleMembers() *wire.Snapshot {
	if record := &m.state.Record; !record.Rights.HasAny() {
		return m.room.service.newSnapshot([]protocol.Member{record.Member})
	}
	return m.room.encodeSnapshot(m.state.Record.Rights.IsHost)
}
