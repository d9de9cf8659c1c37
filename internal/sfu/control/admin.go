package control

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

func (n *Node) handleAdminRequest(address string, request *wire.AdminRequest) {
	reply := func(result wire.AdminReply) {
		result.ID = request.ID
		n.send(address, &wire.Envelope{AdminReply: &result})
	}
	switch r := n.getRoom(request.Room, request.Epoch); {
	case request.Action == wire.AdminDrain:
		n.startDrain()
		reply(wire.AdminReply{})
	case request.Action == wire.AdminListTakeovers:
		reply(wire.AdminReply{Takeovers: slices.Clone(n.takeovers.recent)})
	case r == nil:
		n.denyRoom(address, request.Room, request.Epoch)
	default:
		r.runAfterLoad(func() { r.handleAdminRequest(request, reply) })
	}
}

func (r *room) handleAdminRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	confirm := func() { reply(wire.AdminReply{}) }
	staged, m := r.writer.Staged.GetMember(request.MemberID), r.members.Get(request.MemberID)
	switch {
	case request.Action == wire.AdminFindJoin:
		r.findJoin(request, reply)
	case request.Action == wire.AdminEndRoom:
		for _, record := range r.writer.Staged.ListRecords() {
			r.writer.StageLeave(record.ID, protocol.LeaveRoomEnded)
		}
		r.runAfterRemoval(confirm)
	case request.Action == wire.AdminRemove:
		r.writer.StageLeave(request.MemberID, protocol.LeaveRemoved)
		r.runAfterRemoval(confirm)
	case staged == nil || m == nil:
		message := fmt.Sprintf("member %d has left room %q", request.MemberID, r.key.Name)
		reply(wire.AdminReply{Error: &protocol.Error{Code: protocol.ErrorNotFound, Message: message}})
	case request.Action == wire.AdminMute:
		// A source that is off gets a version too, since a request to turn it on may be in flight.
		r.writer.StageUpdate(staged.ApplyMute(request.Sources, r.writer.Staged.GetVersion()+1))
		r.runAfterRemoval(confirm)
	case request.Action == wire.AdminGetStats:
		m.queryStats(func(stats wire.MemberStats) { reply(wire.AdminReply{Stats: stats}) })
	}
}

// runAfterRemoval calls callback once the staged leaves and mutes are committed, and every
// standby that could take over has applied them or has lost its grant.
func (r *room) runAfterRemoval(callback func()) {
	loop := r.node.loop
	waitForExpiry := func(isAcknowledged bool) {
		delay := max(0, r.grantExpiryTime.Sub(loop.Now()))
		if !isAcknowledged {
			delay = grantLifetime
		}
		loop.RunAfter(delay, func() {
			// A new owner gets the request again from the gateway.
			if !r.isClosed || r.isEmpty() {
				callback()
			}
		})
	}
	// The write also proves that no later owner has the member.
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() { r.runAfterReplication(waitForExpiry) })
}

func (m *member) queryStats(done func(wire.MemberStats)) {
	stats := wire.MemberStats{IsAttached: m.attachment != nil, IsProtected: m.isProtected()}
	if m.session == nil {
		done(stats)
		return
	}
	stats.IsMediaConnected = m.session.isPathAlive
	m.room.node.workers.queryStats(newSessionKey(m.room.key, &m.state), func(media forwarder.ParticipantStats) {
		stats.Media = media
		done(stats)
	})
}
