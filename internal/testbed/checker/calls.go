package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// Parameters of promise 5.
const (
	// maxFinalSilence is how long a call may end without any packet from a node, or
	// with a pending rejoin, before it counts as dropped, although its roster entry remains.
	maxFinalSilence = 15 * time.Second
	// A timeout is excused if the member's link was under minEstimate for minOutage of the preceding outageLookback.
	// The difference allows for the reconnection, and for the delivery of the roster change.
	minOutage      = 25 * time.Second
	outageLookback = 30 * time.Second
)

// checkCalls checks promise 5 for one room.
func checkCalls(roommates []*Subject, log *rosterLog, verdict *Verdict) {
	for _, subject := range roommates {
		if !subject.IsAdmitted() {
			continue
		}
		record, history, name := subject.Record, &subject.Record.History, DescribeParticipant(subject.Participant)
		slow := subject.SlowDown.Unite(subject.SlowUp)
		leave := log.leaves[history.MemberID]
		wasRemoved := leave != nil && leave.seenAt < history.LeaveRequestAt
		silence := Spans{{max(record.LastPacketAt, history.JoinAckAt), record.EndAt}}.Subtract(slow).GetDuration()
		rejoinAt := subject.findPendingRejoin()
		switch {
		case wasRemoved && leave.seenAt >= subject.findLeaveRequestTime(leave.change.Reason):
		case leave == nil && subject.findLeaveRequestTime(history.CloseReason) <= record.EndAt:
		case leave == nil && history.CloseCode == protocol.ErrorLeft && subject.findTimeoutTime() <= record.EndAt:
			verdict.LostToLink++
		case wasRemoved && leave.change.Reason == protocol.LeaveTimeout &&
			(subject.hasOutageBefore(leave.seenAt) || subject.findTimeoutTime() <= leave.seenAt):
			verdict.LostToLink++
		case wasRemoved:
			verdict.add(PromiseDroppedCalls, name, leave.seenAt, "roster version %d removed member %d with reason %q, although it had not asked to leave",
				leave.change.Version, history.MemberID, leave.change.Reason)
		case history.CloseError != "" && history.LeaveRequestAt == scenario.Forever:
			verdict.add(PromiseDroppedCalls, name, record.EndAt, "the admitted call ended with error %s", history.CloseError)
		case silence > maxFinalSilence && !subject.Room.IsSignallingOnly:
			verdict.add(PromiseDroppedCalls, name, record.EndAt, "no node sent it SRTP or SRTCP in the last %s of its call", formatTime(silence))
		case rejoinAt < record.EndAt && Spans{{rejoinAt, record.EndAt}}.Subtract(slow).GetDuration() > maxFinalSilence:
			verdict.add(PromiseDroppedCalls, name, record.EndAt, "its rejoin at %s never ended", formatTime(rejoinAt))
		}
	}
}

// hasOutageBefore reports whether the member's link excuses a timeout that was first seen at seenAt.
func (s *Subject) hasOutageBefore(seenAt time.Duration) bool {
	return s.listOutages().Clip(Span{seenAt - outageLookback, seenAt}).GetDuration() >= minOutage
}

func (s *Subject) listOutages() Spans {
	return findSlowSpans(s.Down.Rate, minEstimate).Unite(findSlowSpans(s.Up.Rate, minEstimate))
}

// findTimeoutTime returns the first time at which the member's link excuses a timeout, or scenario.Forever.
// It disregards the outages after which the client resumed or was sent media again.
func (s *Subject) findTimeoutTime() time.Duration {
	const resolution = 100 * time.Millisecond
	// A node keeps sending into an outage until the timeout.
	history := &s.Record.History
	call := Span{max(history.JoinAckAt, history.LastConfirmation.End, s.Record.LastPacketAt-outageLookback), s.Record.EndAt}
	for _, outage := range s.listOutages().Clip(call) {
		for at := outage.Start; at <= min(outage.End, outage.Start+minOutage); at += resolution {
			if s.hasOutageBefore(at) {
				return at
			}
		}
	}
	return scenario.Forever
}

// findPendingRejoin returns the start of the first rejoin after the last complete one, or scenario.Forever.
// The SDK's report alone completes none: a packet of the client's latest session must follow its start and its last offer.
func (s *Subject) findPendingRejoin() time.Duration {
	pendingAt := scenario.Forever
	for _, rejoin := range slices.Backward(s.Record.Rejoins) {
		if rejoin.EndAt != scenario.Forever && s.Record.LastPacketAt > max(rejoin.At, rejoin.OfferAt) {
			break
		}
		pendingAt = rejoin.At
	}
	return pendingAt
}
