package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A standby takes over without the store, so the previous owner may go on echoing beyond a partition. Two
// histories cannot be merged into one order. The new owner therefore delivers nothing until it has that owner's.
const (
	// historyTimeout is how long after its claim a node waits for a previous owner that has
	// echoed without it. A longer one outlasts more partitions, and stops the room's messages for longer if that owner has hung.
	historyTimeout = memberTimeout
	// recoveryHistoryTimeout replaces it after a claim without a replica, if no gateway reaches the previous owner.
	// That claim usually follows the loss of hosts, and a longer timeout would only delay their rooms' messages.
	recoveryHistoryTimeout = 5 * time.Second
	// joinDeferralTimeout is how long after its claim a node defers new joins for a previous owner that may still echo.
	// A longer one delays joins during a partition, and a shorter one gives more new members a DataGap.
	joinDeferralTimeout = recoveryHistoryTimeout + 2*maintenanceInterval
	// historyRequestInterval spaces the repetitions of a request for one page.
	historyRequestInterval = time.Second
	// recoveredSerial is the least FencedSerial of a room that was claimed without a replica. Its log
	// begins just below it, so that it and its standbys lack the history until they have an earlier owner's.
	recoveredSerial = 2
)

// inheritance is the state of a room whose previous owner may have echoed messages that this node lacks.
type inheritance struct {
	source roster.Grant
	// earlierOwner is the next source if the source's term ended during its own inheritance, and otherwise zero.
	earlierOwner roster.Grant
	// replacedOwner is the last other owner that this node has read in the header before its claim.
	replacedOwner roster.Grant
	// startIndex is the room's deliveredIndex at the takeover.
	startIndex uint64
	// fencedSerial is from the header that the claim has replaced.
	fencedSerial uint64
	// maxRosterVersion is the highest RosterVersion of the merged summaries. An earlier owner may have sent Joined to any member up to that ID.
	maxRosterVersion uint64
	// gatewayReceiveTimes holds the receiveTime of each gateway link at the takeover.
	gatewayReceiveTimes map[*gatewayLink]eventloop.Time
	// hasNoReplica means that the room was claimed without a log.
	hasNoReplica bool
	// defersJoins is set from the claim until joinDeferralTimeout.
	defersJoins bool
	// hasEnded means that the source has answered that it no longer serves the room.
	hasEnded                     bool
	isReadingStore, hasReadStore bool
	// entries and summary are the pages received so far.
	entries []dataEntry
	summary *wire.HistorySummary
	// callbacks run at the end.
	callbacks []func()
	// takeoverTime is on the loop's clock; claimTime and requestTime are on the monitor's running clock, or 0.
	takeoverTime, claimTime, requestTime eventloop.Time
}

// startInheritance follows inheritData at a takeover from source.
func (r *room) startInheritance(source roster.Grant) {
	state := &inheritance{source: source, replacedOwner: source, startIndex: r.data.deliveredIndex, takeoverTime: r.node.loop.Now(), gatewayReceiveTimes: map[*gatewayLink]eventloop.Time{}}
	for _, link := range r.node.gateways.ListValues() {
		state.gatewayReceiveTimes[link] = link.receiveTime
	}
	r.data.inheritance = state
	r.recordRival(r.key.Epoch + wire.MaxStandbys)
	if r.data.isIncomplete() {
		r.startBackfill(&r.data.dataLog, max(r.data.deliveredIndex, r.data.requiredIndex), r.completeOwnLog)
	}
}

// startRecovery begins the inheritance of a room that was claimed from source without a replica.
func (r *room) startRecovery(source roster.Grant) {
	r.data.dataLog = newDataLog(recoveredSerial - 1)
	r.data.inheritance = &inheritance{source: source, startIndex: r.data.baseIndex, takeoverTime: r.node.loop.Now(), hasNoReplica: true, hasEnded: source.Address == ""}
}

// hasEarlierHistory reports whether the log is known to hold what every earlier owner has echoed, or a notice of its loss.
func (r *room) hasEarlierHistory() bool { return r.data.inheritance == nil }

// runAfterInheritance calls callback once the room is claimed, and hasEarlierHistory.
func (r *room) runAfterInheritance(callback func()) {
	if state := r.data.inheritance; state != nil {
		state.callbacks = append(state.callbacks, callback)
		return
	}
	callback()
}

// recordReplacedOwner takes the header's owner before each attempt to claim. It is this node after a claim whose reply was lost.
func (r *room) recordReplacedOwner(owner roster.Grant) {
	if owner.Epoch < r.key.Epoch {
		r.data.inheritance.replacedOwner = owner
	}
}

// checkFencedSerial takes the header that this node's claim has replaced.
func (r *room) checkFencedSerial(previous roster.Header) {
	state := r.data.inheritance
	if state == nil {
		return
	}
	// The log may hold messages of the members that the claim has loaded.
	r.raiseDataSequences(r.data.entries)
	// A standby that this node does not continue may take over too, and must learn that it lacks messages.
	if int(previous.LastEpoch)-int(r.key.Epoch) > len(r.standbys) {
		r.fenceOutsiders()
	}
	if previous.FencedSerial != 0 {
		r.scheduleStoredDataDeletion()
	}
	state.claimTime, state.requestTime, state.fencedSerial = r.node.monitor.GetRunningTime(), 0, previous.FencedSerial
	if previous.FencedSerial > r.data.ownerSerial && !state.hasNoReplica {
		// The source's serials may have passed those of a standby that it replaced.
		r.lastSerial = max(r.lastSerial, previous.FencedSerial+serialJump, uint64(previous.LastEpoch)<<serialBits|3<<(serialBits-2))
		if owner := state.replacedOwner; owner != state.source {
			state.source, state.entries, state.summary, state.hasEnded = owner, nil, nil, owner.Address == ""
		}
	}
	r.deliverReplicatedData()
	r.deferJoinsForInheritance()
}

// deferJoinsForInheritance delays new joins while the source may echo. Nothing orders its messages relative to a join at this node.
func (r *room) deferJoinsForInheritance() {
	state, loop := r.data.inheritance, r.node.loop
	if state == nil {
		return
	}
	state.defersJoins = true
	timer := loop.RunAfter(joinDeferralTimeout, func() {
		if state.defersJoins = false; !r.isClosed {
			r.runDeferred()
		}
	})
	r.runAfterInheritance(func() { timer.SetAt(loop.Now()) })
}

// advanceInheritance reports whether the room may deliver messages, and otherwise seeks the evidence for that.
func (r *room) advanceInheritance() bool {
	n, state := r.node, r.data.inheritance
	if state == nil {
		return true
	}
	now, isClaimed := n.monitor.GetRunningTime(), state.claimTime != 0
	isNeeded := r.isLackingHistory() || r.data.pendingBytes > 0 || r.data.hasUnknownIndexes
	switch {
	case r.data.backfill != nil:
		return false
	case state.summary != nil && (isClaimed || r.isDirectSuccessor(state.summary)):
		if r.backfillSourceLog() {
			return false
		}
		r.mergeHistory()
		return r.advanceInheritance()
	case !isClaimed:
		// An owner that no gateway reaches has no sender.
		if state.hasEnded || isNeeded && state.summary == nil && r.isSourceUnreachable(n.gateways.ListValues(), wire.VerdictSilent) {
			return true
		}
	case state.hasEnded && r.isLackingHistory() && state.earlierOwner.Address != "" && state.earlierOwner.Epoch < state.source.Epoch:
		state.source, state.hasEnded, state.hasReadStore, state.requestTime = state.earlierOwner, false, false, 0
	case state.hasEnded, now.Sub(state.claimTime) >= historyTimeout, r.hasSourceFailed():
		if r.isLackingHistory() && !state.hasReadStore {
			if !state.isReadingStore {
				r.readStoredHistory()
			}
			return false
		}
		r.endInheritance()
		return true
	}
	// An ordinary claim commits before the first request is due.
	isDue := isNeeded || n.loop.Now().Sub(state.takeoverTime) >= historyRequestInterval
	if isDue && state.summary == nil && (state.requestTime == 0 || now.Sub(state.requestTime) >= historyRequestInterval) {
		r.requestHistory()
	}
	return false
}

// isDirectSuccessor reports whether summary lets this node continue before its claim. It would not know the members of a later roster.
func (r *room) isDirectSuccessor(summary *wire.HistorySummary) bool {
	return summary.Successor == r.node.newGrant(r.key.Epoch) && summary.IsSuccessorListed && summary.RosterVersion == r.rosterVersion
}

// isLackingHistory reports whether the claim has shown that an earlier owner may have delivered without this node.
func (r *room) isLackingHistory() bool { return r.data.inheritance.fencedSerial > r.data.ownerSerial }

// hasSourceFailed reports, after the claim, whether the source's log is not worth waiting for.
func (r *room) hasSourceFailed() bool {
	n, state := r.node, r.data.inheritance
	gateways := n.gateways.ListValues()
	switch {
	case state.hasNoReplica:
		// The source and its standbys are all silent. Only if a gateway fell silent with them can they be serving.
		minVerdict := wire.VerdictSilent
		if n.monitor.GetRunningTime().Sub(state.claimTime) < recoveryHistoryTimeout {
			// The source may only have stalled.
			minVerdict = wire.VerdictClosed
		}
		return r.isSourceUnreachable(slices.DeleteFunc(gateways, func(link *gatewayLink) bool {
			return state.claimTime.Sub(link.receiveTime) > gatewayTimeout
		}), minVerdict)
	case r.isLackingHistory():
		// The claim may have ended a partition, whose other connections take longer to recover.
		return r.isSourceUnreachable(gateways, wire.VerdictClosed) && n.monitor.GetRunningTime().Sub(state.claimTime) >= maxBackoffPeriod+historyRequestInterval
	default:
		// If every gateway's connection to this node was reset, the source may have taken it for exited, and echo without a store write.
		gateways = slices.DeleteFunc(gateways, func(link *gatewayLink) bool { return link.isBroken })
		return slices.ContainsFunc(gateways, func(link *gatewayLink) bool {
			return state.gatewayReceiveTimes[link] != 0 && link.receiveTime > state.gatewayReceiveTimes[link]
		}) || r.isSourceUnreachable(gateways, wire.VerdictSilent)
	}
}

func (r *room) endInheritance() {
	state, isLacking := r.data.inheritance, r.isLackingHistory()
	r.data.inheritance = nil
	if isLacking {
		r.logger.Warn("data messages of the previous owner may be lost", "previousOwner", state.source.Address)
		if state.hasNoReplica {
			r.markHistoryLost()
		} else {
			r.appendGapEntry()
			r.data.inheritedGapIndex = r.data.gapIndex
		}
	}
	for _, callback := range state.callbacks {
		callback()
	}
}

func (r *room) isSourceUnreachable(gateways []*gatewayLink, minVerdict wire.Verdict) bool {
	return isUnreachableFrom(gateways, r.data.inheritance.source.Address, r.data.inheritance.takeoverTime, minVerdict)
}

func (s *inheritance) getReceivedIndex() uint64 {
	if len(s.entries) == 0 {
		return s.startIndex
	}
	return s.entries[len(s.entries)-1].message.Index
}

func (r *room) requestHistory() {
	n, state := r.node, r.data.inheritance
	state.requestTime = n.monitor.GetRunningTime()
	n.sendHistoryRequest(state.source.Address, &wire.HistoryRequest{
		Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), PreviousOwner: state.source, AfterIndex: state.getReceivedIndex(),
	})
}

func (n *Node) sendHistoryRequest(address string, request *wire.HistoryRequest) {
	if address == n.self.Address {
		n.loop.RunAfter(0, func() { n.handleHistoryReply(n.readHistory(request)) })
		return
	}
	n.send(address, &wire.Envelope{HistoryRequest: request})
}

func (n *Node) listPageEntries(reply *wire.HistoryReply) (entries []dataEntry) {
	for position, message := range reply.Data {
		entries = append(entries, dataEntry{message, n.loop.Now().Add(-reply.DataAges[position])})
	}
	return entries
}

func (n *Node) handleHistoryReply(reply *wire.HistoryReply) {
	r := n.getRoom(reply.Request.Room, reply.Request.Owner.Epoch)
	if r == nil || r.hasEarlierHistory() {
		return
	}
	if reply.Request.TargetIndex != 0 {
		if r.data.backfill != nil {
			r.data.backfill.handleReply(reply)
		}
		return
	}
	state := r.data.inheritance
	if state.summary != nil || state.hasEnded || reply.Request.PreviousOwner != state.source || reply.Request.AfterIndex != state.getReceivedIndex() {
		return
	}
	state.entries = append(state.entries, n.listPageEntries(reply)...)
	if state.summary, state.hasEnded = reply.Summary, reply.IsMissing; state.summary == nil && !state.hasEnded {
		r.requestHistory()
	}
	r.deliverReplicatedData()
}

// mergeHistory continues the source's log with this node's pending messages. If both have delivered messages of their own, it reports a loss instead.
func (r *room) mergeHistory() {
	data, state := &r.data, r.data.inheritance
	source, summary := dataLog{entries: state.entries}, state.summary
	state.entries, state.summary, state.hasEnded, state.earlierOwner = nil, nil, true, summary.EarlierOwner
	deliveredIndex := data.deliveredIndex
	// If startIndex has passed the source's deliveries without them, an owner in between has delivered.
	hasDiverged := deliveredIndex > state.startIndex && !source.hasEntry(deliveredIndex) || summary.DeliveredIndex < state.startIndex
	isAhead := !data.isKnownIndex(summary.DeliveredIndex)
	state.hasNoReplica, state.maxRosterVersion = false, max(state.maxRosterVersion, summary.RosterVersion)
	data.ownerSerial, r.lastSerial = max(data.ownerSerial, summary.LastSerial), max(r.lastSerial, max(summary.LastSerial, source.getLastIndex())+serialJump)
	switch {
	case !isAhead:
		// The senders repeat what the source has accepted and not echoed. Its later serials may have passed the indexes of this node's own entries.
		r.adoptMemberIndexes(summary, summary.DeliveredIndex)
	case hasDiverged:
		r.logger.Warn("data messages of the previous owner are lost, because both nodes have delivered", "previousOwner", state.source.Address)
		r.appendGapEntry()
	default:
		r.adoptMemberIndexes(summary, r.lastSerial)
		r.skipHistoryForLaterMembers(source.listAfter(deliveredIndex), summary)
		r.replacePendingData(source.listAfter(deliveredIndex), summary)
		if deliveredIndex == state.startIndex {
			// The source's BaseIndex is no delivery of this node's.
			state.startIndex = data.deliveredIndex
		}
	}
}

// adoptMemberIndexes applies the source's knowledge of which messages are for each member. It raises no DataIndex above maxDataIndex.
func (r *room) adoptMemberIndexes(summary *wire.HistorySummary, maxDataIndex uint64) {
	for _, inherited := range summary.Members {
		if m := r.members.Get(inherited.ID); m != nil {
			m.state.DataIndex = max(m.state.DataIndex, min(inherited.DataIndex, maxDataIndex))
			m.state.LostDataIndex = max(m.state.LostDataIndex, inherited.LostDataIndex)
			m.markChanged(true)
		}
	}
}

// skipHistoryForLaterMembers covers the members whose join the source never saw commit. One gets a DataGap if a skipped entry may follow its join.
// A source that had not loaded the roster reports an earlier owner's LastSerial, so its own messages still reach them.
func (r *room) skipHistoryForLaterMembers(entries []dataEntry, summary *wire.HistorySummary) {
	index := min(summary.LastSerial, summary.DeliveredIndex)
	for _, m := range r.members.ListValues() {
		if uint64(m.state.Record.ID) <= summary.RosterVersion {
			continue
		}
		m.state.DataIndex = max(m.state.DataIndex, index)
		// If an owner between the source and this node has admitted the member, joinTime is only the time of this node's claim.
		isJoinTimeUnknown := uint64(m.state.Record.ID) <= r.data.inheritance.maxRosterVersion
		// An entry's time is late by the transit time of its page, so it can prove only that the entry precedes the join.
		for _, entry := range entries {
			if entry.message.Index <= index && (isJoinTimeUnknown || entry.time >= m.joinTime) {
				m.startAtGap(entry.message.Index)
			}
		}
		m.markChanged(true)
	}
}

// startAtGap makes a DataGap with index the first delivery to a member that joined during the inheritance.
func (m *member) startAtGap(index uint64) {
	m.state.DataIndex, m.state.LostDataIndex = index-1, index
	if m.attachment != nil {
		m.attachment.setDataPosition(0)
	}
}

// replacePendingData makes entries follow the delivered messages, and accepts again the pending messages that the source has not accepted.
func (r *room) replacePendingData(entries []dataEntry, summary *wire.HistorySummary) {
	data, sequences := &r.data, map[protocol.MemberID]uint32{}
	pending, hasExpired := data.takePending(), summary.BaseIndex > data.deliveredIndex
	if hasExpired {
		data.removeThrough(summary.BaseIndex, r.listMemberStates())
		data.markDelivered(summary.BaseIndex)
	}
	for _, entry := range entries {
		data.appendMessage(entry.time, entry.message)
		sequences[entry.message.From] = entry.message.Sequence
	}
	r.raiseDataSequences(entries)
	data.requiredIndex, data.inheritedIndex = summary.DeliveredIndex, 0
	for _, inherited := range summary.Members {
		sequences[inherited.ID] = max(sequences[inherited.ID], inherited.DataSequence)
		if m := r.members.Get(inherited.ID); m != nil {
			m.state.DataSequence, m.state.IsDataSequenceKnown = max(m.state.DataSequence, inherited.DataSequence), m.state.IsDataSequenceKnown || inherited.IsDataSequenceKnown
		}
	}
	for _, entry := range pending {
		switch message := entry.message; {
		case isGapEntry(&message):
			data.gapIndex = 0
			r.appendGapEntry()
		case message.Sequence > sequences[message.From]:
			message.Index = r.allocateSerial()
			data.appendMessage(entry.time, message)
		case hasExpired:
			if sender := r.members.Get(message.From); sender != nil && sender.attachment != nil {
				sender.acknowledgeRepeat(message)
			}
		}
	}
	for position := range data.waiters {
		data.waiters[position].index = data.getLastIndex()
	}
	r.restartDataCopies()
}

// restartDataCopies sends each standby a snapshot, after a change to the log other than an append.
func (r *room) restartDataCopies() {
	for _, link := range r.standbys {
		link.stopData()
		link.data.ackedIndex, link.needsSnapshot = min(link.data.ackedIndex, r.data.deliveredIndex), true
		link.sendChanges()
	}
}
