package roster

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// UpdateAudience derives IsAudience and IsHostOnly from the record's token and rights.
// version is that of the update that stores the record, or 0 for a join.
func (r *Record) UpdateAudience(version uint64) {
	if version == 0 {
		r.IsHostOnly = r.IsWaiting
	} else if r.IsHostOnly && !r.IsWaiting {
		r.IsHostOnly, r.DisclosureVersion = false, version
	}
	// Hosts must see a waiting guest to admit it.
	isAudience := r.HasAudienceToken && !r.IsWaiting && !r.Rights.CanPublish && !r.Rights.IsHost
	if isAudience != r.IsAudience {
		r.IsAudience, r.VisibilityVersion = isAudience, version
	}
}

// ChangesVisibility reports whether the change moves its member into or out of the audience.
func (c *Change) ChangesVisibility() bool { return c.Version == c.Record.VisibilityVersion }

// ConcernsWaitingGuest reports whether hosts see the change differently from the other clients.
func (c *Change) ConcernsWaitingGuest() bool {
	return c.Record.IsHostOnly || c.Version == c.Record.DisclosureVersion
}

// HasWaitingGuests reports whether the roster or the log has an entry that only hosts receive.
func (s *State) HasWaitingGuests() bool {
	return s.FindLastChange((*Change).ConcernsWaitingGuest) != nil ||
		slices.ContainsFunc(s.ListRecords(), func(record *Record) bool { return record.IsHostOnly })
}

// Viewer is the member whose client receives a view. The zero value stands for any that is no host and has no change of its own.
type Viewer struct {
	ID     protocol.MemberID
	IsHost bool
}

// canSee reports whether the client has the entry of record.
func (v Viewer) canSee(record *Record) bool {
	return record.ID == v.ID || !record.IsAudience && (v.IsHost || !record.IsHostOnly)
}

// couldSee is canSee for the state before change.
func (v Viewer) couldSee(change *Change) bool {
	wasAudience := change.Record.IsAudience != change.ChangesVisibility()
	return change.Record.ID == v.ID || !wasAudience && (v.IsHost || !change.ConcernsWaitingGuest())
}

// Receives reports whether the client is sent change.
func (v Viewer) Receives(change *Change) bool { return v.canSee(&change.Record) || v.couldSee(change) }

// ToView returns the message that takes the client of viewer through changes, which must not be empty. The client
// has everything that it may see before them once it has reached afterVersion.
func ToView(changes []Change, viewer Viewer, afterVersion uint64) *protocol.RosterChanges {
	view := &protocol.RosterChanges{Changes: []protocol.RosterChange{}}
	for index := range changes {
		change := &changes[index]
		if !viewer.Receives(change) {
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
		case !viewer.canSee(&change.Record):
			visible.Kind, visible.Reason = protocol.ChangeLeave, protocol.LeaveAudience
		case !viewer.couldSee(change):
			visible.Kind = protocol.ChangeJoin
		}
		view.Changes = append(view.Changes, visible)
	}
	if lastVersion := changes[len(changes)-1].Version; lastVersion-afterVersion != uint64(len(view.Changes)) {
		view.Range = protocol.VersionRange{After: afterVersion, Through: lastVersion}
	}
	return view
}
