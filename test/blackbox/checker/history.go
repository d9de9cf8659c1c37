package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// commitDelay bounds the time from a commit until its owner learns of it.
const commitDelay = time.Second

// observedChange is a change, with the first time at which anyone saw it.
type observedChange struct {
	record.Change
	time time.Duration
}

// snapshot is a whole roster, from "joined" or GET members. A room that is not found has version 0, unless isAbsence.
type snapshot struct {
	event   *record.Event
	version uint64
	members []record.Member
	// state is nil for the events of an SDK.
	state *record.RoomState
	// isCurrent says that it must include everything from before requestTime.
	isCurrent   bool
	requestTime time.Duration
}

// isAbsence reports whether a room was not found after a loss of the store. It was empty at version, or at an unknown later one.
func (s snapshot) isAbsence() bool {
	return s.event.Call != nil && s.event.Call.Status == 404 && s.version != 0
}

func (s snapshot) findMember(id uint32) (record.Member, bool) {
	for _, member := range s.members {
		if member.ID == id {
			return member, true
		}
	}
	return record.Member{}, false
}

// history is a room between two faults that destroy every copy of it. Nothing that it confirms may be lost, even if
// the store is.
type history struct {
	*room
	startTime, endTime time.Duration
	events             []*record.Event
	changes            map[uint64]observedChange
	snapshots          []snapshot
	// versionRises has the time of each rise of the highest version that anyone has seen.
	versionRises []observedChange
	// leaveTimes has the first time at which anyone saw that a member had left.
	leaveTimes map[uint32]time.Duration
	// rosters has the members of each version that the reads and changes determine, if the room has viewers.
	rosters map[uint64]map[uint32]record.Member
}

func (r *room) buildHistories() []*history {
	histories := []*history{{endTime: never}}
	for _, event := range r.faults {
		if destroysCopies(event.Fault) {
			histories[len(histories)-1].endTime = event.Fault.LossTime
			histories = append(histories, &history{startTime: event.Fault.LossTime, endTime: never})
		}
	}
	for _, h := range histories {
		h.rosters = map[uint64]map[uint32]record.Member{}
		h.room, h.changes, h.leaveTimes = r, map[uint64]observedChange{}, map[uint32]time.Duration{}
	}
	index := 0
	for _, event := range r.events {
		for histories[index].endTime <= event.Time {
			index++
		}
		histories[index].addEvent(event)
	}
	return histories
}

// isAtRisk reports whether a read may show a commit that no node knew when the store was lost. No copy of it exists.
func (c *checker) isAtRisk(event *record.Event) bool {
	return getRead(event) != nil && slices.ContainsFunc(c.faults, func(fault *record.Event) bool {
		return fault.Fault.Loss != "" && fault.Fault.StartTime-commitDelay <= event.Time && event.Time <= fault.Fault.LossTime
	})
}

func (h *history) addEvent(event *record.Event) {
	if h.isAtRisk(event) {
		return
	}
	h.events = append(h.events, event)
	switch message := event.Received; {
	case event.Call != nil && event.Call.Operation == "members" && (event.Call.Status == 200 || event.Call.Status == 404):
		reply := event.Call.Reply
		if rise := h.getLatestRise(event.Call.StartTime); event.Call.Status == 404 && h.hasLossBetween(rise.time, event.Time) {
			// Nothing copies an ended room anew, so its holders may all have ended before the loss. It must still be empty.
			reply.RosterVersion = rise.Version
		}
		h.addSnapshot(event, reply.RosterVersion, reply.Members, &reply.RoomState, true)
		h.addChanges(event, reply.Changes)
	case message == nil:
	case message.Joined != nil && isWaitingGuest(message.Joined):
		h.addVersion(event.Time, message.Joined.RosterVersion)
	case message.Joined != nil && message.Joined.Members != nil:
		var state *record.RoomState
		if event.Connection != 0 {
			state = &message.Joined.RoomState
		}
		isFirst := h.sessions[event.Session].joinTime == event.Time
		h.addSnapshot(event, message.Joined.RosterVersion, message.Joined.Members, state, isFirst)
	case message.Roster != nil:
		h.addChanges(event, message.Roster.Changes)
	case message.Ack != nil:
		if h.addVersion(event.Time, message.Ack.RosterVersion); message.Ack.HasLeft {
			h.addLeave(event.Time, h.sessions[event.Session].memberID)
		}
	case message.Error != nil && message.Error.Code == "left":
		h.addLeave(event.Time, h.sessions[event.Session].memberID)
	}
}

func (h *history) addSnapshot(event *record.Event, version uint64, members []record.Member, state *record.RoomState, isCurrent bool) {
	h.snapshots = append(h.snapshots, snapshot{event, version, members, state, isCurrent, h.getRequestTime(event)})
	h.addVersion(event.Time, version)
}

// addChanges checks that everyone sees the same change under a version.
func (h *history) addChanges(event *record.Event, changes []record.Change) {
	for _, change := range changes {
		// A client sees a promotion or demotion as a join or leave. checkViews checks those.
		if event.Call == nil && record.IsViewer(change.Member.Identity) && (change.Kind == "join" || change.Reason == "audience") {
			h.addVersion(event.Time, change.Version)
			continue
		}
		if h.hasViewers && event.Call == nil && change.Kind == "join" && change.Version != uint64(change.Member.ID) {
			// Only a host sees an admission as an update.
			change.Kind = "update"
		}
		known, isKnown := h.changes[change.Version]
		if isKnown {
			h.expect(RosterOrder, event.Time, known.Change == change, "one version is both %+v and %+v", known.Change, change)
			continue
		}
		h.changes[change.Version] = observedChange{change, event.Time}
		if h.addVersion(event.Time, change.Version); change.Kind == "leave" {
			h.addLeave(event.Time, change.Member.ID)
		}
	}
}

func (h *history) addVersion(instant time.Duration, version uint64) {
	if version > h.getKnownVersion(never) {
		h.versionRises = append(h.versionRises, observedChange{record.Change{Version: version}, instant})
	}
}

func (h *history) addLeave(instant time.Duration, memberID uint32) {
	h.leaveTimes[memberID] = min(h.getLeaveTime(memberID), instant)
}

func (h *history) getLeaveTime(memberID uint32) time.Duration {
	if instant, hasLeft := h.leaveTimes[memberID]; hasLeft {
		return instant
	}
	return never
}

// getKnownVersion returns the highest version that anyone had seen before instant.
func (h *history) getKnownVersion(instant time.Duration) uint64 {
	return h.getLatestRise(instant).Version
}

// getLatestRise returns the last of versionRises before instant, or the zero value.
func (h *history) getLatestRise(instant time.Duration) observedChange {
	count := sort.Search(len(h.versionRises), func(index int) bool { return h.versionRises[index].time >= instant })
	if count == 0 {
		return observedChange{}
	}
	return h.versionRises[count-1]
}

// listSnapshotsAfter returns the snapshots that must include everything from before instant.
func (h *history) listSnapshotsAfter(instant time.Duration) []snapshot {
	return slices.DeleteFunc(slices.Clone(h.snapshots), func(s snapshot) bool {
		return !s.isCurrent || s.requestTime <= instant
	})
}
