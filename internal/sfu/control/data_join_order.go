package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Only time orders the previous owner's messages relative to a join at this node. A message between the join's request and its
// reply may have either order. So each join during an inheritance lasts longer than the error in the messages' times.
const (
	// maxClockError is the longest round trip of a HistoryRequest that dates the entries well enough. It exceeds that between zones.
	maxClockError = 300 * time.Millisecond
	// clockMargin covers the drift of two clocks in historyTimeout, and the lag of a loop's clock.
	clockMargin     = 100 * time.Millisecond
	minJoinDuration = maxClockError + 2*clockMargin
	// Two clocks diverge by at most one part in driftDivisor, since NTP slews each by up to 500 ppm.
	driftDivisor = 1000
)

// clockOffset bounds how far this node's loop clock is ahead of that of holder. The zero value has no sample.
type clockOffset struct {
	holder               roster.Grant
	minOffset, maxOffset time.Duration
}

func (c clockOffset) getError() time.Duration { return max(0, c.maxOffset-c.minOffset) }

// convertRange returns the bounds on this node's clock of an instant that has the given ones on the holder's.
func (c clockOffset) convertRange(bounds wire.TimeRange) wire.TimeRange {
	if c == (clockOffset{}) || !bounds.IsKnown() {
		return wire.TimeRange{}
	}
	return wire.TimeRange{Earliest: bounds.Earliest.Add(c.minOffset), Latest: bounds.Latest.Add(c.maxOffset)}
}

// getMinStandbyTime returns a lower bound of the present time on the standby's clock, or 0.
func (l *standbyLink) getMinStandbyTime() eventloop.Time {
	if l.lastAckTime == 0 {
		return 0
	}
	age := l.room.node.loop.Now().Sub(l.lastAckArrivalTime)
	return l.lastAckTime.Add(age - age/driftDivisor)
}

// measureOwnerClock takes a message that has arrived at now.
func measureOwnerClock(message *wire.Replication, now eventloop.Time) clockOffset {
	if message.MinSendTime == 0 {
		return clockOffset{}
	}
	sendTime := eventloop.Time(message.SendTime)
	return clockOffset{message.Owner, min(message.MinSendTime, now).Sub(sendTime), now.Sub(sendTime)}
}

// getJoinTime bounds the commit of a join that has lasted minJoinDuration during an inheritance, at this owner or an earlier one.
func (m *member) getJoinTime() wire.TimeRange {
	if m.hasJoinedThisOwner() && !m.room.hasEarlierHistory() {
		return wire.TimeRange{Earliest: m.joinTime, Latest: m.joinTime}
	}
	return m.state.JoinTime
}

// addClockSample narrows the clock's bounds by a reply that has arrived at now, and corrects the times of the entries.
func (s *inheritance) addClockSample(reply *wire.HistoryReply, now eventloop.Time) {
	sample := clockOffset{s.getHolder(), reply.Request.RequestTime.Sub(reply.SendTime), now.Sub(reply.SendTime)}
	if s.clock.holder == sample.holder {
		sample.minOffset, sample.maxOffset = max(sample.minOffset, s.clock.minOffset), min(sample.maxOffset, s.clock.maxOffset)
		correction := clockOffset{sample.holder, sample.minOffset - s.clock.minOffset, sample.maxOffset - s.clock.maxOffset}
		for position, entry := range s.entries {
			s.entries[position].time, s.entries[position].acceptanceTime = entry.time.Add(correction.maxOffset), correction.convertRange(entry.acceptanceTime)
		}
	}
	s.clock = sample
}

// needsClockSample reports whether the merge must wait for a faster reply. The first ones after a partition can take seconds.
func (r *room) needsClockSample() bool {
	state := r.data.inheritance
	hasNewcomer := r.rosterVersion > r.loadedVersion || slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return m.state.JoinTime.IsKnown() })
	return r.writer != nil && hasNewcomer && r.data.backfill == nil && (state.summary.HasOwnerTimes || !state.hasReadStore) &&
		state.clock.getError() > maxClockError && r.node.monitor.GetRunningTime().Sub(state.progressTime) < reconnectionTimeout
}

// deferJoinForInheritance reports whether the new join of a must wait, and then handles it again later.
func (r *room) deferJoinForInheritance(a *attachment) bool {
	state, loop := r.data.inheritance, r.node.loop
	delay := a.arrivalTime.Add(minJoinDuration).Sub(loop.Now())
	if state == nil || !state.defersJoins && delay <= 0 {
		return false
	}
	r.deferred = append(r.deferred, func() { r.handleAttach(a) })
	if !state.defersJoins {
		state.joinTimer.SetNoLaterThan(loop.Now().Add(delay))
	}
	return true
}

// skipHistoryForLaterMembers covers the members whose join the source never saw commit.
// A source that had not loaded the roster reports an earlier owner's LastSerial, so its own messages still reach them.
func (r *room) skipHistoryForLaterMembers(entries []dataEntry, summary *wire.HistorySummary) {
	for _, m := range r.members.ListValues() {
		if uint64(m.state.Record.ID) > summary.RosterVersion {
			m.state.DataIndex = max(m.state.DataIndex, min(summary.LastSerial, summary.DeliveredIndex))
			m.startAtJoinTime(entries, summary)
			m.markChanged(true)
		}
	}
}

// reportInheritedEntriesAsGap covers the members that another successor of the source may have admitted.
// The source may have accepted the pending entries after those joins.
func (r *room) reportInheritedEntriesAsGap() {
	for _, m := range r.members.ListValues() {
		if index := min(r.data.inheritedIndex, m.state.DataIndex); m.joinTime != 0 && index > r.data.deliveredIndex {
			m.startAtGap(index)
			m.markChanged(true)
		}
	}
}

// startAtJoinTime lowers the member's DataIndex to the first of entries that may follow its join. If that may also precede its request, it gets a DataGap instead.
func (m *member) startAtJoinTime(entries []dataEntry, summary *wire.HistorySummary) {
	r, state, id := m.room, m.room.data.inheritance, uint64(m.state.Record.ID)
	// The join was requested by requestTime, and answered no earlier than replyTime.
	requestTime, replyTime, skippedIndex := m.joinTime, m.joinTime, m.state.DataIndex
	switch joinTime := m.getJoinTime(); {
	case joinTime.IsKnown():
		requestTime, replyTime = joinTime.Latest.Add(-minJoinDuration), joinTime.Earliest
	case m.joinTime == 0, id <= state.maxRosterVersion, id <= r.loadedVersion && state.isAskingStandby:
		// An owner between the source and this node may have admitted the member.
		requestTime, replyTime = eventloop.Never, 0
	}
	if summary.BaseTime != 0 && summary.BaseIndex > r.data.deliveredIndex && summary.BaseTime.Add(state.clock.maxOffset+clockMargin) >= replyTime {
		m.startAtGap(summary.BaseIndex)
	}
	for _, entry := range entries {
		index, acceptanceTime := entry.message.Index, entry.acceptanceTime
		// The source has dated an entry of an earlier epoch as a standby, or at its repeated delivery.
		isDatedByOwner := summary.HasOwnerTimes && index>>serialBits >= uint64(state.clock.holder.Epoch)
		switch {
		case index > skippedIndex:
			return
		case entry.time.Add(clockMargin) < replyTime:
		case index > summary.DeliveredIndex, isDatedByOwner && entry.time.Add(-state.clock.getError()-clockMargin) >= requestTime,
			acceptanceTime.IsKnown() && acceptanceTime.Earliest.Add(-clockMargin) >= requestTime:
			// A DataGap for an earlier entry stays first.
			m.startAtIndex(min(index, m.state.DataIndex+1))
			return
		case acceptanceTime.IsKnown() && acceptanceTime.Latest.Add(clockMargin) < replyTime:
		default:
			m.startAtGap(index)
		}
	}
}
