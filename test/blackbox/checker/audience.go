package checker

import (
	"maps"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// view is what one client knows of a room with an audience.
type view struct {
	version  uint64
	members  map[uint32]record.Member
	audience record.Audience
}

// checkViews: at each version, a client has the members outside the audience, and itself. Only a host has the waiting ones. One that stays connected
// reaches the latest such view, and the audience's counts.
func (h *history) checkViews() {
	if !h.hasViewers {
		return
	}
	for _, change := range h.changes {
		if member := change.Member; !member.IsWaiting && change.Room.Version == 0 {
			expected := record.IsViewer(member.Identity) && member.MissingRights.CanPublish && !member.IsHost
			h.expect(AudienceView, change.time, member.IsAudience == expected, "%+v, expected audience: %t", member, expected)
		}
	}
	views := map[*session]*view{}
	for _, event := range h.events {
		s := h.sessions[event.Session]
		switch joined := getJoined(event); {
		case h.isStaleConnection[event.Connection]:
			continue
		case joined != nil && isWaitingGuest(joined):
			delete(views, s)
			continue
		case joined != nil && joined.Members != nil:
			views[s] = &view{joined.RosterVersion, map[uint32]record.Member{}, joined.Audience}
			for _, member := range joined.Members {
				views[s].members[member.ID] = member
			}
		case views[s] == nil:
			continue
		case joined != nil:
			views[s].audience = joined.Audience
		case event.IsSettled:
			h.checkSettledView(event, s, views[s])
		case event.Received != nil && event.Received.Audience != nil:
			views[s].audience = *event.Received.Audience
		case event.Received != nil && event.Received.Roster != nil:
			views[s].applyChanges(event.Received.Roster, s.isSDK())
		default:
			continue
		}
		if roster, isKnown := h.rosters[views[s].version]; isKnown {
			expected, _ := getView(roster, s.memberID)
			h.expect(AudienceView, event.Time, maps.Equal(views[s].members, expected), "%s has %v at version %d, expected %v",
				s, views[s].members, views[s].version, expected)
		}
	}
}

// applyChanges follows docs/protocol.md. An SDK has already checked the gaps.
func (v *view) applyChanges(roster *record.Roster, isSDK bool) {
	isCovered := roster.Range.Covers(v.version)
	for _, change := range roster.Changes {
		if change.Version == v.version+1 || change.Version > v.version && (isCovered || isSDK) {
			if v.version, v.members[change.Member.ID] = change.Version, change.Member; change.Kind == "leave" {
				delete(v.members, change.Member.ID)
			}
		}
	}
	if isCovered {
		v.version = roster.Range.Through
	}
}

// getView returns what the client of memberID should know of roster.
func getView(roster map[uint32]record.Member, memberID uint32) (members map[uint32]record.Member, audience record.Audience) {
	members = map[uint32]record.Member{}
	for id, member := range roster {
		if !member.IsAudience && (!member.IsWaiting || roster[memberID].IsHost) || id == memberID {
			members[id] = member
		}
		if member.IsAudience {
			if audience.Count++; member.HandVersion != 0 {
				audience.RaisedHands++
			}
		}
	}
	return members, audience
}

func (h *history) checkSettledView(event *record.Event, s *session, actual *view) {
	hasMembers, hasCounts := false, s.isSDK()
	minVersion := h.getKnownVersion(event.Time - convergenceTime)
	for version, roster := range h.rosters {
		if members, audience := getView(roster, s.memberID); version >= minVersion && version <= max(actual.version, h.getKnownVersion(event.Time)) {
			hasMembers, hasCounts = hasMembers || maps.Equal(actual.members, members), hasCounts || actual.audience == audience
		}
	}
	h.expect(AudienceView, event.Time, hasMembers && hasCounts, "%s stays at %+v, which no version from %d has", s, actual, minVersion)
	// The members do not show a missing change of the room's state.
	var roomVersion uint64
	for version, change := range h.changes {
		if change.Room.Version != 0 && version <= minVersion {
			roomVersion = max(roomVersion, version)
		}
	}
	h.expect(RosterFreshness, event.Time, actual.version >= roomVersion, "%s stays at version %d, expected the room's state of %d",
		s, actual.version, roomVersion)
}
