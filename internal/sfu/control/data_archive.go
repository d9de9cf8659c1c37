package control

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
)

// archivedLog is the data log of a term that has ended. The next owner may lack messages that were echoed in it.
type archivedLog struct {
	owner   roster.Grant
	log     dataLog
	summary wire.HistorySummary
	timer   *eventloop.Timer
}

// archiveData keeps the room's log for dataRetention.
func (r *room) archiveData(successor roster.Grant) {
	n, name := r.node, r.key.Name
	archived := &archivedLog{owner: n.newGrant(r.key.Epoch), log: r.data.dataLog, summary: wire.HistorySummary{
		Successor: successor, RosterVersion: r.rosterVersion, BaseIndex: r.data.baseIndex, DeliveredIndex: r.data.deliveredIndex, LastSerial: r.lastSerial,
	}}
	archived.summary.IsSuccessorListed = n.getStandbyLink(name, successor.Epoch) != nil
	if !r.hasEarlierHistory() {
		archived.summary.LastSerial = r.data.ownerSerial
	}
	for _, m := range r.members.ListValues() {
		archived.summary.Members = append(archived.summary.Members, wire.HistoryMember{
			ID: m.state.Record.ID, DataSequence: m.state.DataSequence, IsDataSequenceKnown: m.state.IsDataSequenceKnown,
			DataIndex: m.state.DataIndex, LostDataIndex: m.state.LostDataIndex,
		})
	}
	if previous := n.archivedLogs[name]; previous != nil {
		previous.timer.Stop()
	}
	archived.timer = n.loop.RunAfter(dataRetention, func() { delete(n.archivedLogs, name) })
	n.archivedLogs[name] = archived
}

// getSuccessor returns the grant to which this node has recently yielded the room, or zero.
func (n *Node) getSuccessor(name string) roster.Grant {
	if archived := n.archivedLogs[name]; archived != nil {
		return archived.summary.Successor
	}
	return roster.Grant{}
}

func (n *Node) handleHistoryRequest(address string, request *wire.HistoryRequest) {
	if r := n.rooms.Get(request.Room); r != nil && r.key.Epoch > request.Owner.Epoch {
		r.sendLocation(address)
		return
	}
	if r := n.getRoom(request.Room, request.PreviousOwner.Epoch); r != nil {
		r.yieldOwnership(request.Owner)
	}
	n.send(address, &wire.Envelope{HistoryReply: n.readArchivedLog(request)})
}

func (n *Node) readArchivedLog(request *wire.HistoryRequest) *wire.HistoryReply {
	reply, archived := &wire.HistoryReply{Request: *request}, n.archivedLogs[request.Room]
	if archived == nil || archived.owner != request.PreviousOwner {
		reply.IsMissing = true
		return reply
	}
	byteCount := 0
	for _, entry := range archived.log.listAfter(request.AfterIndex) {
		if byteCount >= replicationChunkBytes {
			return reply
		}
		reply.Data, reply.DataAges = append(reply.Data, entry.message), append(reply.DataAges, n.loop.Now().Sub(entry.time))
		byteCount += getDataSize(&entry.message)
	}
	reply.Summary = &archived.summary
	return reply
}
