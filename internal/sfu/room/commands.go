package room

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// runCommand runs a host's command as the request of the server API that its gateway has made of it.
func (r *Room) runCommand(request wire.AdminRequest, reply func(wire.AdminReply)) {
	if first := r.writer.Staged.FindCommand(request.Command); first != nil {
		// The client has repeated the command, perhaps at another gateway. Dated to its first
		// effect, it is a further delivery of that request, which the sender's leave does not stop.
		request.RosterVersion, request.WasEmpty = min(request.RosterVersion, first.Version-1), false
		request.WallTime = min(request.WallTime, first.Time)
	} else if err := r.checkCommand(&request); err != nil {
		reply(wire.AdminReply{Error: err})
		return
	}
	r.writer.StageCommand(request.Command, func() { r.runAdminRequest(&request, reply) })
}

func (r *Room) checkCommand(request *wire.AdminRequest) *protocol.Error {
	switch sender := r.writer.Staged.GetMember(request.Command.SenderID); {
	case sender == nil || sender.RequestID != request.RequestID:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "the command's sender is no longer in the room"}
	case !sender.Rights.IsHost:
		return wire.NewHostRightError()
	case request.Action == wire.AdminRemove && request.Identity == sender.Identity:
		return &protocol.Error{Code: protocol.ErrorBadRequest, Message: "a member cannot remove itself; use leave"}
	}
	return nil
}
