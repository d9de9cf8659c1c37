package room

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/protocol"
)

// The server API may send a room wire.UnitsPerSecond messages a second, like a client.
const serverDataBurstUnits = wire.BurstUnits

// sendServerData answers wire.AdminSendData once the message has committed, and each standby has that header or has failed.
// The data log must be loaded.
func (r *Room) sendServerData(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	if result, hasResult := r.writer.FindCallResult(request.Command); hasResult {
		r.enforceResult(request, result, reply)
		return
	}
	log := r.data.log
	isAppended, isKnown := log.FindServerMessage(request.Data.RequestID, request.DataIndex)
	if request.HasIdempotencyKey && !isAppended {
		// A key counts only for datalog.Retention.
		isAppended, _ = log.FindServerMessage(request.Data.RequestID, 0)
	}
	if !isKnown && !isAppended {
		r.replyAfterCommit(wire.AdminReply{Error: protocol.NewUnavailableError(
			"the room's data log has a gap since the request began; the message may have been delivered")}, reply)
		return
	}
	if !isAppended && r.writer.Staged.FindIdentity(request.Identity) != r.writer.Committed.FindIdentity(request.Identity) {
		// The message would follow the staged leave of its recipient, or precede the join.
		r.writer.RunAfterCommit(func() { r.sendServerData(request, reply) })
		return
	}
	if !isAppended {
		if refusal := r.appendServerData(request); refusal != nil {
			r.refuseCommand(request, refusal, reply)
			return
		}
	}
	confirm := func() { r.holders.RunAfterReplication(func() { reply(wire.AdminReply{}) }) }
	if log.GetLastIndex() <= log.GetCommittedIndex() {
		confirm()
		return
	}
	r.data.waiters = append(r.data.waiters, commitWaiter{log.GetLastIndex(), confirm})
}

func (r *Room) appendServerData(request *wire.AdminRequest) *protocol.Error {
	log, message := r.data.log, request.Data
	if request.WasEmpty {
		return request.NewAbsenceError()
	}
	if request.Identity != "" {
		recipient := r.writer.Committed.GetMember(r.writer.Committed.FindIdentity(request.Identity))
		if recipient == nil {
			return request.NewAbsenceError()
		}
		if !recipient.Rights.HasAny() {
			return &protocol.Error{Code: protocol.ErrorBadRequest, Message: fmt.Sprintf("member %q is waiting or has no right, and receives no data", request.Identity)}
		}
		message.To = []protocol.MemberID{recipient.ID}
	}
	size := datalog.GetSize(&message)
	if log.GetPendingBytes()+size > datalog.MaxPendingBytes {
		return &protocol.Error{Code: protocol.ErrorRateLimited, Message: fmt.Sprintf("%d bytes of the room's data messages wait for the store", datalog.MaxPendingBytes)}
	}
	if refusal := r.serverDataLimiter.ChargeUnits(r.loop.Now(), wire.GetMessageUnits(&protocol.ClientMessage{}, len(message.Text)), serverDataBurstUnits); refusal != nil {
		return refusal
	}
	message.Sequence = log.GetAcceptedSequence(0) + 1
	log.Append(message, protocol.MemberID(r.rosterVersion))
	r.service.data.getBudget().CountMessage(size)
	r.requestDataWrite()
	return nil
}
