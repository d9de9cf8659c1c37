package room

import (
	"cmp"
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

// identityBurstUnits exceeds a connection's burst, because messages that a gateway has accepted may arrive together
// after a stall.
const identityBurstUnits = 2 * wire.BurstUnits

// chargeUnits applies the rate limit to an identity, across its connections and joins. It refuses a if that is exceeded.
func (a *attachment) chargeUnits(identity string, units int) (isAccepted bool) {
	limiter := a.room.rateLimiters[identity]
	refusal := limiter.ChargeUnits(a.room.loop.Now(), units, identityBurstUnits)
	if refusal != nil {
		a.Refuse(refusal)
		return false
	}
	a.room.rateLimiters[identity] = limiter
	return true
}

func (a *attachment) handleRequest(request *wire.Request) {
	switch data := request.Message.Data; {
	case a.member == nil && a.Request.Member.ID == 0 && request.Message.Leave != nil:
		a.cancelJoin()
	case a.member == nil:
	// A client repeats its unacknowledged data after each resume. A charge for that would leave it less than its rate.
	case data != nil && !bool(data.IsUnreliable) && data.Sequence <= a.member.getAcceptedSequence(),
		a.chargeUnits(a.member.state.Record.Identity, request.Units):
		a.member.handleRequest(&request.Message)
	}
}

// cancelJoin removes the member that this join, or an earlier attempt of it, has added.
func (a *attachment) cancelJoin() {
	r, request := a.room, &a.Request.Member
	a.isCancelled = true
	r.runAfterLoad(func() {
		r.commitCancellation(request.Identity, request.RequestID, func(err *protocol.Error) {
			a.Refuse(cmp.Or(err, wire.NewCancelledError()))
		})
	})
}

// commitCancellation calls done with nil once no attempt of the join with identity and requestID has a member, or
// can add one.
func (r *Room) commitCancellation(identity, requestID string, done func(*protocol.Error)) {
	if cancelled := r.members.Get(r.writer.Staged.FindRequest(identity, requestID)); cancelled != nil {
		cancelled.markLeaving()
	}
	if !r.writer.StageCancellation(identity, requestID) {
		done(&protocol.Error{
			Code: protocol.ErrorRateLimited, IsFatal: true, RetryAfterMillis: roster.Retention.Milliseconds(),
			Message: fmt.Sprintf("the cancellation is not stored: the limit in %s is %d for an identity and %d for a room",
				roster.Retention, roster.MaxIdentityCancellations, roster.MaxRoomCancellations),
		})
		return
	}
	// The write also proves that no later owner has admitted the join.
	r.writer.StageHeader()
	r.holders.RunAfterReplicatedCommit(func() { done(nil) })
}

// decideJoin is the admission check of a new join, against the staged state with which it commits.
func (r *Room) decideJoin(request *wire.Attach) (moderation.Join, *protocol.Error) {
	present := r.members.Get(r.writer.Staged.FindIdentity(request.Member.Identity))
	join, refusal := moderation.DecideJoin(r.writer, moderation.JoinRequest{
		Record: request.Member, Credentials: request.Credentials,
		Generation: r.service.config.GetGeneration(), Time: r.loop.GetWallTime(),
		IsPresentLeaving: present != nil && present.state.IsLeaving,
		// The state of a member in a further section lacks its session.
		HasPresentQuit: present != nil && present.state.HasQuit() && (present.isLocal() || !present.media.IsConnected()),
	})
	token := request.Member.Token
	if refusal != nil && token.IssueMillis == 0 && r.service.config.GetGeneration().CheckToken(token) != nil {
		r.service.undatedTokenCount++
	}
	return join, refusal
}

// admitJoin reports whether a new join may be staged. Otherwise it has refused or deferred a, or has asked its gateway.
// refusal is from decideJoin.
func (r *Room) admitJoin(a *attachment, refusal *protocol.Error) (section int, isAdmitted bool) {
	request := &a.Request.Member
	if r.writer.IsJoinCancelled(request.Identity, request.RequestID) {
		r.writer.RunAfterCommit(func() { a.Refuse(wire.NewCancelledError()) })
		return 0, false
	}
	if !r.writer.HasArchivedJoins() {
		r.deferred = append(r.deferred, func() { r.handleAttach(a) })
		r.writer.ReadArchivedJoins(r.RunDeferred)
		return 0, false
	}
	if former := r.writer.FindFormerJoin(request); former != nil {
		a.Refuse(protocol.NewLeftError(former.ID, former.Reason))
		return 0, false
	}
	if attempt := r.writer.GetRefusedAttempt(request.Identity, request.RequestID); a.Request.Attempt < attempt {
		a.Refuse(newStaleAttemptError(a.Request.Attempt, attempt))
		return 0, false
	}
	if refusal != nil {
		// A later owner may have unlocked the room. The key is no identity, so a refused client cannot use up a member's rate.
		if a.chargeUnits("\xff"+request.Identity, wire.CostlyUnits) {
			r.writer.StageJoinRefusal(request.Identity, request.RequestID, a.Request.Attempt)
			r.writer.StageHeader()
			r.writer.RunAfterCommit(func() { a.Refuse(refusal) })
		}
		return 0, false
	}
	id := r.writer.Staged.FindIdentity(request.Identity)
	replaced := r.members.Get(id)
	if config := &r.service.config; !a.hasProbedStore && (replaced != nil || config.IsStoreFailing() || config.IsStoreRecovering()) {
		// A staged join cannot be withdrawn. During an outage the client of a replacement may give it up, and any
		// outage may end in a generation that voids the token.
		r.writer.StageHeader()
		r.writer.RunAfterCommit(func() {
			a.hasProbedStore = true
			r.handleAttach(a)
		})
		return 0, false
	}
	if id != 0 && !r.data.log.IsLoaded() {
		// Only the loaded log tells whether the replaced member has missed a message.
		r.runAfterDataLoad(func() { r.handleAttach(a) })
		return 0, false
	}
	if id != 0 && id != a.replacedID {
		replacement := wire.Replacement{MemberID: id}
		if replaced != nil {
			replacement.MemberAge = r.loop.Now().Sub(max(replaced.joinTime, r.takeoverTime))
		}
		a.SendReplacement(replacement)
		return 0, false
	}
	switch admission := r.host.AdmitMember(a.Request); {
	case admission.Refusal != nil:
		a.Refuse(admission.Refusal)
	case admission.IsDeferred:
		r.deferred = append(r.deferred, func() { r.handleAttach(a) })
	default:
		return admission.Section, a.chargeUnits(request.Identity, wire.CostlyUnits)
	}
	return 0, false
}

// findJoin answers AdminFindJoin, which only keeps an expired token from creating a room or passing a full gateway.
// Only a commit shows that no later owner has accepted the join, or has had the member that it continues.
func (r *Room) findJoin(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged := r.writer.Staged
	if staged.FindRequest(request.Identity, request.RequestID) != 0 ||
		request.PreviousID != 0 && staged.FindRequest(request.Identity, request.PreviousRequestID) == request.PreviousID {
		reply(wire.AdminReply{})
		return
	}
	r.writer.StageJoinRefusal(request.Identity, request.RequestID, request.Attempt)
	r.replyAfterCommit(wire.AdminReply{Error: &protocol.Error{Code: protocol.ErrorNotFound, Message: "the room has not accepted this join"}}, reply)
}
