package control

import (
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
)

// progressInterval spaces the reports of a restriction's pending identities to its gateway.
const progressInterval = maintenanceInterval / 2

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
	reply    func(wire.AdminReply)
	isStored bool
	// expiryTime is when its gateway has stopped waiting, and progressTime when it is next told what is pending.
	expiryTime, progressTime eventloop.Time
}

// loadEnforcement continues the exposure records of the claimed header.
func (r *room) loadEnforcement() {
	header := r.writer.GetHeader()
	ledger := enforcement.New(r.writer.Committed, header.Exposure, header.ListStandbys())
	r.enforcement = roomEnforcement{ledger: ledger, timer: r.node.loop.NewTimer(r.advanceEnforcement)}
	r.writer.BuildExposure = ledger.PrepareWrite
	r.writer.HandleWrite = func() {
		ledger.HandleCommit()
		r.scheduleEnforcement()
	}
	for _, link := range r.standbys.ListLinks() {
		// The previous owner may have dropped an adopted standby just before its failure.
		if link.IsDropped() {
			link.MarkDeclined()
		}
		r.handleVersionAck(link.Grant, link.GetAckedVersion())
	}
}

// enforceRestriction tells reply when the staged restriction is stored, and when it is enforced.
// It does neither if the room closes first. The gateway then repeats the request to the next owner.
func (r *room) enforceRestriction(restriction enforcement.Restriction, reply func(wire.AdminReply)) {
	expiryTime := r.node.loop.Now().Add(wire.AdminTimeout)
	request := &restrictionRequest{Restriction: restriction, reply: reply, expiryTime: expiryTime}
	r.enforcement.requests = append(r.enforcement.requests, request)
	// The write also proves that no later owner has the members, and drops the silent standbys.
	r.writer.StageHeader()
	r.standbys.CheckStandbys()
	r.writer.RunAfterCommit(func() {
		if r.isClosed {
			return
		}
		request.isStored = true
		r.enforcement.ledger.ExpediteDismissals()
		r.standbys.CheckStandbys()
		r.standbys.RequestVersionAcks(restriction.Version)
		r.scheduleEnforcement()
	})
}

// scheduleEnforcement lets the acknowledgements of one loop iteration share an evaluation.
// Without a waiting request, the next maintenance does it, so that they also share a write.
func (r *room) scheduleEnforcement() {
	if len(r.enforcement.requests) > 0 {
		r.enforcement.timer.SetNoLaterThan(r.node.loop.Now())
	}
}

// advanceEnforcement executes the ledger's output, and answers the requests.
func (r *room) advanceEnforcement() {
	n, state := r.node, &r.enforcement
	if state.ledger == nil || r.isClosed {
		return
	}
	for _, grant := range state.ledger.ListDroppedGrants() {
		if n.trackRetirement(grant) {
			state.ledger.HandleGrantEnd(grant)
		}
	}
	output := state.ledger.TakeOutput(n.loop.Now())
	if output.NeedsWrite {
		r.writer.StageHeader()
	}
	for _, grant := range output.Dismissals {
		n.sendDismissal(&wire.Dismissal{Room: r.key.Name, Grant: grant, Owner: n.newGrant(r.key.Epoch)})
	}
	var waiting []*restrictionRequest
	for _, request := range state.requests {
		if isAnswered := r.answerRequest(request); !isAnswered && n.loop.Now() < request.expiryTime {
			waiting = append(waiting, request)
		}
	}
	state.requests = waiting
}

// answerRequest sends the reply that is due to request, if any, and reports whether that is its last.
func (r *room) answerRequest(request *restrictionRequest) (isAnswered bool) {
	ledger, now := r.enforcement.ledger, r.node.loop.Now()
	switch {
	case !request.isStored:
	// The appointment of standbys that are to keep a copy of the restriction is awaited too.
	case !r.standbys.IsAppointing() && ledger.IsEnforced(request.Restriction):
		request.reply(wire.AdminReply{Enforcement: &wire.Enforcement{IsEnforced: true}})
		return true
	case now >= request.progressTime:
		request.progressTime = now.Add(progressInterval)
		request.reply(wire.AdminReply{Enforcement: &wire.Enforcement{Pending: ledger.ListPending(request.Restriction)}})
	}
	return false
}

// handleVersionAck takes the roster version that the replica with grant has reached.
func (r *room) handleVersionAck(grant roster.Grant, version uint64) {
	if r.writer != nil {
		r.enforcement.ledger.HandleHolderAck(grant, version)
		r.scheduleEnforcement()
	}
}

// recordMemberAck takes a client's acknowledgement. The roster must be loaded.
func (r *room) recordMemberAck(applied *wire.Applied) {
	committed, ledger, id := r.writer.Committed, r.enforcement.ledger, applied.MemberID
	// A member ID can be issued again after a loss of the store, but not with the same RequestID.
	if member := committed.GetMember(id); member != nil {
		if member.RequestID == applied.RequestID {
			ledger.HandleMemberAck(id, applied.RosterVersion)
		}
	} else if applied.HasLeft {
		if leave := committed.FindLeave(id); leave == nil || leave.Record.RequestID == applied.RequestID {
			ledger.HandleLeaveAck(id)
		}
	}
	r.scheduleEnforcement()
}

// trackRetirement asks to be kept informed of the process that holds grant, and reports whether it is known to be retired.
func (n *Node) trackRetirement(grant roster.Grant) (isRetired bool) {
	process := registry.Process{Address: grant.Address, Incarnation: grant.Incarnation}
	n.retirements.Track(process)
	return n.retirements.IsRetired(process)
}
