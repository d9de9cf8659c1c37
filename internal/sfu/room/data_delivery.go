package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// startData sets the positions from which the member's new attachment sends and receives.
func (m *Member) startData() {
	a, sender := m.attachment, &m.sender
	sender.gapTime = 0
	sender.isRestarted = sender.minAttempt != 0 && a.Request.Attempt >= sender.minAttempt && !a.Request.IsReattachment
	if a.dataStartIndex = a.Request.Cursor.DataIndex; m.room.data.log != nil && m.room.data.log.IsLoaded() {
		a.startReading()
	}
}

// startReading needs a loaded log.
func (a *attachment) startReading() {
	r, log, index := a.room, a.room.data.log, a.Request.Cursor.DataIndex
	id := a.member.state.Record.ID
	if r.isFollower() || !a.member.state.Record.Rights.HasAny() {
		return
	}
	if log.IsKnownIndex(index) {
		startIndex := log.GetStartIndex(id, index)
		if !a.Request.IsReattachment {
			log.HandleResumePosition(r.loop.Now(), id, startIndex)
		}
		a.StartReading(log, startIndex)
		return
	}
	// The index may be from a later owner, unless this write succeeds.
	a.dataStartIndex = a.findCommonIndex()
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() {
		if r.isClosed || a.IsClosed() {
			return
		}
		r.logger.Info("a client has a data index that the room lacks", "member", id, "index", index)
		// A generation may have opened meanwhile.
		a.member.handleUnknownIndex()
		if a.dataStartIndex = a.findCommonIndex(); log.IsLostIndex(index, a.dataStartIndex) {
			a.StartReading(log, index)
		} else {
			a.StartReadingAfterGap(log, a.dataStartIndex)
		}
		gatewaylink.SendCommittedData(a.Connection)
	})
}

// findCommonIndex returns the position from which a client reads whose index the log lacks. A lost history can have had
// a later owner, and so higher indexes than the messages that follow the loss here.
func (a *attachment) findCommonIndex() uint64 {
	index := a.Request.Cursor.DataIndex
	if history := a.room.writer.GetStagedHistory(); uint64(a.member.state.Record.ID) <= history.StartVersion {
		index = min(index, history.StartIndex)
	}
	return a.room.data.log.FindKnownIndex(index)
}

func (r *Room) sendCommittedData() {
	gatewaylink.SendCommittedData(listConnections(r.members.ListValues())...)
}

// endDataOfRemovedMembers precedes the broadcast of changes, since a client stops reading at its own leave.
func (r *Room) endDataOfRemovedMembers(changes []roster.Change) {
	for index := range changes {
		if change := &changes[index]; change.Kind == protocol.ChangeLeave && change.Reason != protocol.LeaveRequested {
			if m := r.members.Get(change.Record.ID); m != nil && m.attachment != nil {
				m.attachment.endData(change)
			}
		}
	}
}

// endData precedes the leave of the member of a. leave is nil if the log lacks it.
func (a *attachment) endData(leave *roster.Change) { a.EndData(a.hasMissedData(leave)) }

// hasMissedData reports whether the client had attached without a message from before leave, which may be nil.
func (a *attachment) hasMissedData(leave *roster.Change) bool {
	return leave != nil && leave.LastDataIndex > a.Request.Cursor.DataIndex
}

// refuseResume sends the error left for the former member with record.
func (a *attachment) refuseResume(record *roster.Record) {
	refusal := a.room.newLeftError(record)
	refusal.HasDataGap = a.hasMissedData(a.room.findLeave(record))
	a.Refuse(refusal)
}

// FindLastDataIndex implements roster.MessageSource. A member that has asked to leave awaits no message.
func (r *Room) FindLastDataIndex(leave *roster.Change) uint64 {
	index := r.data.log.FindLastReceivedIndex(leave.Record.ID)
	if leave.Reason == protocol.LeaveRequested || !leave.Record.Rights.HasAny() || index <= leave.Record.Admission.DataIndex {
		return 0
	}
	return index
}

// sendChangesAfterData sends changes, and puts each member's messages before its leave.
// The roster never waits for a window, so a client that is far behind gets the leave first.
func (a *attachment) sendChangesAfterData(changes []roster.Change) {
	isLeave := func(change roster.Change) bool { return change.Kind == protocol.ChangeLeave }
	startIndex, isReading := a.GetDataIndex()
	if !isReading || !slices.ContainsFunc(changes, isLeave) {
		a.sendChanges(changes)
		return
	}
	lastIndexes, start := a.room.data.log.FindLastMessages(startIndex, wire.AttachmentDataWindow), 0
	for position := range changes {
		lastIndex := lastIndexes[changes[position].Record.ID]
		if sentIndex, _ := a.GetDataIndex(); !isLeave(changes[position]) || lastIndex <= sentIndex {
			continue
		}
		a.sendChanges(changes[start:position])
		start = position
		a.SendDataThrough(lastIndex)
	}
	a.sendChanges(changes[start:])
}
