package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// message is a data message. Its text is unique in the run.
type message struct {
	*record.Data
	sender *session
	// firstTime dates its first echo or delivery, which proves its commit.
	sendTime, firstTime time.Duration
	index               uint64
}

func (m *message) isFor(s *session) bool { return len(m.To) == 0 || slices.Contains(m.To, s.memberID) }

// collectMessages fills r.messages.
func (r *room) collectMessages() {
	for _, event := range r.events {
		if call := event.Call; call != nil && call.Operation == "send-data" {
			// Each has its own sender, because a request without an answer can be overtaken.
			m := &message{Data: &record.Data{Text: call.Text}, sender: &session{}, sendTime: call.StartTime, firstTime: never}
			if r.messages[m.Text] = m; call.Status == 200 {
				m.firstTime = event.Time
			}
		}
	}
	pending := map[*session][]*message{}
	for _, event := range r.events {
		s := r.sessions[event.Session]
		if event.Sent != nil && event.Sent.Data != nil && r.messages[event.Sent.Data.Text] == nil {
			m := &message{Data: event.Sent.Data, sender: s, sendTime: event.Time, firstTime: never}
			if r.messages[m.Text] = m; m.Sequence > 0 {
				pending[s] = append(pending[s], m)
			}
		}
		if event.Received == nil || event.Received.Data == nil {
			continue
		}
		data := event.Received.Data
		if m := r.messages[data.Text]; m != nil {
			m.firstTime = min(m.firstTime, event.Time)
		}
		// An echo also acknowledges the earlier messages.
		for data.From == s.memberID && len(pending[s]) > 0 && pending[s][0].Sequence <= data.Sequence {
			pending[s][0].firstTime, pending[s] = min(pending[s][0].firstTime, event.Time), pending[s][1:]
		}
	}
}

func (r *room) checkData() {
	r.checkIndexes()
	for _, s := range r.sessions {
		r.checkDeliveries(s)
	}
}

// checkIndexes: all members see a message under one index. One that is sent again after a loss may get another.
func (r *room) checkIndexes() {
	for _, event := range r.events {
		if event.Received == nil || event.Received.Data == nil || event.Received.Data.Index == 0 {
			continue
		}
		if m, index := r.messages[event.Received.Data.Text], event.Received.Data.Index; m != nil {
			r.expect(DataOrder, event.Time, m.index == 0 || m.index == index || r.mayLoseData(m.sendTime, event.Time),
				"%.12q has the indexes %d and %d", m.Text, m.index, index)
			m.index = index
		}
	}
}

// mayLoseData reports whether a fault between start and end may lose stored messages: only the store and the room's
// owner are sure to have the latest.
func (c *checker) mayLoseData(start, end time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(event *record.Event) bool {
		return event.Fault.Loss != "" && event.Fault.EndsNode && event.Fault.StartTime <= end && event.Time >= start
	})
}

// startsWithOwnLeave reports whether the session learns of its leave from position on, before any data message.
func (s *session) startsWithOwnLeave(position int) bool {
	isOwnLeave := func(change record.Change) bool { return change.Kind == "leave" && change.Member.ID == s.memberID }
	for _, event := range s.events[position:] {
		switch message := event.Received; {
		case message == nil:
		case message.Data != nil:
			return false
		case message.Error != nil && message.Error.Code == "left",
			message.Roster != nil && slices.ContainsFunc(message.Roster.Changes, isOwnLeave):
			return true
		}
	}
	return false
}

// checkDeliveries: a member gets the messages for it unchanged, once and in order, and none from before its join or admission.
func (r *room) checkDeliveries(s *session) {
	var latestIndex uint64
	var gapTimes []time.Duration
	var latestTime time.Duration
	var deliveries []*record.Event
	deliveryTimes, latestSendTimes := map[*message]time.Duration{}, map[*session]time.Duration{}
	deliveryConnections := map[*message]int64{}
	for position, event := range s.events {
		if event.Received != nil && event.Received.DataGap != nil && !r.isStaleConnection[event.Connection] {
			// A client that was offline learns of the loss late.
			startTime := max(s.startTime, min(latestTime, event.Time-convergenceTime))
			r.expect(DataGapCause, event.Time, r.mayLoseData(startTime, event.Time) || s.startsWithOwnLeave(position+1), "%s got a gap", s)
			gapTimes, latestIndex = append(gapTimes, event.Time), 0
		}
		if event.Received == nil || event.Received.Data == nil {
			continue
		}
		data := event.Received.Data
		if data.From == s.memberID && data.Index == 0 {
			continue
		}
		m := r.messages[data.Text]
		isIntact := m != nil && m.sender.memberID == data.From && m.IsReliable() == data.IsReliable() &&
			(m.isFor(s) || m.sender == s)
		if r.expect(DataIntegrity, event.Time, isIntact, "%s got %+v", s, data); !isIntact {
			continue
		}
		isAfterJoin := !m.IsReliable() || m.firstTime > r.getAccessTime(s) || r.mayLoseData(m.sendTime, event.Time)
		r.expect(DataIntegrity, event.Time, isAfterJoin, "%s got %.12q from before its join", s, m.Text)
		if r.isStaleConnection[event.Connection] {
			continue
		}
		if earlierTime, isRepeat := deliveryTimes[m]; m.sender != s {
			followsGap := m.IsReliable() && len(gapTimes) > 0 && gapTimes[len(gapTimes)-1] > earlierTime
			// The resume of this connection could not name a message that an earlier one has delivered since.
			isReplay := m.IsReliable() && event.Connection != 0 && r.getRequestTime(event) < earlierTime &&
				event.Connection != deliveryConnections[m]
			if deliveryConnections[m] = event.Connection; isRepeat && isReplay {
				continue
			}
			if r.expect(DataUniqueness, event.Time, !isRepeat || followsGap, "%s got %.12q twice", s, m.Text); isRepeat {
				r.report.EventCounts["repeated messages after "+r.getFaultName(event.Time)]++
				continue
			}
		}
		if deliveryTimes[m] = event.Time; m.IsReliable() && m.sender != s {
			r.expect(DataOrder, event.Time, data.Index > latestIndex && m.sendTime >= latestSendTimes[m.sender],
				"%s got %.12q with index %d out of order, after index %d", s, m.Text, data.Index, latestIndex)
			latestIndex, latestSendTimes[m.sender], latestTime = data.Index, m.sendTime, m.sendTime
			deliveries = append(deliveries, event)
		}
	}
	r.checkCompleteness(s, deliveries, deliveryTimes, gapTimes)
}

// checkCompleteness: a member gets every committed message that was sent to it after its join, or a gap after
// it. A message is due once the member has one that was sent after its commit, or has settled.
func (r *room) checkCompleteness(
	s *session, deliveries []*record.Event, deliveryTimes map[*message]time.Duration, gapTimes []time.Duration,
) {
	settleTime := never
	for _, event := range s.events {
		if event.IsSettled {
			settleTime = event.Time
		}
	}
	for _, m := range r.messages {
		if !m.IsReliable() || m.firstTime == never || m.sendTime < max(s.admissionTime, s.readmissionTime) || m.sender == s || !m.isFor(s) {
			continue
		}
		if _, isDelivered := deliveryTimes[m]; isDelivered {
			r.expect(DataDelivery, m.sendTime, true, "")
			continue
		}
		dueTime := settleTime
		isLater := func(event *record.Event) bool { return r.getSendTime(event) > m.firstTime }
		if index := slices.IndexFunc(deliveries, isLater); index >= 0 {
			dueTime = deliveries[index].Time
		}
		if dueTime == never {
			continue
		}
		hasGap := slices.ContainsFunc(gapTimes, func(gapTime time.Duration) bool {
			return m.sendTime < gapTime && r.mayLoseData(m.sendTime, gapTime)
		})
		r.expect(DataDelivery, m.sendTime, hasGap,
			"%s lacks %.12q of %s, which was committed by %s", s, m.Text, m.sender, formatTime(m.firstTime))
		r.report.EventCounts["missing messages after "+r.getFaultName(dueTime)]++
	}
}
