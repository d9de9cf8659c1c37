package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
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
	case request.NeedsCoverage:
		reply(wire.AdminReply{Coverage: n.measureCoverage()})
	case request.Action == wire.AdminListTakeovers:
		reply(wire.AdminReply{Takeovers: slices.Clone(n.takeovers.recent)})
	case r == nil:
		n.denyRoom(address, request.Room, request.Epoch)
	default:
		r.runAfterLoad(func() { r.handleAdminRequest(request, reply) })
	}
}

func (r *room) handleAdminRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	switch {
	case r.proof.hasLostClients:
		reply(wire.AdminReply{Error: newCutOffError()})
	case request.IsAbsenceCheck:
		r.runAfterRemoval(request.MemberID, reply)
	case request.Action == wire.AdminFindJoin:
		r.findJoin(request, reply)
	case request.Action == wire.AdminCancelJoin:
		r.commitCancellation(request.Identity, request.RequestID, func(err *protocol.Error) { reply(wire.AdminReply{Error: err}) })
	case (request.Action == wire.AdminEndRoom || request.Action == wire.AdminRemove) && r.isArrivalAwaited(request.MemberID):
		r.node.loop.RunAfter(maintenanceInterval, func() {
			// A new owner gets the request again from the gateway.
			if !r.isClosed {
				r.handleAdminRequest(request, reply)
			}
		})
	case request.Action == wire.AdminEndRoom:
		// An end leaves no session that would show a takeover.
		r.runAfterStandbyEvidence(maxDepartureDelay, func() {
			r.stageEnd(request)
			r.runAfterRemoval(request.MemberID, reply)
		})
	case request.Action == wire.AdminRemove:
		r.runAfterStandbyEvidence(0, func() {
			r.stageRemoval(request)
			r.runAfterRemoval(request.MemberID, reply)
		})
	case request.Action == wire.AdminMute:
		r.muteIdentity(request, reply)
	case request.Action == wire.AdminGetStats:
		r.queryIdentityStats(request, reply)
	default:
		reply(wire.AdminReply{Error: &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf("action %d is unknown", request.Action)}})
	}
}

// findRequestedRecord returns the record of request.MemberID, who may have left. If the log lacks it, only Identity is set.
func (r *room) findRequestedRecord(request *wire.AdminRequest) *roster.Record {
	if record := r.writer.Staged.GetMember(request.MemberID); record != nil {
		return record
	}
	if leave := r.writer.Staged.FindLeave(request.MemberID); leave != nil {
		return &leave.Record
	}
	return &roster.Record{Member: protocol.Member{Identity: request.Identity}}
}

// findAppliedChange returns the first change after request.RosterVersion that satisfies isEffect, or nil. An earlier delivery of
// request or a concurrent request has staged it. In both cases it commits while request is in progress, so it is the linearization point.
func (r *room) findAppliedChange(request *wire.AdminRequest, isEffect func(*roster.Change) bool) *roster.Change {
	if request.RosterVersion == 0 {
		return nil
	}
	return r.writer.Staged.FindChangeAfter(request.RosterVersion, isEffect)
}

// stageEnd removes every member, unless request has emptied the room before. An earlier owner may have committed only some of its leaves.
func (r *room) stageEnd(request *wire.AdminRequest) {
	applied := r.findAppliedChange(request, func(change *roster.Change) bool { return change.Reason == protocol.LeaveRoomEnded })
	if applied != nil && r.writer.Staged.WasEmptySince(applied.Version) {
		return
	}
	for _, record := range r.writer.Staged.ListRecords() {
		r.writer.StageLeave(record.ID, protocol.LeaveRoomEnded)
	}
}

// muteIdentity mutes the identity's member, who may have joined again since the gateway read the roster, unless request has taken effect.
func (r *room) muteIdentity(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged, identity := r.writer.Staged, r.findRequestedRecord(request).Identity
	applied := r.findAppliedChange(request, func(change *roster.Change) bool {
		record := &change.Record
		return record.Identity == identity && record.ApplyMute(request.Sources, change.Version).MuteVersions == record.MuteVersions
	})
	switch present := staged.GetMember(staged.FindIdentity(identity)); {
	case applied != nil:
		r.runAfterRemoval(applied.Record.ID, reply)
	case present != nil:
		// A source that is off gets a version too, since a request to turn it on may be in flight.
		r.writer.StageUpdate(present.ApplyMute(request.Sources, staged.GetVersion()+1))
		r.runAfterRemoval(present.ID, reply)
	default:
		// The leave may be uncommitted, or a later owner may have the identity.
		r.writer.StageHeader()
		r.writer.RunAfterCommit(func() { reply(newAbsenceReply(request)) })
	}
}

// queryIdentityStats answers for the identity's committed member, who may have joined again since the gateway read the roster.
func (r *room) queryIdentityStats(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	identity := r.findRequestedRecord(request).Identity
	sendReply := func() {
		if m := r.members.Get(r.writer.Committed.FindIdentity(identity)); m != nil {
			m.queryStats(func(stats wire.MemberStats) { reply(wire.AdminReply{Stats: stats}) })
		} else {
			reply(newAbsenceReply(request))
		}
	}
	if r.writer.Committed.FindIdentity(identity) != 0 {
		sendReply()
		return
	}
	// The store's reply to the join may be in flight, or a later owner may have the identity.
	r.writer.StageHeader()
	r.writer.RunAfterCommit(sendReply)
}

func newAbsenceReply(request *wire.AdminRequest) wire.AdminReply {
	return wire.AdminReply{Error: &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf("member %d has left room %q", request.MemberID, request.Room)}}
}

// stageRemoval revokes the identity's tokens, and removes its member, who may have joined again since the gateway read the roster.
func (r *room) stageRemoval(request *wire.AdminRequest) {
	staged, record := r.writer.Staged, r.findRequestedRecord(request)
	r.writer.StageRemoval(roster.NewRemoval(record.Identity, record.Token, cmp.Or(request.WallTime, r.node.loop.GetWallTime()).ToStandard().UnixMilli()))
	if present := staged.GetMember(staged.FindIdentity(record.Identity)); present != nil && r.writer.IsTokenRevoked(present) {
		r.writer.StageLeave(present.ID, protocol.LeaveRemoved)
	}
	r.writer.StageLeave(request.MemberID, protocol.LeaveRemoved)
}

// runAfterRemoval confirms once the staged leaves and mutes are committed, and every
// standby that could take over has applied them or has lost its grant. id is that of the only member concerned, or 0.
func (r *room) runAfterRemoval(id protocol.MemberID, reply func(wire.AdminReply)) {
	loop := r.node.loop
	r.proof.removalTime = loop.Now()
	r.queryRivals(r.proof.rivals.unobserved)
	r.updateRivalRecord()
	waitForExpiry := func(isAcknowledged bool) {
		delay := max(0, r.grantExpiryTime.Sub(loop.Now()))
		if !isAcknowledged || slices.ContainsFunc(r.listAffectedIDs(id), r.proof.rivals.unobserved.mayServeMember) {
			delay = grantLifetime
		}
		loop.RunAfter(delay, func() {
			// A room that has been released meanwhile gets no maintenance.
			r.updateRivalRecord()
			switch {
			// A new owner gets the request again from the gateway.
			case r.isClosed && !r.isEmpty():
			case r.mayHaveRival(r.listAffectedIDs(id)...):
				reply(wire.AdminReply{Error: protocol.NewUnavailableError("the change is stored, but a node beyond a partition may still serve the room without it")})
			default:
				reply(wire.AdminReply{})
			}
		})
	}
	// The write also proves that no later owner has the member.
	r.writer.StageHeader()
	r.runAfterReplicatedCommit(waitForExpiry)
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
