// Package checker checks the record of a black-box run against the promises of the README, docs/protocol.md,
// docs/server-api.md, docs/hosts.md, docs/recording.md, docs/overview.md and docs/operations.md. It uses no code of the product.
package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// never is the time of what has not happened.
const never = time.Duration(math.MaxInt64)

// session is one join and its client.
type session struct {
	name, identity string
	memberID       uint32
	events         []*record.Event
	// startTime dates its first request, and joinTime its first "joined".
	startTime, joinTime    time.Duration
	leaveTime, abandonTime time.Duration
	// admissionTime dates its first "joined" with a roster in which it does not wait.
	admissionTime time.Duration
	// readmissionTime dates the next such "joined" after a restore has undone the admission. It is 0 otherwise.
	readmissionTime time.Duration
	maxAttempt      int
}

func (s *session) hasWaited() bool { return s.admissionTime > s.joinTime }

func (s *session) isSDK() bool { return s.events[0].Connection == 0 }

// isWaitingGuest reports whether joined has the entry of its own member, and that waits.
func isWaitingGuest(joined *record.Joined) bool {
	return slices.ContainsFunc(joined.Members, func(member record.Member) bool {
		return member.ID == joined.MemberID && member.IsWaiting
	})
}

func (s *session) String() string {
	return fmt.Sprintf("%q (session %s, member %d)", s.identity, s.name, s.memberID)
}

// room is the part of the record that concerns one room.
type room struct {
	*checker
	name     string
	events   []*record.Event
	sessions map[string]*session
	// messages are indexed by their text.
	messages map[string]*message
	// requests are the mutes, removals and ends.
	requests []*record.Event
	writes   map[setting][]*write
	// firstRequests has the first message of each connection.
	firstRequests map[int64]*record.Event
	// isStaleConnection marks those that repeat an overtaken attempt. What they get provisionally is not the client's state.
	isStaleConnection map[int64]bool
	hasViewers        bool
}

type checker struct {
	report Report
	faults []*record.Event
}

// CheckRecord checks events, which are in the order of their times.
func CheckRecord(events []*record.Event) *Report {
	c := &checker{report: Report{CheckCounts: map[Promise]int{}, EventCounts: map[string]int{}}}
	for _, event := range events {
		if event.Fault != nil {
			c.faults = append(c.faults, event)
		}
	}
	rooms := map[string]*room{}
	for _, event := range events {
		if rooms[event.Room] == nil {
			rooms[event.Room] = &room{
				checker: c, name: event.Room, sessions: map[string]*session{},
				messages: map[string]*message{}, firstRequests: map[int64]*record.Event{}, writes: map[setting][]*write{},
				isStaleConnection: map[int64]bool{},
			}
		}
		c.countEvent(event)
		rooms[event.Room].addEvent(event)
	}
	c.checkGenerations(events)
	for _, name := range slices.Sorted(maps.Keys(rooms)) {
		rooms[name].checkRoom()
	}
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	return &c.report
}

// mayCauseWaiting reports whether the room can have waiting guests, which only its hosts receive.
func mayCauseWaiting(event *record.Event) bool {
	const action = "enable-waiting-room"
	return record.MustWait(event.Identity) || event.Call != nil && event.Call.Operation == action ||
		event.Sent != nil && event.Sent.Command != nil && event.Sent.Command.Action == action
}

func (r *room) addEvent(event *record.Event) {
	r.events, r.hasViewers = append(r.events, event), r.hasViewers || record.IsViewer(event.Identity) || mayCauseWaiting(event)
	if event.Call != nil && slices.Contains([]string{"mute", "remove", "end"}, event.Call.Operation) {
		r.requests = append(r.requests, event)
	}
	if event.Session == "" {
		return
	}
	s := r.sessions[event.Session]
	if s == nil {
		s = &session{
			name: event.Session, identity: event.Identity,
			startTime: event.Time, joinTime: never, leaveTime: never, abandonTime: never, admissionTime: never,
		}
		r.sessions[event.Session] = s
	}
	s.events = append(s.events, event)
	switch {
	case event.Sent != nil && r.firstRequests[event.Connection] == nil && event.Connection != 0:
		attempt := getAttempt(event.Sent)
		r.firstRequests[event.Connection], r.isStaleConnection[event.Connection] = event, attempt > 0 && attempt < s.maxAttempt
		s.maxAttempt = max(s.maxAttempt, attempt)
	case getJoined(event) != nil && s.joinTime == never:
		s.joinTime, s.memberID = event.Time, getJoined(event).MemberID
	case event.IsAbandoned:
		s.abandonTime = min(s.abandonTime, event.Time)
	}
	switch joined := getJoined(event); {
	case joined == nil || joined.Members == nil && event.Time != s.joinTime:
	case !isWaitingGuest(joined):
		s.admissionTime, s.readmissionTime = min(s.admissionTime, event.Time), min(s.readmissionTime, event.Time)
	case s.admissionTime != never:
		r.expect(SettingDurability, event.Time, joined.IsProvisional || r.hasDestructionBetween(s.startTime, event.Time),
			"%s waits again after its admission", s)
		s.readmissionTime = never
	}
	if event.Sent != nil && event.Sent.Leave != nil {
		s.leaveTime = min(s.leaveTime, event.Time)
	}
}

func (r *room) checkRoom() {
	r.collectMessages()
	r.collectWrites()
	histories := r.buildHistories()
	for _, h := range histories {
		h.checkRoster()
		h.checkMembership()
		h.checkRequests()
		h.checkHosts()
	}
	r.checkTokens()
	r.checkData()
	r.checkAudio()
	r.checkWaitingGuests()
	r.checkRecordings()
	r.checkWebhooks(histories)
	r.checkProgress()
}

// checkProgress: every request is answered, no process crashes, and a client is never told to give up unless it has
// left or its token is void.
func (r *room) checkProgress() {
	for _, event := range r.events {
		if event.Failure != "" {
			r.expect(Progress, event.Time, false, "%q %s: %s", event.Identity, event.Session, event.Failure)
		}
		if refusal := getError(event); refusal != nil {
			isFinal := slices.Contains([]string{"left", "stale-attempt", "token-expired", "invalid-token"}, refusal.Code)
			s := r.sessions[event.Session]
			isForGuest := refusal.Code == "room-locked" && len(r.writes) > 0 ||
				refusal.Code == "forbidden" && !refusal.IsFatal && (s.hasWaited() || len(r.writes[setting{s.identity, "demoted"}]) > 0)
			r.expect(Progress, event.Time, isFinal || isForGuest || refusal.RetryAfterMs > 0, "%s got %+v", s, refusal)
		}
		if event.Received != nil && event.Received.CommandResult != nil {
			// A loss can have ended the sender or the target.
			s, refusal := r.sessions[event.Session], event.Received.CommandResult.Error
			r.expect(Progress, event.Time, refusal == nil || refusal.Code == "unavailable" || refusal.Code == "no-recorder" ||
				r.hasDestructionBetween(r.events[0].Time, event.Time),
				"a command of %s got %+v", s, refusal)
		}
		if call := event.Call; call != nil {
			r.expect(Progress, event.Time, slices.Contains([]int{0, 200, 202, 404, 503}, call.Status) ||
				call.Status == 409 && call.Operation == "start-recording", "%+v", call)
		}
	}
}

// expect counts one check of promise, and reports a violation unless it holds.
func (r *room) expect(promise Promise, instant time.Duration, holds bool, format string, arguments ...any) {
	r.report.CheckCounts[promise]++
	if !holds {
		r.report.Violations = append(r.report.Violations, Violation{
			Promise: promise, Time: instant, Fault: r.getFaultName(instant), Room: r.name,
			Description: fmt.Sprintf(format, arguments...),
		})
	}
}

func (c *checker) getFaultName(instant time.Duration) string {
	for _, event := range slices.Backward(c.faults) {
		if event.Fault.StartTime <= instant {
			return event.Fault.Name
		}
	}
	return "no fault"
}

// hasLossBetween reports whether a fault that loses the store lasted for some of the time from start to end.
func (c *checker) hasLossBetween(start, end time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(event *record.Event) bool {
		return event.Fault.Loss != "" && event.Fault.StartTime <= end && event.Time >= start
	})
}

// hasDestructionBetween is hasLossBetween for the faults that also end every copy.
func (c *checker) hasDestructionBetween(start, end time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(event *record.Event) bool {
		return destroysCopies(event.Fault) && event.Fault.StartTime <= end && event.Time >= start
	})
}

func destroysCopies(fault *record.Fault) bool {
	return fault.Loss == record.LossSinceBackup || fault.Loss == record.LossOfEverything
}

// countLosses returns how often the store had been lost at instant.
func (c *checker) countLosses(instant time.Duration) (count int) {
	for _, event := range c.faults {
		if event.Fault.Loss != "" && event.Fault.LossTime <= instant {
			count++
		}
	}
	return count
}

func (c *checker) countEvent(event *record.Event) {
	switch refusal := getError(event); {
	case event.Call != nil:
		c.report.EventCounts[fmt.Sprint(event.Call.Operation, " with status ", event.Call.Status)]++
	case refusal != nil:
		c.report.EventCounts[fmt.Sprint("error ", refusal.Code, " ", refusal.LeaveReason)]++
	case getJoined(event) != nil && getJoined(event).IsProvisional:
		c.report.EventCounts["joined, provisional"]++
	case getJoined(event) != nil:
		c.report.EventCounts["joined, confirmed"]++
	case event.Received != nil && event.Received.DataGap != nil:
		c.report.EventCounts["dataGap after "+c.getFaultName(event.Time)]++
	case event.Received != nil && event.Received.CommandResult != nil:
		c.report.EventCounts[fmt.Sprint("commandResult, refused: ", event.Received.CommandResult.Error != nil)]++
	case event.Recording != nil:
		c.report.EventCounts["recordings"]++
	case event.Fault != nil:
		c.report.EventCounts["faults"]++
	}
}

func getJoined(event *record.Event) *record.Joined {
	if event.Received == nil {
		return nil
	}
	return event.Received.Joined
}

func getError(event *record.Event) *record.Error {
	if event.Received == nil {
		return nil
	}
	return event.Received.Error
}

// getRead returns the reply of a successful GET members, or nil.
func getRead(event *record.Event) *record.Reply {
	if event.Call == nil || event.Call.Operation != "members" || event.Call.Status != 200 {
		return nil
	}
	return &event.Call.Reply
}

// getRequestTime returns when the request that event answers was sent.
func (r *room) getRequestTime(event *record.Event) time.Duration {
	switch {
	case event.Call != nil:
		return event.Call.StartTime
	case event.Connection != 0:
		return r.firstRequests[event.Connection].Time
	default:
		return r.sessions[event.Session].startTime
	}
}

func (r *room) listSessions(identity string) (sessions []*session) {
	for _, s := range r.sessions {
		if s.identity == identity {
			sessions = append(sessions, s)
		}
	}
	return sessions
}
