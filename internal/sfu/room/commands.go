package room

import (
	"fmt"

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
		r.replyAfterCommit(wire.AdminReply{Error: err}, reply)
		return
	}
	r.writer.StageCommand(request.Command, func() { r.runAdminRequest(&request, reply) })
}

func (r *Room) checkCommand(request *wire.AdminRequest) *protocol.Error {
	command := &request.Command.Command
	switch sender := r.writer.Staged.GetMember(request.Command.SenderID); {
	case request.Command.SenderID == 0:
	case sender == nil || sender.RequestID != request.RequestID:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "the command's sender is no longer in the room"}
	case !sender.Rights.IsHost && command.NeedsHostRight():
		return wire.NewHostRightError()
	case !sender.Rights.HasAny(), !sender.Rights.IsHost && !sender.Rights.CanSendData && command.Action == protocol.ActionSetAttributes:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: fmt.Sprintf("the member's rights do not permit command %s", command.Action)}
	case !sender.Rights.IsHost:
		return r.chargeOwnChange()
	case request.Action == wire.AdminRemove && request.Identity == sender.Identity:
		return &protocol.Error{Code: protocol.ErrorBadRequest, Message: "a member cannot remove itself; use leave"}
	}
	return nil
}
