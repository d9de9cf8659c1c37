package control

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
	"github.com/curvato/steadycall/protocol"
)

func (n *Node) handleAdminRequest(address string, request *wire.AdminRequest) {
	address = cmp.Or(request.ReplyAddress, address)
	reply := func(result wire.AdminReply) {
		result.ID = request.ID
		n.send(address, &wire.Envelope{AdminReply: &result})
	}
	switch r := n.getRoom(request.Room, request.Epoch); {
	case request.Action == wire.AdminDrain:
		n.Drain(func() {})
		reply(wire.AdminReply{})
	case request.Action == wire.AdminInspectNode && request.Query != wire.NodeQuery{}:
		reply(wire.AdminReply{Report: n.createReport(request.Query)})
	case request.Action == wire.AdminInspectNode:
		reply(wire.AdminReply{Takeovers: slices.Clone(n.takeovers.recent)})
	case r == nil:
		n.denyRoom(address, request.Room, request.Epoch)
	case request.Action == wire.AdminGetStats && r.remoteMembers.Get(request.MemberID) != nil:
		r.remoteMembers.Get(request.MemberID).forwardAdminRequest(address, *request)
	default:
		r.RunAfterLoad(func() { r.handleAdminRequest(request, reply) })
	}
}

func (r *ownedRoom) handleAdminRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	executeCommand := func(command protocol.Command) {
		command.MemberID = request.MemberID
		r.ExecuteCommand(0, command, func(err *protocol.Error) { reply(wire.AdminReply{Error: err}) })
	}
	switch m := r.members.Get(request.MemberID); {
	case request.Action == wire.AdminEndRoom:
		for _, record := range r.Writer.Staged.ListRecords() {
			r.Writer.StageLeave(record.ID, protocol.LeaveRoomEnded)
		}
		r.runAfterRemoval(func() { reply(wire.AdminReply{}) })
	case request.Action == wire.AdminCommand:
		executeCommand(request.Command)
	case request.Action == wire.AdminRemove:
		executeCommand(protocol.Command{Action: protocol.ActionRemove})
	case request.Action == wire.AdminMute:
		executeCommand(protocol.Command{Action: protocol.ActionMute, Sources: request.Sources})
	case m == nil:
		reply(wire.AdminReply{Error: r.NewNotFoundError(request.MemberID)})
	case request.Action == wire.AdminGetStats:
		m.QueryStats(func(stats wire.MemberStats) { reply(wire.AdminReply{Stats: stats}) })
	}
}

func (m *member) QueryStats(done func(wire.MemberStats)) {
	stats := wire.MemberStats{IsAttached: m.IsAttached(), IsProtected: m.isProtected()}
	if !m.media.HasSession() {
		done(stats)
		return
	}
	stats.IsVideoOff = !m.State.GetPublishing().Camera && !m.State.GetPublishing().Screen
	stats.IsMediaConnected = m.media.IsPathAlive()
	m.room.node.workers.QueryStats(session.NewKey(m.room.key, &m.State), func(media forwarder.ParticipantStats) {
		stats.Media = wireconv.EncodeStats(media)
		done(stats)
	})
}
