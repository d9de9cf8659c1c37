package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/protocol"
)

// maxStepsPerCall bounds the reads of the log in one callback, to about 2 ms.
const maxStepsPerCall = 4096

// attachmentData is one client's position in its room's data log. Each client reads the log at its own pace.
type attachmentData struct {
	// startIndex is the position at which the client attached, and sentIndex the present one.
	startIndex, sentIndex uint64
	// unconfirmedBytes have been sent to the gateway, which has not reported them as written to the client.
	unconfirmedBytes int
	// isStarted means that the log is loaded, that the positions are in it, and that the member may read it.
	isStarted, isWaiting bool
}

// gatewayData paces the data messages to one gateway, over all rooms.
type gatewayData struct {
	unconfirmedCost int
	ramp            datalog.Ramp
	// isResumeScheduled means that a timer will call sendWaitingData.
	isResumeScheduled bool
	// waiting holds the attachments that may have a message to receive, in the order of their turns.
	waiting []*attachment
}

// startData sets the positions from which the member's new attachment sends and receives.
func (m *member) startData() {
	a, sender := m.attachment, &m.sender
	sender.gapTime = 0
	sender.isRestarted = sender.minAttempt != 0 && a.request.Attempt >= sender.minAttempt && !a.request.IsReattachment
	if a.data.startIndex = a.request.Cursor.DataIndex; m.room.data.log != nil && m.room.data.log.IsLoaded() {
		a.startReading()
	}
}

// startReading needs a loaded log.
func (a *attachment) startReading() {
	r, log, index := a.room, a.room.data.log, a.request.Cursor.DataIndex
	if !a.member.state.Record.Rights.HasAny() {
		return
	}
	if log.IsKnownIndex(index) {
		a.data.sentIndex, a.data.isStarted = log.GetStartIndex(a.member.state.Record.ID, index), true
		return
	}
	// The index may be from a later owner, unless this write succeeds.
	a.data.startIndex = log.FindKnownIndex(index)
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() {
		if !a.isClosed {
			r.logger.Info("a client has a data index that the room lacks", "member", a.member.state.Record.ID, "index", index)
			a.data.isStarted = true
			a.link.sendStep(datalog.Step{Index: a.data.startIndex, IsGap: true}, a)
			a.member.replayData()
		}
	})
}

func (l *gatewayLink) isDataWindowOpen() bool {
	return l.data.unconfirmedCost < wire.LinkDataWindow
}

// isRampOpen assumes that the gateway is as distant as the most distant peer.
func (l *gatewayLink) isRampOpen() bool {
	l.data.ramp.Advance(l.node.loop.Now(), l.node.monitor.GetMaxRoundTrip())
	return l.data.ramp.IsOpen()
}

func (a *attachment) isDataWindowOpen() bool {
	return !a.isClosed && a.data.unconfirmedBytes < wire.AttachmentDataWindow
}

// findNextStep returns what the client receives next, and passes the messages that are not for it.
func (a *attachment) findNextStep() datalog.Step {
	if !a.data.isStarted {
		return datalog.Step{IsAtEnd: true}
	}
	step := a.room.data.log.FindNext(a.member.state.Record.ID, a.data.sentIndex)
	if step.IsEmpty() {
		a.data.sentIndex = step.Index
	}
	return step
}

func (a *attachment) queueForData() {
	if !a.data.isWaiting {
		a.link.data.waiting, a.data.isWaiting = append(a.link.data.waiting, a), true
	}
}

// replayData sends the committed messages that the client has missed, as the windows allow.
func (m *member) replayData() {
	m.attachment.queueForData()
	m.attachment.link.sendWaitingData()
}

func (r *room) sendCommittedData() {
	var links []*gatewayLink
	for _, m := range r.members.ListValues() {
		if a := m.attachment; a != nil {
			a.queueForData()
			if !slices.Contains(links, a.link) {
				links = append(links, a.link)
			}
		}
	}
	for _, link := range links {
		link.sendWaitingData()
	}
}

// sendWaitingData serves the waiting attachments in rounds of one step each.
func (l *gatewayLink) sendWaitingData() {
	stepCount := 0
	for len(l.data.waiting) > 0 && stepCount < maxStepsPerCall && l.isDataWindowOpen() && l.isRampOpen() {
		count := min(len(l.data.waiting), maxStepsPerCall)
		round := l.data.waiting[:count:count]
		l.data.waiting, stepCount = l.data.waiting[count:], stepCount+count
		l.sendRound(round)
	}
	if len(l.data.waiting) == 0 || !l.isDataWindowOpen() || l.data.isResumeScheduled {
		return
	}
	delay := time.Microsecond
	if !l.isRampOpen() {
		delay = l.data.ramp.GetEndTime().Sub(l.node.loop.Now())
	}
	l.data.isResumeScheduled = true
	l.node.loop.RunAfter(delay, func() {
		l.data.isResumeScheduled = false
		l.sendWaitingData()
	})
}

// sendRound gives the attachments that need the same message one Delivery.
func (l *gatewayLink) sendRound(round []*attachment) {
	type group struct {
		step       datalog.Step
		recipients []*attachment
	}
	var groups []group
	positions := map[*protocol.Data]int{}
	for _, a := range round {
		if a.data.isWaiting = false; !a.isDataWindowOpen() {
			continue
		}
		step := a.findNextStep()
		if step.IsEmpty() {
			if !step.IsAtEnd {
				a.queueForData()
			}
			continue
		}
		position, isFound := positions[step.Message]
		if !isFound || step.Message == nil {
			position, groups = len(groups), append(groups, group{step: step})
			positions[step.Message] = position
		}
		groups[position].recipients = append(groups[position].recipients, a)
	}
	sentCount := 0
	for ; sentCount < len(groups) && l.isDataWindowOpen() && l.isRampOpen(); sentCount++ {
		l.sendStep(groups[sentCount].step, groups[sentCount].recipients...)
	}
	for _, next := range slices.Concat(groups[sentCount:], groups[:sentCount]) {
		for _, a := range next.recipients {
			a.queueForData()
		}
	}
}

// sendStep takes several recipients only for a step with a Message.
func (l *gatewayLink) sendStep(step datalog.Step, recipients ...*attachment) {
	first, message := recipients[0], protocol.ServerMessage{Data: step.Message}
	if step.AcknowledgedSequence != 0 {
		record := &first.member.state.Record
		first.member.send(protocol.ServerMessage{Data: &protocol.Data{
			From: record.ID, FromIdentity: record.Identity, FromName: record.Name, Sequence: step.AcknowledgedSequence,
		}})
	}
	if step.IsGap {
		message.DataGap = &protocol.DataGap{Index: step.Index}
	} else if step.Message == nil {
		first.data.sentIndex = step.Index
		return
	}
	for _, a := range recipients {
		a.data.sentIndex = step.Index
	}
	l.sendDataDelivery(&wire.Delivery{Payload: message.Encode(), Cursor: wire.Cursor{DataIndex: step.Index}}, recipients)
}

// sendDataDelivery addresses delivery to recipients, which are in one room, and charges the windows.
func (l *gatewayLink) sendDataDelivery(delivery *wire.Delivery, recipients []*attachment) {
	delivery.RoomDataBytes = recipients[0].room.getRelayedBytes()
	for _, a := range recipients {
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, a.request.AttachmentID)
		a.data.unconfirmedBytes += len(delivery.Payload)
	}
	l.data.unconfirmedCost += delivery.GetCost()
	l.data.ramp.CountBytes(len(delivery.Payload))
	l.node.send(l.address, &wire.Envelope{Delivery: delivery})
}

// handleDataReceipt may get counts that include an earlier link or attachment, so no window exceeds its size.
func (l *gatewayLink) handleDataReceipt(receipt *wire.DataReceipt) {
	l.data.unconfirmedCost = max(0, l.data.unconfirmedCost-receipt.Cost)
	for _, written := range receipt.Written {
		if a := l.attachments.Get(written.AttachmentID); a != nil && a.member != nil {
			a.data.unconfirmedBytes = max(0, a.data.unconfirmedBytes-written.ByteCount)
			a.queueForData()
		}
	}
	l.sendWaitingData()
}

// sendChangesAfterData sends changes, and puts each member's messages before its leave.
// The roster never waits for a window, so a client that is far behind gets the leave first.
func (a *attachment) sendChangesAfterData(changes []roster.Change) {
	isLeave := func(change roster.Change) bool { return change.Kind == protocol.ChangeLeave }
	if !a.data.isStarted || !slices.ContainsFunc(changes, isLeave) {
		a.sendChanges(changes)
		return
	}
	lastIndexes, start := a.room.data.log.FindLastMessages(a.data.sentIndex, wire.AttachmentDataWindow), 0
	for position := range changes {
		lastIndex := lastIndexes[changes[position].Record.ID]
		if !isLeave(changes[position]) || lastIndex <= a.data.sentIndex {
			continue
		}
		a.sendChanges(changes[start:position])
		start = position
		for a.isDataWindowOpen() && a.link.isDataWindowOpen() {
			step := a.findNextStep()
			if step.Index > lastIndex || step.IsEmpty() && step.IsAtEnd {
				break
			}
			a.link.sendStep(step, a)
		}
	}
	a.sendChanges(changes[start:])
}
