package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// backfill fetches the entries that a log lacks because a takeover interrupted its copy. Two logs that share an
// entry agree on the entries before it, so any node that holds targetIndex can serve them. The room accepts and delivers no message meanwhile.
type backfill struct {
	room        *room
	targetIndex uint64
	// entries are the pages received so far, and follow previousIndex.
	previousIndex uint64
	entries       []dataEntry
	// holderMembers are the holder's member states at previousIndex, if its log has expired up to there.
	holderMembers []wire.HistoryMember
	// isMissingByAddress holds each node that has been asked, and whether it has answered that it lacks targetIndex.
	isMissingByAddress map[string]bool
	// startTime is on the loop's clock; progressTime and requestTime are on the monitor's running clock.
	startTime, progressTime, requestTime eventloop.Time
	// applyResult runs at the end, and then callbacks.
	applyResult func(b *backfill)
	callbacks   []func()
	// deferredSenders and deferredBytes describe the messages in callbacks.
	deferredSenders map[protocol.MemberID]bool
	deferredBytes   int
}

// startBackfill fetches the entries up to targetIndex that log lacks. The room is in its inheritance.
func (r *room) startBackfill(log *dataLog, targetIndex uint64, applyResult func(b *backfill)) {
	n := r.node
	b := &backfill{
		room: r, targetIndex: targetIndex, previousIndex: log.findLastIndexUpTo(targetIndex), applyResult: applyResult, startTime: n.loop.Now(), progressTime: n.monitor.GetRunningTime(),
		isMissingByAddress: map[string]bool{n.self.Address: false, r.data.inheritance.source.Address: false}, deferredSenders: map[protocol.MemberID]bool{},
	}
	r.data.backfill = b
	r.logger.Info("fetching data messages from other nodes", "afterIndex", b.previousIndex, "targetIndex", targetIndex)
	b.checkProgress()
}

func (b *backfill) getReceivedIndex() uint64 {
	return (&dataLog{entries: b.entries, baseIndex: b.previousIndex}).getLastIndex()
}

func (b *backfill) isComplete() bool { return b.getReceivedIndex() == b.targetIndex }

// addCandidate includes the node at address in the later requests.
func (b *backfill) addCandidate(address string) {
	if _, isListed := b.isMissingByAddress[address]; !isListed {
		b.isMissingByAddress[address] = false
	}
}

func (b *backfill) requestFromAllNodes() {
	n := b.room.node
	for _, node := range n.registry.ListNodes() {
		b.addCandidate(node.Address)
	}
	for _, address := range slices.Sorted(maps.Keys(b.isMissingByAddress)) {
		b.requestPage(address)
	}
}

func (b *backfill) requestPage(address string) {
	r, n := b.room, b.room.node
	b.requestTime = n.monitor.GetRunningTime()
	n.sendHistoryRequest(address, &wire.HistoryRequest{
		Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), AfterIndex: b.getReceivedIndex(), TargetIndex: b.targetIndex, HolderAddress: address,
	})
}

// checkProgress repeats the request, and ends the backfill after historyTimeout without a page, or when no node can have targetIndex.
func (b *backfill) checkProgress() {
	now := b.room.node.monitor.GetRunningTime()
	switch idleDuration := now.Sub(b.progressTime); {
	case idleDuration >= historyTimeout, idleDuration >= historyRequestInterval && !b.mayHaveHolder():
		b.applyAndResume()
		return
	case b.requestTime == 0, now.Sub(b.requestTime) >= historyRequestInterval:
		b.requestFromAllNodes()
	}
	b.room.node.loop.RunAfter(maintenanceInterval, func() {
		if !b.room.isClosed && b.room.data.backfill == b {
			b.checkProgress()
		}
	})
}

// mayHaveHolder reports whether some node that can answer has neither denied that it holds targetIndex nor exited.
func (b *backfill) mayHaveHolder() (mayHaveHolder bool) {
	gateways := b.room.node.gateways.ListValues()
	for _, address := range slices.Sorted(maps.Keys(b.isMissingByAddress)) {
		if !b.isMissingByAddress[address] && !b.room.node.ignoresHistoryRequests(address, b.startTime) && !isUnreachableFrom(gateways, address, b.startTime, wire.VerdictClosed) {
			mayHaveHolder = true
		}
	}
	return mayHaveHolder
}

func (b *backfill) handleReply(reply *wire.HistoryReply) {
	n, request := b.room.node, &reply.Request
	if request.TargetIndex != b.targetIndex {
		return
	}
	if b.isMissingByAddress[request.HolderAddress] = reply.IsMissing; reply.IsMissing || request.AfterIndex != b.getReceivedIndex() {
		return
	}
	if reply.Summary != nil {
		b.previousIndex, b.entries, b.holderMembers = reply.Summary.BaseIndex, nil, reply.Summary.Members
	}
	b.entries, b.progressTime = append(b.entries, newEntries(reply.Data, reply.DataAges, nil, n.loop.Now(), clockOffset{})...), n.monitor.GetRunningTime()
	if b.isComplete() {
		b.applyAndResume()
	} else {
		b.requestPage(request.HolderAddress)
	}
}

// mergeInto adds the fetched entries to log. Those that had expired at the holder are recorded as lost for their recipients.
func (b *backfill) mergeInto(log *dataLog) {
	r, previousIndex, deliveredIndex := b.room, b.previousIndex, log.deliveredIndex
	if !log.isKnownIndex(previousIndex) {
		log.removeThrough(previousIndex, r.listMemberStates())
		deliveredIndex = max(deliveredIndex, previousIndex)
		for _, holderMember := range b.holderMembers {
			if m := r.members.Get(holderMember.ID); m != nil {
				m.state.LostDataIndex = max(m.state.LostDataIndex, holderMember.LostDataIndex)
			}
		}
	}
	log.mergeMessages(previousIndex, b.entries)
	log.markDelivered(deliveredIndex)
}

func (b *backfill) applyAndResume() {
	r := b.room
	r.data.backfill = nil
	if !b.isComplete() {
		r.logger.Warn("data messages may be lost, because no node has answered with them", "targetIndex", b.targetIndex)
	}
	b.applyResult(b)
	// acknowledgeRepeat needs each sender's position.
	for _, m := range r.members.ListValues() {
		if a := m.attachment; a != nil && a.data.unknownIndex != 0 && r.data.isKnownIndex(a.data.unknownIndex) {
			a.resolveUnknownIndex()
		}
	}
	r.sendDeliveredData()
	for _, callback := range b.callbacks {
		callback()
	}
	r.deliverReplicatedData()
}

// deferMessage handles message after the backfill, which shows whether it is a repeat. A later attachment repeats it.
func (b *backfill) deferMessage(m *member, message protocol.Data) {
	if b.deferredBytes > maxPendingDataBytes {
		m.closeForRetry(backlogRetryDelay, fmt.Sprintf("over %d bytes of data messages wait for the room's history", maxPendingDataBytes))
		return
	}
	a := m.attachment
	b.deferredSenders[m.state.Record.ID] = true
	b.deferredBytes += getDataSize(&message)
	b.callbacks = append(b.callbacks, func() {
		if m.attachment == a && !a.isClosed {
			m.handleData(message)
		}
	})
}

// completeOwnLog applies the backfill of the log that this node had as a standby.
func (r *room) completeOwnLog(b *backfill) {
	data := &r.data
	// The senders must repeat the pending entries that are removed here.
	for _, entry := range data.listPending() {
		if sender := r.members.Get(entry.message.From); sender != nil {
			sender.state.DataSequence = min(sender.state.DataSequence, entry.message.Sequence-1)
		}
	}
	switch {
	case b.isComplete():
		b.mergeInto(&data.dataLog)
	case data.getLastIndex() < data.deliveredIndex:
		isTargetPending := b.targetIndex > data.deliveredIndex
		data.dataLog = dataLog{baseIndex: b.targetIndex, deliveredIndex: b.targetIndex, ownerSerial: data.ownerSerial}
		for _, m := range r.members.ListValues() {
			m.state.LostDataIndex = b.targetIndex
		}
		if isTargetPending {
			// The senders' repeats also reach a member that has received targetIndex.
			r.appendGapEntry()
		}
	default:
		r.appendGapEntry()
		data.requiredIndex = 0
	}
	r.raiseDataSequences(data.entries)
	data.inheritedIndex, data.inheritance.startIndex = data.getLastIndex(), data.deliveredIndex
	r.restartDataCopies()
}

// backfillSourceLog starts a backfill, and reports true, if the term of the inheritance's source ended before it had its own history.
func (r *room) backfillSourceLog() bool {
	state := r.data.inheritance
	summary := state.summary
	source := dataLog{entries: state.entries, baseIndex: max(state.startIndex, summary.BaseIndex)}
	if source.isKnownIndex(summary.DeliveredIndex) || r.data.hasEntry(summary.DeliveredIndex) {
		return false
	}
	r.startBackfill(&source, summary.DeliveredIndex, func(b *backfill) {
		if state.summary != summary {
			return
		}
		if b.isComplete() {
			b.mergeInto(&source)
			state.entries, summary.BaseIndex, summary.HasOwnerTimes = source.entries, source.baseIndex, false
		} else {
			r.insertGapEntry()
			summary.DeliveredIndex = source.getLastIndex()
		}
	})
	return true
}
