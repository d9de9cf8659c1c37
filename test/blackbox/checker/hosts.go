package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// setting is one value that commands change. Its identity is empty for the room's.
type setting struct{ identity, name string }

// write is a command's change of a setting. endTime is never unless the command was acknowledged.
type write struct {
	value              any
	startTime, endTime time.Duration
	isEnforced         bool
}

func listMemberSettings(member record.Member) map[string]any {
	return map[string]any{
		"host": member.IsHost, "demoted": member.MissingRights.CanPublish, "blocked": member.BlockedSources.Microphone,
		"hand": member.HandVersion != 0, "attributes": member.Attributes,
	}
}

func listRoomSettings(state record.RoomState, members []record.Member) map[string]any {
	return map[string]any{
		"locked": state.IsLocked, "waitingRoom": state.HasWaitingRoom, "attributes": state.Attributes,
		"recording": slices.ContainsFunc(members, func(member record.Member) bool { return member.Identity == record.RecorderIdentity }),
	}
}

// getEffect returns the name of the setting that command changes, and its new value.
func getEffect(command *record.Command) (name string, value any) {
	switch action := command.Action; action {
	case "lock", "unlock":
		return "locked", action == "lock"
	case "enable-waiting-room", "disable-waiting-room":
		return "waitingRoom", action == "enable-waiting-room"
	case "block", "unblock":
		return "blocked", action == "block"
	case "raise-hand", "lower-hand":
		return "hand", action == "raise-hand"
	case "promote", "demote":
		if command.Rights.IsHost {
			return "host", action == "promote"
		}
		return "demoted", action == "demote"
	case "start-recording", "stop-recording":
		return "recording", action == "start-recording"
	case "admit":
		return "admitted", true
	default:
		return "attributes", command.Attributes
	}
}

// collectWrites fills r.writes. All repetitions of a member's command are one write.
func (r *room) collectWrites() {
	type commandID struct {
		session  string
		sequence int
	}
	commands := map[commandID]*write{}
	addWrite := func(command *record.Command, sender string, startTime time.Duration) *write {
		name, value := getEffect(command)
		key, added := setting{command.Identity, name}, &write{value: value, startTime: startTime, endTime: never}
		if key.identity == "" && slices.Contains([]string{"raise-hand", "lower-hand", "set-attributes"}, command.Action) {
			key.identity = sender
		}
		r.writes[key] = append(r.writes[key], added)
		return added
	}
	for _, event := range r.events {
		switch {
		case event.Call != nil && event.Call.Command != nil && event.Call.Status != 409:
			if added := addWrite(event.Call.Command, "", event.Call.StartTime); event.Call.Status/100 == 2 {
				added.endTime, added.isEnforced = event.Time, event.Call.Reply.IsEnforced
			}
		case event.Sent != nil && event.Sent.Command != nil:
			if id := (commandID{event.Session, event.Sent.Command.Sequence}); commands[id] == nil {
				commands[id] = addWrite(event.Sent.Command, event.Identity, event.Time)
			}
		case event.Received != nil && event.Received.CommandResult != nil:
			result := event.Received.CommandResult
			if known := commands[commandID{event.Session, result.Sequence}]; result.Error == nil && known.endTime == never {
				known.endTime, known.isEnforced = event.Time, result.IsEnforced
			} else if result.Error != nil && result.Error.Code == "no-recorder" && known.endTime == never {
				known.startTime = never // A refused start has no effect.
			}
		}
	}
}

// listValues returns those that key can have had at some time from start to end.
func (r *room) listValues(key setting, initial any, start, end time.Duration) (values []any) {
	// A write that had ended before overwriteTime was replaced before start.
	overwriteTime := time.Duration(-1)
	for _, w := range r.writes[key] {
		if w.endTime < start {
			overwriteTime = max(overwriteTime, w.startTime)
		}
	}
	if overwriteTime < 0 {
		values = append(values, initial)
	}
	for _, w := range r.writes[key] {
		if w.startTime < end && w.endTime >= overwriteTime {
			values = append(values, w.value)
		}
	}
	return values
}

// checkHosts applies to a meeting until every copy of it is destroyed.
func (h *history) checkHosts() {
	if len(h.writes) == 0 || h.room.events[0].Time < h.startTime {
		return
	}
	h.checkSettings()
	h.checkBlocks()
	for _, s := range h.sessions {
		h.checkAdmission(s)
	}
}

// checkSettings: a read or join has each acknowledged change, also for an identity that has joined again.
func (h *history) checkSettings() {
	for _, roster := range h.listSnapshotsAfter(h.startTime) {
		checkValues := func(identity string, actual, initial map[string]any) {
			for name, value := range actual {
				expected := h.listValues(setting{identity, name}, initial[name], roster.requestTime, roster.event.Time)
				h.expect(SettingDurability, roster.event.Time, slices.Contains(expected, value),
					"version %d has %s %v for %q, expected one of %v", roster.version, name, value, identity, expected)
			}
		}
		if roster.state != nil && len(roster.members) > 0 {
			checkValues("", listRoomSettings(*roster.state, roster.members), listRoomSettings(record.RoomState{}, nil))
		}
		for _, member := range roster.members {
			initial := record.Member{IsHost: member.Identity == record.HostIdentity}
			initial.MissingRights.CanPublish = record.IsViewer(member.Identity) || member.Identity == record.RecorderIdentity
			// A waiting guest has no rights yet.
			if !member.IsWaiting {
				checkValues(member.Identity, listMemberSettings(member), listMemberSettings(initial))
				continue
			}
			expected := h.listValues(setting{member.Identity, "admitted"}, false, roster.requestTime, roster.event.Time)
			h.expect(SettingDurability, roster.event.Time, slices.Contains(expected, any(false)),
				"%q waits in version %d, after its admission", member.Identity, roster.version)
		}
	}
}

// checkBlocks: a blocked, demoted or waiting member publishes nothing. Once that is enforced, nobody hears it.
func (h *history) checkBlocks() {
	for _, change := range h.changes {
		if member := change.Member; member.BlockedSources.Microphone || member.MissingRights.CanPublish || member.IsWaiting {
			h.expect(Enforcement, change.time, !member.Publishing.Microphone, "%+v has its microphone on", member)
		}
	}
	for _, s := range h.sessions {
		for _, name := range []string{"blocked", "demoted"} {
			writes := h.writes[setting{s.identity, name}]
			for _, w := range writes {
				if !w.isEnforced || w.value != true {
					continue
				}
				undoTime := never
				for _, other := range writes {
					if other.value == false && other.endTime > w.startTime {
						undoTime = min(undoTime, other.startTime)
					}
				}
				h.checkSilence(name, w.endTime, s, undoTime)
			}
		}
	}
}

// checkAdmission: a lock refuses exactly the new identities, and a waiting room or mustWait makes exactly those wait.
func (h *history) checkAdmission(s *session) {
	isExempt := s.identity == record.HostIdentity || slices.ContainsFunc(h.listSessions(s.identity), func(other *session) bool {
		return other.admissionTime < s.startTime
	})
	mayBe := func(name string, value bool, instant time.Duration) bool {
		if isExempt {
			return !value
		}
		return slices.Contains(h.listValues(setting{name: name}, false, s.startTime, instant), any(value))
	}
	for _, event := range s.events {
		switch refusal := getError(event); {
		case event.Time >= h.endTime:
		case refusal != nil && refusal.Code == "room-locked":
			h.expect(Admission, event.Time, event.Time < s.joinTime && mayBe("locked", true, event.Time), "%s got %+v", s, refusal)
		case event.Time == s.joinTime:
			h.expect(Admission, event.Time, mayBe("locked", false, event.Time), "%s joined a locked room", s)
			isExpected := mayBe("waitingRoom", s.hasWaited(), event.Time)
			if record.MustWait(s.identity) && !isExempt {
				isExpected = s.hasWaited()
			}
			h.expect(Admission, event.Time, isExpected,
				"%s joined with waiting: %t", s, s.hasWaited())
		}
	}
}

// getAccessTime returns the earliest time at which s can have become part of the meeting.
func (r *room) getAccessTime(s *session) time.Duration {
	if !s.hasWaited() {
		return s.startTime
	}
	accessTime := never
	for _, w := range r.writes[setting{s.identity, "admitted"}] {
		accessTime = min(accessTime, w.startTime)
	}
	return accessTime
}

// checkWaitingGuests: until its admission, a guest receives only its own entry, and nobody receives what it sends.
func (r *room) checkWaitingGuests() {
	for _, s := range r.sessions {
		if !s.hasWaited() {
			continue
		}
		accessTime := r.getAccessTime(s)
		for _, event := range r.events {
			switch {
			case event.Time >= accessTime:
			case event.Session == s.name && (event.Received != nil || event.Audio != nil):
				r.expect(GuestIsolation, event.Time, !revealsMeeting(event, s.memberID),
					"the waiting %s got %s", s, record.FormatEvent(event))
			case event.Time > s.joinTime && (event.Audio != nil || event.Received != nil && event.Received.Data != nil):
				isFromGuest := event.Audio != nil && event.Audio.Speaker == s.memberID ||
					event.Audio == nil && event.Received.Data.From == s.memberID
				r.expect(GuestIsolation, event.Time, !isFromGuest, "the waiting %s reached %q", s, event.Identity)
			}
		}
	}
}

func revealsMeeting(event *record.Event, guestID uint32) bool {
	isRevealing := func(member record.Member) bool { return member.ID != guestID || !member.IsWaiting }
	switch message := event.Received; {
	case message == nil:
		return true
	case message.Joined != nil:
		return slices.ContainsFunc(message.Joined.Members, isRevealing) || message.Joined.RoomState.Attributes.Status != ""
	case message.Roster != nil:
		return slices.ContainsFunc(message.Roster.Changes, func(change record.Change) bool {
			return change.Member.ID != guestID || change.Room.Attributes.Status != ""
		})
	default:
		return message.Data != nil || message.DataGap != nil || message.Speakers != nil || message.Reactions != nil
	}
}
