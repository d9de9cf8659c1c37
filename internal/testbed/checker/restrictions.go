package checker

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// APICall is one HTTP request to the server API.
type APICall struct {
	// Span runs from the request to the reply, or to scenario.Forever.
	Span
	RoomIndex int
	Operation scenario.Operation
	// Identity is the target, which an end and a read lack.
	Identity string
	// IsRepetition means that an earlier call of the same request may have taken effect.
	IsRepetition bool
	APIReply
}

// APIReply is the outcome of an APICall.
type APIReply struct {
	// Status is the HTTP status, or 0 without a reply.
	Status int
	// Roster is the body of a successful read.
	Roster FinalRoster
}

func (c *APICall) String() string {
	return fmt.Sprintf("the %s that was requested at %s and answered %d at %s",
		c.Operation, formatTime(c.Start), c.Status, formatTime(c.End))
}

// IsConfirmed reports whether the reply tells the caller that the request is enforced.
func (c *APICall) IsConfirmed() bool {
	return c.Status == http.StatusOK || c.Status == http.StatusNotFound && c.IsRepetition && c.endsMembership()
}

func (c *APICall) endsMembership() bool {
	return c.Operation == scenario.OperationRemove || c.Operation == scenario.OperationEnd
}

// mayAffect reports whether the call can have restricted subject, whatever its reply.
func (c *APICall) mayAffect(subject *Subject) bool {
	isTarget := c.Operation == scenario.OperationEnd || c.Identity == subject.Identity
	history := &subject.Record.History
	return isTarget && c.End >= history.JoinRequestAt && (c.Status != http.StatusNotFound || history.JoinAckAt <= c.Start)
}

// isStoredFor reports whether subject was a member before the call, and the reply says that it is restricted or absent.
func (c *APICall) isStoredFor(subject *Subject) bool {
	isStored := c.Status == http.StatusOK || c.Status == http.StatusAccepted || c.Status == http.StatusNotFound
	return isStored && c.mayAffect(subject) && subject.Record.History.JoinAckAt <= c.Start
}

// findRequestTime returns the start of the first call of one of operations that may affect s, or scenario.Forever.
func (s *Subject) findRequestTime(operations ...scenario.Operation) time.Duration {
	for _, call := range s.restrictions {
		if slices.Contains(operations, call.Operation) {
			return call.Start
		}
	}
	return scenario.Forever
}

// findLeaveRequestTime returns when a leave with reason was first requested for s, or scenario.Forever.
func (s *Subject) findLeaveRequestTime(reason protocol.LeaveReason) time.Duration {
	switch reason {
	case protocol.LeaveRequested:
		return s.Record.History.LeaveRequestAt
	case protocol.LeaveRemoved:
		return s.findRequestTime(scenario.OperationRemove)
	case protocol.LeaveRoomEnded:
		return s.findRequestTime(scenario.OperationEnd)
	default:
		return scenario.Forever
	}
}

// applyRestrictions attaches the calls of the subject's room that may affect it. From the first of them, its media is
// owed to nobody. From the first removal or end, no media is owed to it.
func (s *Subject) applyRestrictions(calls []*APICall) {
	s.restrictions = slices.DeleteFunc(slices.Clone(calls), func(call *APICall) bool { return !call.mayAffect(s) })
	if len(s.restrictions) == 0 {
		return
	}
	s.Record = new(*s.Record)
	s.Record.EndAt = min(s.Record.EndAt, s.findRequestTime(scenario.OperationRemove, scenario.OperationEnd))
	s.Measured.End, s.connected.End = min(s.Measured.End, s.Record.EndAt), min(s.connected.End, s.Record.EndAt)
	s.Sending.End = min(s.Sending.End, s.restrictions[0].Start)
	s.Record.Spoken = s.Record.Spoken.Clip(s.Sending)
}

// checkRestrictions checks what the replies of the server API have promised about subject.
func checkRestrictions(subject *Subject, reads []FinalRoster, verdict *Verdict) {
	for _, call := range subject.restrictions {
		if !call.isStoredFor(subject) {
			continue
		}
		problem := findStaleRead(subject, call, reads)
		if problem == "" && call.IsConfirmed() {
			problem = findLeak(subject, call)
		}
		if problem != "" {
			verdict.add(PromiseRestrictions, DescribeParticipant(subject.Participant), call.End, "after %s, %s", call, problem)
			return
		}
	}
}

// findStaleRead describes a read that began after the reply to call and lacks its effect, or returns "".
func findStaleRead(subject *Subject, call *APICall, reads []FinalRoster) string {
	for _, read := range reads {
		for _, member := range read.Members {
			isRestricted := !call.endsMembership() && call.Status != http.StatusNotFound && member.Publishing == protocol.Publishing{} &&
				(call.Operation != scenario.OperationBlock || member.BlockedSources == protocol.GetAllSources())
			if call.Operation.ChangesRole() {
				isRestricted = call.Status != http.StatusNotFound && subject.hasRoleAfter(call, member, read.ReplyAt)
			}
			if read.RequestAt > call.End && member.Identity == subject.Identity && !isRestricted {
				return fmt.Sprintf("the read at %s lists %+v", formatTime(read.RequestAt), member)
			}
		}
	}
	return ""
}

// findLeak describes media or a message that originated after the reply to call and violated it, or returns "".
func findLeak(subject *Subject, call *APICall) string {
	for _, other := range subject.Roommates {
		for _, pair := range [][2]*Subject{{subject, other}, {other, subject}} {
			sender, receiver := pair[0], pair[1]
			if sender != subject && !call.endsMembership() {
				continue
			}
			if captureAt := receiver.findLastCaptureTime(sender); captureAt > call.End {
				return fmt.Sprintf("%s was sent media that %s captured at %s", receiver.Identity, sender.Identity, formatTime(captureAt))
			}
			if sentAt := receiver.findLastMessageTime(sender); sentAt > call.End && call.endsMembership() {
				return fmt.Sprintf("%s received a message that %s sent at %s", receiver.Identity, sender.Identity, formatTime(sentAt))
			}
		}
	}
	return ""
}

// findLastCaptureTime returns the capture time of the latest frame of sender that was sent to s, or 0.
func (s *Subject) findLastCaptureTime(sender *Subject) time.Duration {
	captureAt := s.Record.FindVoice(sender.Index).LastCaptureAt
	for _, tile := range s.Tiles {
		if tile.Sender == sender {
			captureAt = max(captureAt, tile.LastCaptureAt)
		}
	}
	return captureAt
}

// findLastMessageTime returns when sender sent the latest of its messages that s has received, or 0.
func (s *Subject) findLastMessageTime(sender *Subject) time.Duration {
	unreliableAt := s.Record.UnreliableSendTimes[sender.Identity]
	for _, delivery := range slices.Backward(s.Record.Deliveries) {
		if sent := sender.Record.SentMessages; delivery.Sender == sender.Identity && int(delivery.Sequence-1) < len(sent) {
			return max(unreliableAt, sent[delivery.Sequence-1].At)
		}
	}
	return unreliableAt
}

// checkConfirmation reports a confirmed join or resume that was sent after the member's leave was known to be committed.
func (c *rosterCheck) checkConfirmation(subject *Subject) {
	history := &subject.Record.History
	committedAt := history.LeaveAckAt
	if leave := c.log.leaves[history.MemberID]; leave != nil {
		committedAt = min(committedAt, leave.seenAt)
	}
	for _, call := range subject.restrictions {
		if call.endsMembership() && call.isStoredFor(subject) {
			committedAt = min(committedAt, call.End)
		}
	}
	if confirmation := history.LastConfirmation; confirmation.Start > committedAt {
		c.addViolation(confirmation.End, "the resume that %s sent at %s was confirmed, although its leave was committed by %s",
			subject.Identity, formatTime(confirmation.Start), formatTime(committedAt))
	}
}

// checkRequests notes each request whose last call is not confirmed.
func checkRequests(room *scenario.Room, calls []*APICall, verdict *Verdict) {
	for index, call := range calls {
		isFinal := call.Status == http.StatusOK || call.Status == http.StatusNotFound
		isRepeated := slices.ContainsFunc(calls[index+1:], func(later *APICall) bool {
			return later.IsRepetition && later.Operation == call.Operation && later.Identity == call.Identity
		})
		if call.Operation != scenario.OperationRead && !isFinal && !isRepeated {
			verdict.Unfinished = append(verdict.Unfinished, fmt.Errorf("room %s ends with %s, for %q", room.Name, call, call.Identity))
		}
	}
}

// listAPIReads returns the successful reads among calls.
func listAPIReads(calls []*APICall) (reads []FinalRoster) {
	for _, call := range calls {
		if call.Operation == scenario.OperationRead && call.Status == http.StatusOK {
			read := call.Roster
			read.RequestAt, read.ReplyAt = call.Start, call.End
			reads = append(reads, read)
		}
	}
	return reads
}
