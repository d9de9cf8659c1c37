package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

func (h *history) checkMembership() {
	h.checkJoins()
	h.checkDurability()
	h.checkLeaves()
	h.checkResumes()
}

// checkJoins: all attempts of a join yield one member, and no other join gets its ID.
func (h *history) checkJoins() {
	sessionsByMember := map[uint32]*session{}
	for _, event := range h.events {
		if joined := getJoined(event); joined != nil {
			s, other := h.sessions[event.Session], sessionsByMember[joined.MemberID]
			h.expect(JoinUniqueness, event.Time, joined.MemberID == s.memberID && (other == nil || other == s),
				"%s got member %d, which belongs to %v", s, joined.MemberID, other)
			sessionsByMember[joined.MemberID] = s
		}
	}
	joinCounts := map[string]int{}
	for _, change := range h.changes {
		if identity := change.Member.Identity; change.Kind == "join" && identity != record.RecorderIdentity {
			joinCounts[identity]++
			h.expect(JoinUniqueness, change.time, joinCounts[identity] <= len(h.listSessions(identity)),
				"%q has more members than joins", identity)
		}
	}
}

// checkDurability: a roster has every acknowledged member without a leave, and none whose leave anyone has seen.
func (h *history) checkDurability() {
	leaveVersions := map[uint32]uint64{}
	for version, change := range h.changes {
		if change.Kind == "leave" {
			leaveVersions[change.Member.ID] = version
		}
	}
	for _, roster := range h.listSnapshotsAfter(h.startTime) {
		for _, member := range roster.members {
			h.expect(LeaveDurability, roster.event.Time, h.getLeaveTime(member.ID) > roster.requestTime,
				"version %d has %+v, who had left", roster.version, member)
		}
		for _, s := range h.sessions {
			leaveVersion, hasLeft := leaveVersions[s.memberID]
			if s.joinTime > roster.requestTime || s.joinTime < h.startTime || hasLeft && leaveVersion <= roster.version {
				continue
			}
			if record.IsViewer(s.identity) && roster.event.Call == nil {
				continue
			}
			// Nobody may have seen the change of a leave just before every copy was destroyed.
			_, isPresent := roster.findMember(s.memberID)
			h.expect(JoinDurability, roster.event.Time, isPresent || (!hasLeft || roster.isAbsence()) && h.findLeaveCause(s, roster.event.Time),
				"version %d lacks %s", roster.version, s)
		}
	}
}

// memberTimeout is how long the servers keep a member without a connection.
const memberTimeout = 30 * time.Second

var leaveReasons = []string{"requested", "removed", "room-ended", "replaced", "timeout"}

func (h *history) findLeaveCause(s *session, instant time.Duration) bool {
	return slices.ContainsFunc(leaveReasons, func(reason string) bool { return h.hasLeaveCause(s, reason, instant) })
}

// checkLeaves: a member leaves only for the stated reason, so no call is dropped.
func (h *history) checkLeaves() {
	sessionsByMember := map[uint32]*session{}
	for _, s := range h.sessions {
		if s.joinTime >= h.startTime || sessionsByMember[s.memberID] == nil {
			sessionsByMember[s.memberID] = s
		}
	}
	for _, change := range h.changes {
		s := sessionsByMember[change.Member.ID]
		if change.Kind == "leave" && s != nil && s.identity == change.Member.Identity {
			// A backup revives the members that left after it. Their clients are gone.
			isRevived := change.Reason == "timeout" && s.startTime < h.startTime && h.findLeaveCause(s, change.time)
			h.expect(LeaveCause, change.time, isRevived || h.hasLeaveCause(s, change.Reason, change.time),
				"%s left with the reason %q", s, change.Reason)
		}
	}
	for _, event := range h.events {
		if refusal := getError(event); refusal != nil && refusal.Code == "left" {
			s := h.sessions[event.Session]
			h.expect(LeaveCause, event.Time, h.hasLeaveCause(s, refusal.LeaveReason, event.Time), "%s got %+v", s, refusal)
		}
	}
}

// hasLeaveCause reports whether something before instant justifies a leave of s with reason.
func (h *history) hasLeaveCause(s *session, reason string, instant time.Duration) bool {
	switch reason {
	case "requested":
		return s.leaveTime < instant
	case "removed":
		return h.hasRequest("remove", s, instant)
	case "room-ended":
		return h.hasRequest("end", s, instant)
	case "replaced":
		return slices.ContainsFunc(h.listSessions(s.identity), func(other *session) bool {
			return other != s && other.startTime < instant && other.joinTime > s.startTime
		})
	case "timeout":
		// A restored store refuses the resumes of its members, and keeps them for memberTimeout.
		return s.abandonTime < instant || h.hasRestoreBetween(s.startTime, instant-memberTimeout)
	case "roster-lost":
		return slices.ContainsFunc(h.faults, func(event *record.Event) bool {
			fault := event.Fault
			// A backup keeps the members that had joined before it, unless they had left.
			isLost := fault.Loss == record.LossOfEverything ||
				fault.Loss == record.LossSinceBackup && (s.joinTime > fault.StartTime || h.findLeaveCause(s, instant))
			return isLost && s.startTime < fault.LossTime && fault.LossTime < instant
		})
	}
	return false
}

// hasRequest reports whether a request that started before instant can have applied to s. One that was answered
// before the join was sent cannot.
func (r *room) hasRequest(operation string, s *session, instant time.Duration) bool {
	return slices.ContainsFunc(r.requests, func(event *record.Event) bool {
		return event.Call.Operation == operation && isTarget(event, s) && event.Call.StartTime < instant &&
			(!isStored(event.Call) || event.Time > s.startTime)
	})
}

// checkResumes: a "joined" that is not provisional means that the member was listed after the request was sent, that
// no later attempt had been confirmed by then, and that the join had not been cancelled.
func (h *history) checkResumes() {
	type confirmation struct {
		time    time.Duration
		attempt int
	}
	confirmations, cancellationTimes := map[string][]confirmation{}, map[string]time.Duration{}
	for _, event := range h.events {
		if event.Received == nil || event.Connection == 0 {
			continue
		}
		s, request, joined := h.sessions[event.Session], h.firstRequests[event.Connection], getJoined(event)
		cancellationTime, isCancelled := cancellationTimes[s.name]
		if refusal := getError(event); request.Sent.Leave != nil && refusal != nil && refusal.Code == "left" {
			cancellationTimes[s.name] = event.Time
			h.checkAbsence(s, event.Time)
		}
		if isCancelled && request.Time > cancellationTime {
			h.expect(Cancellation, event.Time, joined == nil, "%s joined after its cancellation", s)
		}
		attempt, isConfirmed := getAttempt(request.Sent), joined != nil && !joined.IsProvisional
		if h.getLeaveTime(s.memberID) < request.Time && s.memberID != 0 {
			h.expect(Confirmation, event.Time, !isConfirmed, "%s was confirmed after its leave", s)
		}
		isLater := func(c confirmation) bool { return c.time < request.Time && c.attempt > attempt }
		if slices.ContainsFunc(confirmations[s.name], isLater) {
			h.expect(AttemptOrder, event.Time, !isConfirmed, "attempt %d of %s was confirmed after a later one", attempt, s)
		}
		if isConfirmed {
			confirmations[s.name] = append(confirmations[s.name], confirmation{event.Time, attempt})
		}
	}
}

func (h *history) checkAbsence(s *session, cancellationTime time.Duration) {
	for _, roster := range h.listSnapshotsAfter(cancellationTime) {
		isPresent := slices.ContainsFunc(roster.members, func(member record.Member) bool {
			return member.Identity == s.identity
		})
		h.expect(Cancellation, roster.event.Time, !isPresent, "version %d has the cancelled %s", roster.version, s)
	}
}

func getAttempt(request *record.ClientMessage) int {
	switch {
	case request.Join != nil:
		return request.Join.Attempt
	case request.Resume != nil:
		return request.Resume.Attempt
	}
	return 0
}
