package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	// A longer one delays joins during a partition, and a shorter one gives more new members a DataGap if its log never arrives.
	joinDeferralTimeout = recoveryHistoryTimeout + 2*maintenanceInterval
	// historyRequestInterval spaces the repetitions of a request for one page.
	historyRequestInterval = time.Second
	// recoveredSerial is the least FencedSerial of a room that was claimed without a replica. Its log
	// begins just below it, so that it and its standbys lack the history until they have an earlier owner's.
	recoveredSerial = 2
	// maxMergeEpochDistance keeps getMergeSerialJump at about an eighth of an epoch's serials.
	maxMergeEpochDistance = 128
)

// inheritance is the state of a room whose previous owner may have echoed messages that this node lacks.
type inheritance struct {
	source roster.Grant
	// earlierOwner is the next source if the source's term ended during its own inheritance, and otherwise zero.
	earlierOwner roster.Grant
	// standbys are the grants to ask in turn if the source's log does not suffice, including those that it awaited.
	// isAskingStandby means that the first has its turn.
	standbys        []roster.Grant
	isAskingStandby bool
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
	// joinTimer handles the deferred joins again.
	joinTimer *eventloop.Timer
	// hasEnded means that the source has answered that it no longer serves the room.
	hasEnded                     bool
	isReadingStore, hasReadStore bool
	// entries and summary are the pages received so far.
	entries []dataEntry
	summary *wire.HistorySummary
	// clock is that of the holder. The times of entries use its maxOffset.
	clock clockOffset
	// callbacks run at the end.
	callbacks []func()
	// takeoverTime is on the loop's clock; claimTime and requestTime are on the monitor's running clock, or 0.
	takeoverTime, claimTime, requestTime eventloop.Time
	// progressTime, on the monitor's running clock, is that of the latest page or change of the holder, or 0.
	progressTime eventloop.Time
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
	state.addStandbys(slices.Concat(listOtherStandbys(previous, r.key.Epoch), previous.EarlierHolders))
	if state.replacedOwner != state.source {
		r.reportInheritedEntriesAsGap()
	}
	if previous.FencedSerial > r.data.ownerSerial && !state.hasNoReplica {
		// The source's serials may have passed those of a standby that it replaced.
		r.lastSerial = max(r.lastSerial, previous.FencedSerial+serialJump, uint64(previous.LastEpoch)<<serialBits|3<<(serialBits-2))
		if owner := state.replacedOwner; owner != state.source {
			state.source, state.entries, state.summary, state.hasEnded = owner, nil, nil, owner.Address == ""
		}
	}
	r.storeEarlierHolders()
	r.deliverReplicatedData()
	r.deferJoinsForInheritance()
}

// deferJoinsForInheritance delays new joins while the source may echo. A member that joins meanwhile gets a DataGap if its log never arrives.
func (r *room) deferJoinsForInheritance() {
	state, loop := r.data.inheritance, r.node.loop
	if state == nil {
		return
	}
	state.defersJoins = true
	state.joinTimer = loop.RunAfter(joinDeferralTimeout, func() {
		if state.defersJoins = false; !r.isClosed {
			r.runDeferred()
		}
	})
	r.runAfterInheritance(func() { state.joinTimer.SetAt(loop.Now()) })
}

// advanceInheritance reports whether the room may deliver messages, and otherwise seeks the evidence for that.
func (r *room) advanceInheritance() bool {
	n, state := r.node, r.data.inheritance
	if state == nil {
		return true
	}
	now, isClaimed := n.monitor.GetRunningTime(), state.claimTime != 0
	isNeeded := r.isLackingHistory() || r.data.pendingBytes > 0 || r.data.hasUnknownIndexes
	r.requestStandbyVerdicts()
	switch {
	case r.data.backfill != nil:
		return false
	case state.summary != nil && r.needsClockSample():
		if now.Sub(state.requestTime) >= maintenanceInterval {
			r.requestHistory()
		}
	case state.summary != nil && (isClaimed || r.isDirectSuccessor(state.summary)):
		if r.backfillSourceLog() {
			return false
		}
		r.mergeHistory()
		return r.advanceInheritance()
	case !isClaimed:
		// An owner that no gateway reaches has no sender.
		if state.hasEnded || isNeeded && state.summary == nil && r.isSourceUnreachable(n.gateways.ListValues(), wire.VerdictSilent) {
			if r.data.isAwaitingRecovery() && r.data.pendingBytes > 0 {
				r.insertGapEntry()
			}
			return true
		}
	case state.hasEnded && r.isLackingHistory() && state.earlierOwner.Address != "" && state.earlierOwner.Epoch < state.source.Epoch:
		state.source, state.hasEnded, state.hasReadStore, state.requestTime = state.earlierOwner, false, false, 0
	case state.hasEnded, now.Sub(state.claimTime) >= historyTimeout && now.Sub(state.progressTime) >= historyRequestInterval, r.hasSourceFailed():
		if holder := state.getHolder(); r.isLackingHistory() && !state.hasEnded && !slices.Contains(r.data.silentHolders, holder) {
			r.data.silentHolders = append(r.data.silentHolders, holder)
		}
		if r.isLackingHistory() && state.selectNextStandby(now) {
			return r.advanceInheritance()
		}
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
	case n.ignoresHistoryRequests(state.getHolder().Address, state.takeoverTime):
		return true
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
	r.data.inheritance, r.data.inheritanceEndTime = nil, r.node.loop.Now()
	r.pollSilentHolders()
	if isLacking {
		r.logger.Warn("data messages of the previous owner may be lost", "previousOwner", state.source.Address)
		if state.hasNoReplica {
			r.markHistoryLost()
		} else {
			r.insertGapEntry()
			r.data.inheritedGapIndex = r.data.gapIndex
		}
	}
	r.sendDeliveredData()
	for _, callback := range state.callbacks {
		callback()
	}
}

func (r *room) isSourceUnreachable(gateways []*gatewayLink, minVerdict wire.Verdict) bool {
	return isUnreachableFrom(gateways, r.data.inheritance.getHolder().Address, r.data.inheritance.takeoverTime, minVerdict)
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
	n.sendHistoryRequest(state.getHolder().Address, &wire.HistoryRequest{
		Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), PreviousOwner: state.getHolder(), AfterIndex: state.getReceivedIndex(), RequestTime: n.loop.Now(),
	})
}

func (n *Node) sendHistoryRequest(address string, request *wire.HistoryRequest) {
	if address == n.self.Address {
		n.loop.RunAfter(0, func() { n.handleHistoryReply(n.readHistory(request)) })
		return
	}
	n.send(address, &wire.Envelope{HistoryRequest: request})
}

// ignoresHistoryRequests reports whether a process of an older program has answered a heartbeat that was sent to address after startTime.
func (n *Node) ignoresHistoryRequests(address string, startTime eventloop.Time) bool {
	record, peer := n.registry.GetNode(address), n.monitor.GetPeer(address)
	return record != nil && record.StoreFormat == 0 && peer != nil && peer.Incarnation == record.Incarnation && peer.AnsweredTime > startTime
}

func (n *Node) handleHistoryReply(reply *wire.HistoryReply) {
	r := n.getRoom(reply.Request.Room, reply.Request.Owner.Epoch)
	if r == nil {
		return
	}
	if r.hasEarlierHistory() {
		r.handleSilentHolderReply(reply)
		return
	}
	if reply.Request.TargetIndex != 0 {
		if r.data.backfill != nil {
			r.data.backfill.handleReply(reply)
		}
		return
	}
	state := r.data.inheritance
	if state.hasEnded || state.summary != nil && !r.needsClockSample() || reply.Request.PreviousOwner != state.getHolder() {
		return
	}
	state.addClockSample(reply, n.loop.Now())
	if state.summary == nil && reply.Request.AfterIndex == state.getReceivedIndex() {
		state.entries = append(state.entries, newEntries(reply.Data, reply.DataAges, reply.DataAcceptanceTimes, reply.SendTime.Add(state.clock.maxOffset), state.clock)...)
		state.summary, state.hasEnded, state.progressTime = reply.Summary, reply.IsMissing, n.monitor.GetRunningTime()
		if !state.hasEnded && (state.summary == nil || r.needsClockSample()) {
			r.requestHistory()
		}
	}
	r.deliverReplicatedData()
}

// mergeHistory continues the source's log with this node's pending messages. If both have delivered messages of their own, it reports a loss instead.
func (r *room) mergeHistory() {
	data, state := &r.data, r.data.inheritance
	source, summary := dataLog{entries: state.entries}, state.summary
	state.entries, state.summary, state.hasEnded, state.earlierOwner = nil, nil, true, summary.EarlierOwner
	ownerSerial := summary.LastSerial
	if state.isAskingStandby && !state.hasReadStore {
		if state.earlierOwner = (roster.Grant{}); summary.LastSerial < max(data.ownerSerial, recoveredSerial) {
			return
		}
		// As at a takeover by that standby, resets may have made its owner echo without it.
		if r.recordRival(r.key.Epoch - 1); summary.IsExcluded {
			ownerSerial = min(ownerSerial, state.fencedSerial-1)
		}
	}
	deliveredIndex := data.deliveredIndex
	// If startIndex has passed the source's deliveries without them, an owner in between has delivered.
	hasDiverged := deliveredIndex > state.startIndex && !source.hasEntry(deliveredIndex) || summary.DeliveredIndex < state.startIndex
	isAhead := !data.isKnownIndex(summary.DeliveredIndex)
	state.hasNoReplica, state.maxRosterVersion = false, max(state.maxRosterVersion, summary.RosterVersion)
	data.ownerSerial, r.lastSerial = max(data.ownerSerial, ownerSerial), max(r.lastSerial, max(summary.LastSerial, source.getLastIndex())+r.getMergeSerialJump())
	switch {
	case !isAhead:
		// The senders repeat what the source has accepted and not echoed. Its later serials may have passed the indexes of this node's own entries.
		r.adoptMemberIndexes(summary, summary.DeliveredIndex)
	case hasDiverged:
		r.logger.Warn("data messages of the previous owner are lost, because both nodes have delivered", "previousOwner", state.source.Address)
		r.insertGapEntry()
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

// getMergeSerialJump returns how far a merge passes the source's serials. Each of the source's standbys can take over unaware
// of the others, and continue serialJump above them or merge too, so each epoch has its own multiple of serialJump.
func (r *room) getMergeSerialJump() uint64 {
	return serialJump * (1 + min(uint64(r.key.Epoch-r.data.inheritance.source.Epoch), maxMergeEpochDistance))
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

// startAtGap makes a DataGap with index the first delivery to a member that joined during the inheritance.
func (m *member) startAtGap(index uint64) {
	m.state.LostDataIndex = index
	m.startAtIndex(index)
}

func (m *member) startAtIndex(index uint64) {
	if m.state.DataIndex = index - 1; m.attachment != nil {
		m.attachment.setDataPosition(0)
	}
}

// replacePendingData makes entries follow the delivered messages, and accepts again the pending messages that the source has not accepted.
func (r *room) replacePendingData(entries []dataEntry, summary *wire.HistorySummary) {
	data, sequences := &r.data, map[protocol.MemberID]uint32{}
	pending, hasExpired := data.takePending(data.deliveredIndex), summary.BaseIndex > data.deliveredIndex
	if hasExpired {
		data.removeThrough(summary.BaseIndex, r.listMemberStates())
		data.markDelivered(summary.BaseIndex)
	}
	for _, entry := range entries {
		data.appendEntry(entry)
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
	r.handleNewIndexes()
}

// insertGapEntry is appendGapEntry, but precedes the pending messages that no earlier owner can have delivered. They may repeat lost ones.
func (r *room) insertGapEntry() {
	data := &r.data
	if data.gapIndex > data.deliveredIndex {
		return
	}
	pending := data.takePending(data.getMaxVisibleIndex())
	r.appendGapEntry()
	for _, entry := range pending {
		entry.message.Index = r.allocateSerial()
		data.appendMessage(entry.time, entry.message)
	}
	if len(pending) > 0 {
		r.handleNewIndexes()
	}
}

// getMaxVisibleIndex returns the highest index that a client can have received from this owner or an earlier one.
func (d *roomData) getMaxVisibleIndex() uint64 {
	return max(d.deliveredIndex, d.requiredIndex, d.inheritedIndex)
}

// handleNewIndexes follows a change to the indexes of pending entries.
func (r *room) handleNewIndexes() {
	for position := range r.data.waiters {
		r.data.waiters[position].index = r.data.getLastIndex()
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
