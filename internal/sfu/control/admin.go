package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/room"
)

func (n *Node) handleAdminRequest(address string, request *wire.AdminRequest) {
	reply := func(result wire.AdminReply) {
		result.ID, result.CopyIndex = request.ID, request.CopyIndex
		n.send(address, &wire.Envelope{AdminReply: &result})
	}
	switch r := n.getRoom(request.Room, request.Epoch); {
	case request.Action == wire.AdminDrain:
		n.moves.StartDrain()
		reply(wire.AdminReply{})
	case request.Action == wire.AdminGetCoverage:
		reply(wire.AdminReply{Coverage: n.measureCoverage()})
	case request.Action == wire.AdminListTakeovers:
		reply(wire.AdminReply{Takeovers: slices.Clone(n.takeovers.recent)})
	case request.Action == wire.AdminSearchCalls:
		n.searchCalls(request.SearchText, reply)
	case request.Action == wire.AdminListRecordingRequests:
		reply(wire.AdminReply{Rooms: room.ListRecordingRequests(n.listRosters())})
	case r == nil:
		n.denyRoom(address, request.Room, request.Epoch)
	default:
		r.startQueuedClaim()
		r.roster.HandleAdminRequest(request, reply)
	}
}
