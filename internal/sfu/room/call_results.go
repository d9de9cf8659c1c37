package room

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// Stored results delay the roster's later changes, so a room limits them. All senders of one class share
// a limit: their number adds no writes, and they cannot use up another class's.
type senderClass int

const (
	guestSender senderClass = iota
	hostSender
	serverSender
	senderClassCount
)

// resultLimits has the cost of a result in a bucket of identityBurstUnits, and the most results that wait for their
// commit. Those bound any two consecutive transactions together, which have space for 122.
var resultLimits = [senderClassCount]struct{ units, maxPendingCount int }{
	guestSender:  {wire.CostlyUnits, protocol.MaxPendingCommands},
	hostSender:   {1, protocol.MaxPendingCommands},
	serverSender: {1, 2 * protocol.MaxPendingCommands},
}

// maxServerResults bounds the stored results of the server API, as a member's slots bound its own. Each commit copies
// them, and each claim reads them in one transaction.
const maxServerResults = 4096

// resultUsage is a room's use of one of resultLimits.
type resultUsage struct {
	limiter      wire.RateLimiter
	pendingCount int
}

// classifyResult returns the class of the sender of request, and whether request can be repeated and has no stored outcome.
func (r *Room) classifyResult(request *wire.AdminRequest) (class senderClass, needsResult bool) {
	switch sender := r.writer.Staged.GetMember(request.Command.SenderID); {
	case request.HasIdempotencyKey, request.CopyIndex > 0 && request.Command.CallID != 0:
		class = serverSender
	case sender == nil || sender.RequestID != request.RequestID:
		return 0, false
	case sender.Rights.IsHost:
		class = hostSender
	}
	_, hasResult := r.writer.FindCallResult(request.Command)
	return class, !hasResult && r.writer.Staged.FindCommand(request.Command) == nil
}

// admitResult precedes every effect of a request that will end in stageResult, with outcome as its answer. If the room
// cannot store that now, it replies with ErrorRateLimited and returns false.
func (r *Room) admitResult(request *wire.AdminRequest, outcome *protocol.Error, reply func(wire.AdminReply)) (isAdmitted bool) {
	class, needsResult := r.classifyResult(request)
	limit, usage := resultLimits[class], &r.resultUsages[class]
	if !needsResult {
		return true
	}
	if usage.pendingCount < limit.maxPendingCount && usage.limiter.ChargeUnits(r.loop.Now(), limit.units, identityBurstUnits) == nil &&
		(class != serverSender || r.writer.CountServerResults() < maxServerResults) {
		return true
	}
	reply(wire.AdminReply{Error: &protocol.Error{
		Code: protocol.ErrorRateLimited, RetryAfterMillis: time.Second.Milliseconds(),
		Message: fmt.Sprintf("the room has refused too many commands; this one would now get %s: %s", outcome.Code, outcome.Message),
	}})
	return false
}

// stageResult stores the outcome of a request that can be repeated, unless it has one.
func (r *Room) stageResult(request *wire.AdminRequest, result roster.CallResult) {
	if class, needsResult := r.classifyResult(request); needsResult {
		usage := &r.resultUsages[class]
		usage.pendingCount++
		r.writer.StageCallResult(request.Command, result)
		r.writer.RunAfterCommit(func() { usage.pendingCount-- })
	}
}
