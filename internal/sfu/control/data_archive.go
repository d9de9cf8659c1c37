package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxArchivedLogs bounds a node's logs of one room. A larger count outlasts more changes of role, and each log takes up to maxDataLogBytes.
const maxArchivedLogs = 4

// archivedLog is the data log of a term or a standby's grant that has ended. The next owner may lack messages that were echoed in it.
type archivedLog struct {
	// owner is this node's grant.
	owner roster.Grant
	// hasServed is false for a standby's log, and for a claim whose outcome is unknown.
	hasServed bool
	log       dataLog
	summary   wire.HistorySummary
	timer     *eventloop.Timer
	// earlier is the node's previous archivedLog of the room, or nil.
	earlier *archivedLog
}

// archiveData keeps the room's log for dataRetention.
func (r *room) archiveData(successor roster.Grant) {
	n, name := r.node, r.key.Name
	archived := &archivedLog{owner: n.newGrant(r.key.Epoch), hasServed: true, log: r.data.dataLog, summary: wire.HistorySummary{
		Successor: successor, RosterVersion: r.rosterVersion, BaseIndex: r.data.baseIndex, BaseTime: r.data.baseTime, LastSerial: r.lastSerial,
		DeliveredIndex: r.data.getMaxVisibleIndex(), Members: listHistoryMembers(r.listMemberStates()), HasOwnerTimes: true,
	}}
	archived.summary.IsSuccessorListed = n.getStandbyLink(name, successor.Epoch) != nil
	if !r.hasEarlierHistory() {
		archived.summary.LastSerial = r.data.ownerSerial
		// A log with deliveries of this node's own cannot continue the earlier owner's.
		if state := r.data.inheritance; r.data.deliveredIndex == state.startIndex {
			archived.summary.EarlierOwner = state.source
		}
	}
	n.addArchivedLog(name, archived)
}

// archiveData keeps the replica's log for dataRetention, for a backfill or in place of its owner's.
func (s *standbyRoom) archiveData() {
	if len(s.data.entries) > 0 && s.members.GetCount() > 0 {
		s.node.addArchivedLog(s.key.Name, s.newArchivedLog())
	}
}

func (s *standbyRoom) newArchivedLog() *archivedLog {
	log := s.data
	log.entries = slices.Clone(log.entries)
	return &archivedLog{owner: s.node.newGrant(s.key.Epoch), log: log, summary: wire.HistorySummary{
		RosterVersion: s.rosterVersion, BaseIndex: log.baseIndex, LastSerial: log.ownerSerial,
		DeliveredIndex: max(log.deliveredIndex, log.requiredIndex, log.getLastIndex()), Members: listHistoryMembers(s.members.ListValues()),
	}}
}

// markArchiveExcluded records that the owner of the room no longer waits for the standby with grant.
func (n *Node) markArchiveExcluded(name string, grant roster.Grant) {
	if archived := n.findArchivedLog(name, grant); archived != nil {
		archived.summary.IsExcluded = true
	}
}

// archiveUnconfirmedClaim refers the successor of grant, if its claim has committed, to the log of the owner in previous.
func (n *Node) archiveUnconfirmedClaim(name string, grant roster.Grant, previous roster.Header) {
	summary := wire.HistorySummary{EarlierOwner: previous.Owner}
	// A claim that has not committed is repeated with the same grant.
	if archived := n.findArchivedLog(name, grant); archived == nil {
		n.addArchivedLog(name, &archivedLog{owner: grant, summary: summary})
	} else if !archived.hasServed {
		archived.summary = summary
	}
}

func (n *Node) addArchivedLog(name string, archived *archivedLog) {
	archived.timer = n.loop.RunAfter(dataRetention, func() { n.removeArchivedLog(name, archived) })
	archived.earlier, n.archivedLogs[name] = n.archivedLogs[name], archived
	if logs := n.listArchivedLogs(name); len(logs) > maxArchivedLogs {
		n.removeArchivedLog(name, logs[maxArchivedLogs])
	}
}

// removeArchivedLog removes archived, and the room's logs before it.
func (n *Node) removeArchivedLog(name string, archived *archivedLog) {
	archived.timer.Stop()
	for _, later := range n.listArchivedLogs(name) {
		if later.earlier == archived {
			later.earlier = nil
		}
	}
	if n.archivedLogs[name] == archived {
		delete(n.archivedLogs, name)
	}
}

func (n *Node) findArchivedLog(name string, owner roster.Grant) *archivedLog {
	archived := n.archivedLogs[name]
	for archived != nil && archived.owner != owner {
		archived = archived.earlier
	}
	return archived
}

// listArchivedLogs returns the room's logs, the latest first.
func (n *Node) listArchivedLogs(name string) (logs []*archivedLog) {
	for archived := n.archivedLogs[name]; archived != nil; archived = archived.earlier {
		logs = append(logs, archived)
	}
	return logs
}

func listHistoryMembers(states []*wire.MemberState) (members []wire.HistoryMember) {
	for _, state := range states {
		members = append(members, wire.HistoryMember{
			ID: state.Record.ID, DataSequence: state.DataSequence, IsDataSequenceKnown: state.IsDataSequenceKnown,
			DataIndex: state.DataIndex, LostDataIndex: state.LostDataIndex,
		})
	}
	return members
}

// getSuccessor returns the grant to which this node has recently yielded the room, or zero.
func (n *Node) getSuccessor(name string) roster.Grant {
	for _, archived := range n.listArchivedLogs(name) {
		if archived.hasServed {
			return archived.summary.Successor
		}
	}
	return roster.Grant{}
}

func (n *Node) handleHistoryRequest(address string, request *wire.HistoryRequest) {
	if r := n.rooms.Get(request.Room); r != nil && r.key.Epoch > request.Owner.Epoch {
		r.sendLocation(address)
		return
	}
	if r := n.rooms.Get(request.Room); r != nil && (r.key.Epoch == request.PreviousOwner.Epoch || request.TargetIndex != 0) {
		r.yieldOwnership(request.Owner)
	}
	if s := n.standbyRooms.Get(request.Room); s != nil && s.key.Epoch == request.PreviousOwner.Epoch {
		n.yieldRoom(request.Room, request.Owner)
	}
	n.send(address, &wire.Envelope{HistoryReply: n.readHistory(request)})
}

func (n *Node) readHistory(request *wire.HistoryRequest) *wire.HistoryReply {
	if request.TargetIndex != 0 {
		return n.readBackfillPage(request)
	}
	reply, archived := &wire.HistoryReply{Request: *request, SendTime: n.loop.Now()}, n.findArchivedLog(request.Room, request.PreviousOwner)
	if reply.IsMissing = archived == nil; !reply.IsMissing && n.fillPage(reply, archived.log.listAfter(request.AfterIndex)) {
		// The recipient, which may be this node, modifies the summary.
		reply.Summary = new(archived.summary)
		if entries := archived.log.entries; len(entries) > 0 {
			reply.Summary.DeliveryTime = entries[len(entries)-1].time
		}
	}
	return reply
}

// readBackfillPage answers from the first of this node's logs of the room that holds request.TargetIndex.
func (n *Node) readBackfillPage(request *wire.HistoryRequest) *wire.HistoryReply {
	reply, candidates := &wire.HistoryReply{Request: *request}, n.listArchivedLogs(request.Room)
	if s := n.standbyRooms.Get(request.Room); s != nil {
		candidates = append(candidates, s.newArchivedLog())
	}
	for _, candidate := range candidates {
		if !candidate.log.hasEntry(request.TargetIndex) {
			continue
		}
		log, afterIndex := &candidate.log, request.AfterIndex
		if afterIndex != log.baseIndex && !log.hasEntry(afterIndex) {
			afterIndex, reply.Summary = log.baseIndex, &wire.HistorySummary{BaseIndex: log.baseIndex, Members: candidate.summary.Members}
		}
		entries := log.listAfter(afterIndex)
		n.fillPage(reply, entries[:len(entries)-len(log.listAfter(request.TargetIndex))])
		return reply
	}
	reply.IsMissing = true
	return reply
}

// fillPage adds entries to reply up to replicationChunkBytes, and reports whether all of them fit.
func (n *Node) fillPage(reply *wire.HistoryReply, entries []dataEntry) bool {
	byteCount := 0
	for _, entry := range entries {
		if byteCount >= replicationChunkBytes {
			return false
		}
		reply.Data, reply.DataAges = append(reply.Data, entry.message), append(reply.DataAges, n.loop.Now().Sub(entry.time))
		reply.DataAcceptanceTimes = append(reply.DataAcceptanceTimes, entry.acceptanceTime)
		byteCount += getDataSize(&entry.message)
	}
	return true
}
