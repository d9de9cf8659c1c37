package roster

import "github.com/curvato/steadycall/protocol"

// UpdateAudience derives IsAudience from the record's token and rights. version is that of the change that stores the record.
func (r *Record) UpdateAudience(version uint64) {
	// Hosts must see a waiting guest to admit it.
	isAudience := r.HasAudienceToken && !r.IsWaiting && !r.Rights.CanPublish && !r.Rights.IsHost
	if isAudience != r.IsAudience {
		r.IsAudience, r.VisibilityVersion = isAudience, version
	}
}

// ChangesVisibility reports whether the change moves its member into or out of the audience.
func (c *Change) ChangesVisibility() bool { return c.Version == c.Record.VisibilityVersion }

// IsPrivate reports whether only the client of the change's member receives it.
func (c *Change) IsPrivate() bool { return c.Record.IsAudience && !c.ChangesVisibility() }

// ToView returns the message that takes the client of viewerID through changes, which must not be empty. The client
// has everything that it may see before them once it has reached afterVersion.
func ToView(changes []Change, viewerID protocol.MemberID, afterVersion uint64) *protocol.RosterChanges {
	view := &protocol.RosterChanges{Changes: []protocol.RosterChange{}}
	for index := range changes {
		change := &changes[index]
		isOwn := change.Record.ID == viewerID
		if !isOwn && change.IsPrivate() {
			if change.Meeting != nil {
				view.Room = change.Meeting.RoomState
			}
			continue
		}
		visible := change.toProtocol()
		if change.Meeting != nil {
			view.Room = protocol.RoomState{}
		}
		switch {
		case isOwn || !change.ChangesVisibility():
		case change.Record.IsAudience:
			visible.Kind, visible.Reason = protocol.ChangeLeave, protocol.LeaveAudience
		default:
			visible.Kind = protocol.ChangeJoin
		}
		view.Changes = append(view.Changes, visible)
	}
	if lastVersion := changes[len(changes)-1].Version; lastVersion-afterVersion != uint64(len(view.Changes)) {
		view.Range = protocol.VersionRange{After: afterVersion, Through: lastVersion}
	}
	return view
}
