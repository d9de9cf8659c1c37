package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/protocol"
)

const (
	// progressInterval spaces the reports of a restriction's pending identities to its gateway.
	progressInterval = 100 * time.Millisecond
	// ackRequestDelay is how long a stored restriction waits for the other nodes, before it asks its members' clients to
	// acknowledge it. A shorter one costs more messages without a fault.
	ackRequestDelay = 40 * time.Millisecond
)

// roomEnforcement connects a room's enforcement.Ledger to its writer, its standbys and the server API.
type roomEnforcement struct {
	// ledger and timer are nil until the roster is loaded.
	ledger   *enforcement.Ledger
	timer    *eventloop.Timer
	requests []*restrictionRequest
}

// restrictionRequest is a request of the server API that waits for its commit, and then for its enforcement.
type restrictionRequest struct {
	enforcement.Restriction
	id       uint64
	reply    func(wire.AdminReply)
	isStored bool
	// expiryTime is when its gateway has stopped waiting, and progressTime when it is next told what is pending.
	expiryTime, progressTime eventloop.Time
	// ackRequestTime is when its members' clients are asked for their acknowledgements, or 0 if none is due.
	ackRequestTime eventloop.Time
}

// loadEnforcement continues the exposure records of the claimed header.
func (r *Room) loadEnforcement() {
	header := r.writer.GetHeader()
	ledger := enforcement.NewWithSpan(r.writer.Committed, header.Exposure, header.ListStandbys(), header.Span)
	r.enforcement = roomEnforcement{ledger: ledger, timer: r.loop.NewTimer(r.AdvanceEnforcement)}
	r.writer.BuildExposure = func(standbys []roster.Grant, changes []roster.Change) roster.Exposure {
		ledger.SetSpan(r.writer.GetStagedSpan())
		return ledger.PrepareWrite(standbys, changes)
	}
	r.writer.HandleWrite = func() {
		ledger.HandleCommit()
		r.scheduleEnforcement()
	}
	r.writer.StageTombstones()
}

// enforceRestriction tells reply when the staged restriction is stored, and when it is enforced.
// It does neither if the room closes first. The gateway then repeats the request to the next owner.
func (r *Room) enforceRestriction(restriction enforcement.Restriction, reply func(wire.AdminReply)) *restrictionRequest {
	// A member without any right acknowledges no change, and no replica serves it.
	restriction.MemberIDs = slices.DeleteFunc(slices.Clone(restriction.MemberIDs), func(id protocol.MemberID) bool {
		record := r.writer.Staged.GetMember(id)
		return record != nil && !record.Rights.HasAny()
	})
	expiryTime := r.loop.Now().Add(wire.AdminTimeout)
	request := &restrictionRequest{Restriction: restriction, reply: reply, expiryTime: expiryTime}
	r.service.restrictionCount++
	request.id = r.getGrant().Incarnation + r.service.restrictionCount
	r.enforcement.requests = append(r.enforcement.requests, request)
	// The write also proves that no later owner has the members, and drops the silent standbys.
	r.writer.StageHeader()
	r.holders.CheckStandbys()
	r.writer.RunAfterCommit(func() {
		if r.isClosed {
			return
		}
		request.isStored = true
		// A client acknowledges a change of its own entry unasked, and a restriction of everyone need not have one.
		if restriction.CoversEveryone && !r.isFollower() {
			request.ackRequestTime = r.loop.Now().Add(ackRequestDelay)
		}
		r.enforcement.ledger.ExpediteDismissals()
		r.holders.CheckStandbys()
		r.holders.RequestVersionAcks(restriction.Version)
		r.scheduleEnforcement()
	})
	return request
}

// enforceForAll is enforceRestriction for the staged mutes or blocks of each member that isCovered selects.
func (r *Room) enforceForAll(isCovered func(*roster.Record) bool, reply func(wire.AdminReply)) {
	staged := r.writer.Staged
	restriction := enforcement.Restriction{Version: staged.GetVersion(), CoversEveryone: true}
	// Each change of a member that may publish is sent to every client. A later version may reach none of them.
	if last := staged.FindLastChange(func(change *roster.Change) bool { return roster.Viewer{}.Receives(change) && !change.Record.IsWaiting }); last != nil {
		restriction.Version = last.Version
	}
	for _, record := range staged.ListRecords() {
		// An outdated replica may lack a demotion.
		if (record.Rights.CanPublish || record.DemotedRights.CanPublish) && isCovered(record) {
			restriction.MemberIDs = append(restriction.MemberIDs, record.ID)
		}
	}
	r.enforceRestriction(restriction, reply)
}

// enforceAbsence answers a restriction that has no member with ErrorNotFound, once the leaves that it covers are enforced.
func (r *Room) enforceAbsence(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	if !r.admitResult(request, request.NewAbsenceError(), reply) {
		return
	}
	r.stageResult(request, roster.CallResult{Version: r.writer.Staged.GetVersion(), WasAbsent: true})
	restriction := enforcement.Restriction{Version: r.writer.Staged.GetVersion(), CoversEveryone: true}
	if request.GetRestrictedIdentity() != "" {
		restriction = newRestriction(request, restriction.Version)
	}
	r.enforceRestriction(restriction, replyAbsence(request, reply))
}

// scheduleEnforcement lets the acknowledgements of one loop iteration share an evaluation.
// Without a waiting request, the next maintenance does it, so that they also share a write.
func (r *Room) scheduleEnforcement() {
	if len(r.enforcement.requests) > 0 {
		r.enforcement.timer.SetNoLaterThan(r.loop.Now())
	}
}

// AdvanceEnforcement executes the ledger's output, and answers the requests.
func (r *Room) AdvanceEnforcement() {
	config, state := &r.service.config, &r.enforcement
	if state.ledger == nil || r.isClosed {
		return
	}
	for _, grant := range state.ledger.ListDroppedGrants() {
		if config.TrackRetirement(grant) {
			state.ledger.HandleGrantEnd(grant)
			r.writer.HandleGrantEnd(grant)
		}
	}
	output := state.ledger.TakeOutput(r.loop.Now())
	if output.NeedsWrite {
		r.writer.StageHeader()
	}
	for _, grant := range output.Dismissals {
		config.SendDismissal(&wire.Dismissal{Room: r.name, Grant: grant, Owner: r.getGrant()})
	}
	var waiting []*restrictionRequest
	for _, request := range state.requests {
		if isAnswered := r.answerRequest(request); !isAnswered && r.loop.Now() < request.expiryTime {
			waiting = append(waiting, request)
			r.requestAcksIfDue(request)
		}
	}
	state.requests = waiting
}

// answerRequest sends the reply that is due to request, if any, and reports whether that is its last.
func (r *Room) answerRequest(request *restrictionRequest) (isAnswered bool) {
	if !request.isStored {
		return false
	}
	ledger, now := r.enforcement.ledger, r.loop.Now()
	sections := r.host.CheckSections(wire.SectionRestriction{
		ID: request.id, MemberIDs: ledger.ListUnapplied(request.Restriction),
		Identities: request.Identities, CoversEveryone: request.CoversEveryone,
	}, request.MemberIDs)
	switch {
	// The appointment of standbys that are to keep a copy of the restriction is awaited too.
	case sections.IsEnforced && !r.holders.IsAppointing() && ledger.IsEnforced(request.Restriction):
		request.reply(wire.AdminReply{Enforcement: &wire.Enforcement{IsEnforced: true}})
		return true
	case now >= request.progressTime:
		request.progressTime = now.Add(progressInterval)
		pending := slices.Concat(ledger.ListPending(request.Restriction), sections.Pending)
		slices.Sort(pending)
		request.reply(wire.AdminReply{Enforcement: &wire.Enforcement{Pending: slices.Compact(pending)}})
	}
	return false
}

// requestAcksIfDue repeats the confirmation of each connection whose Applied request may need. A client answers every
// confirmed Joined with one, so this costs no roster change.
func (r *Room) requestAcksIfDue(request *restrictionRequest) {
	ledger := r.enforcement.ledger
	if request.ackRequestTime == 0 {
		return
	}
	if r.loop.Now() < request.ackRequestTime && len(ledger.ListDroppedGrants()) == 0 {
		r.enforcement.timer.SetNoLaterThan(request.ackRequestTime)
		return
	}
	request.ackRequestTime = 0
	eventloop.VisitInSteps(r.loop, ledger.ListUnapplied(request.Restriction), func(id protocol.MemberID) {
		if m := r.members.Get(id); !r.isClosed && m != nil && m.attachment != nil && m.attachment.isConfirmed {
			m.sendConfirmation()
		}
	}, nil)
}

// HandleHolderAck takes the roster version that the replica with grant has reached.
func (r *Room) HandleHolderAck(grant roster.Grant, version uint64) {
	if r.writer != nil {
		r.enforcement.ledger.HandleHolderAck(grant, version)
		r.writer.HandleHolderAck(grant, version)
		r.scheduleEnforcement()
	}
}

// HandleGrantEnd takes the proof that a dropped holder serves no client any more. The roster must be loaded.
func (r *Room) HandleGrantEnd(grant roster.Grant) {
	r.enforcement.ledger.HandleGrantEnd(grant)
	r.writer.HandleGrantEnd(grant)
	r.scheduleEnforcement()
}

// HasWaitingRestriction reports whether a request of the server API awaits its enforcement.
func (r *Room) HasWaitingRestriction() bool { return len(r.enforcement.requests) > 0 }

// HasStoredRestriction reports whether such a request has committed.
func (r *Room) HasStoredRestriction() bool {
	return slices.ContainsFunc(r.enforcement.requests, func(request *restrictionRequest) bool { return request.isStored })
}

// recordMemberAck takes a client's acknowledgement. The roster must be loaded.
func (r *Room) recordMemberAck(applied *wire.Applied) {
	committed, ledger, id := r.writer.Committed, r.enforcement.ledger, applied.MemberID
	// A member ID can be issued again after a loss of the store, but not with the same RequestID.
	if member := committed.GetMember(id); member != nil {
		if member.RequestID == applied.RequestID {
			ledger.HandleMemberAck(id, applied.RosterVersion)
		}
	} else if applied.HasLeft {
		if leave := committed.FindLeave(id); leave == nil {
			ledger.HandleLeaveAck(id)
		} else if leave.Record.RequestID == applied.RequestID {
			r.recordLeaveAck(&leave.Record)
		}
	}
	r.scheduleEnforcement()
}

// recordLeaveAck takes a former member whose client has requested or acknowledged its leave.
func (r *Room) recordLeaveAck(record *roster.Record) {
	r.enforcement.ledger.HandleLeaveAck(record.ID)
	if record.Section != r.sectionIndex {
		r.host.HandleLeaveAck(record)
	}
}
