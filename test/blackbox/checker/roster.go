package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// convergenceTime is how long a connected client may take to learn a change while there is no fault.
const convergenceTime = 3 * time.Second

func (h *history) checkRoster() {
	h.checkReplay()
	h.checkFreshness()
	h.checkUpdates()
	h.checkViews()
}

// checkReplay: the changes lead from each snapshot to the next. The check restarts after a version that nobody saw.
func (h *history) checkReplay() {
	snapshots := map[uint64][]snapshot{}
	versions := slices.Collect(maps.Keys(h.changes))
	for _, s := range h.snapshots {
		// A client's snapshot lacks the audience.
		if !h.hasViewers || s.event.Call != nil {
			snapshots[s.version], versions = append(snapshots[s.version], s), append(versions, s.version)
		}
	}
	slices.Sort(versions)
	var members map[uint32]record.Member
	var previousVersion uint64
	for _, version := range slices.Compact(versions) {
		change, isKnown := h.changes[version]
		if !isKnown || version != previousVersion+1 {
			members = nil
		}
		if previousVersion = version; members != nil {
			_, isPresent := members[change.Member.ID]
			h.expect(RosterOrder, change.time, isPresent != (change.Kind == "join"),
				"%+v, of a member present: %t", change.Change, isPresent)
			if members[change.Member.ID] = change.Member; change.Kind == "leave" {
				delete(members, change.Member.ID)
			}
		}
		for _, s := range snapshots[version] {
			if s.isAbsence() {
				continue
			}
			actual := map[uint32]record.Member{}
			for _, member := range s.members {
				actual[member.ID] = member
			}
			if members != nil {
				h.expect(RosterOrder, s.event.Time, maps.Equal(actual, members),
					"version %d is %v, expected %v", version, actual, members)
			}
			members = actual
		}
		for _, s := range snapshots[version] {
			if s.isAbsence() {
				h.checkUnseenLeaves(members, s.event.Time)
			}
		}
		if h.hasViewers && members != nil {
			h.rosters[version] = maps.Clone(members)
		}
	}
}

// checkUnseenLeaves: a room is not found after a loss only if its last known members had a cause to leave. No client
// is left to see the timeout of one that has vanished, or that a backup has revived.
func (h *history) checkUnseenLeaves(members map[uint32]record.Member, instant time.Duration) {
	for _, member := range members {
		h.expect(RosterOrder, instant, member.Identity == record.RecorderIdentity || slices.ContainsFunc(h.listSessions(member.Identity), func(s *session) bool {
			return s.memberID == member.ID && h.findLeaveCause(s, instant)
		}), "the room is not found, although %+v had no cause to leave", member)
	}
}

// checkFreshness: a read or join includes every version that anyone saw before it, a client is reset only after a loss
// of the store and a node, and a client that stays connected learns every change.
func (h *history) checkFreshness() {
	for _, s := range h.listSnapshotsAfter(h.startTime) {
		expected := h.getKnownVersion(s.requestTime)
		h.expect(RosterFreshness, s.event.Time, s.version >= expected,
			"a request of %s got version %d, expected at least %d",
			formatTime(s.requestTime), s.version, expected)
	}
	versions := map[string]uint64{}
	for _, event := range h.events {
		s := h.sessions[event.Session]
		switch joined := getJoined(event); {
		case h.isStaleConnection[event.Connection]:
		case joined != nil && joined.Members != nil:
			mayReset := h.mayLoseData(s.startTime, event.Time)
			isValid := s.startTime < h.startTime || (!joined.IsReset || mayReset) && joined.RosterVersion >= versions[s.name]
			h.expect(RosterFreshness, event.Time, isValid, "%s goes from version %d to %d, with reset: %t",
				s, versions[s.name], joined.RosterVersion, joined.IsReset)
			versions[s.name] = joined.RosterVersion
		case event.Received != nil && event.Received.Roster != nil:
			for _, change := range event.Received.Roster.Changes {
				if change.Version == versions[s.name]+1 || versions[s.name] == 0 {
					versions[s.name] = change.Version
				}
			}
		case event.IsSettled && !h.hasViewers:
			expected := h.getKnownVersion(event.Time - convergenceTime)
			h.expect(RosterFreshness, event.Time, versions[s.name] >= expected, "%s stays at version %d, expected %d",
				s, versions[s.name], expected)
		}
	}
}

// checkUpdates: the acknowledgement of a client's latest update names a version that includes it. A microphone may
// be off instead if it was muted.
func (h *history) checkUpdates() {
	changesByMember := map[uint32][]observedChange{}
	for _, change := range slices.SortedFunc(maps.Values(h.changes), func(a, b observedChange) int {
		return cmp.Compare(a.Version, b.Version)
	}) {
		changesByMember[change.Member.ID] = append(changesByMember[change.Member.ID], change)
	}
	updates := map[string]*record.Update{}
	for _, event := range h.events {
		if event.Sent != nil && event.Sent.Update != nil {
			updates[event.Session] = event.Sent.Update
		}
		if event.Received == nil || event.Received.Ack == nil {
			continue
		}
		s, ack, update := h.sessions[event.Session], event.Received.Ack, updates[event.Session]
		_, isObserved := h.changes[ack.RosterVersion]
		if update == nil || update.Sequence != ack.UpdateSequence || s.startTime < h.startTime || !isObserved {
			continue
		}
		var actual record.Publishing
		for _, change := range changesByMember[s.memberID] {
			if change.Version <= ack.RosterVersion {
				actual = change.Member.Publishing
			}
		}
		expected := update.Publishing
		if h.hasRequest("mute", s, event.Time) {
			expected.Microphone = actual.Microphone
		}
		h.expect(UpdateDurability, event.Time, actual == expected, "%s has %+v in version %d, expected %+v",
			s, actual, ack.RosterVersion, expected)
	}
}
