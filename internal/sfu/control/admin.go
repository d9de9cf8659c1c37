package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/protocol"
)

// maxAnnouncedEndSize is the largest room whose members are told of each other's leaves at its end.
const maxAnnouncedEndSize = 50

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
	switch request.Action {
	case wire.AdminFindJoin:
		r.findJoin(request, reply)
	case wire.AdminCancelJoin:
		r.commitCancellation(request.Identity, request.RequestID, func(err *protocol.Error) { reply(wire.AdminReply{Error: err}) })
	case wire.AdminEndRoom:
		r.stageEnd(request)
		r.enforceRestriction(enforcement.Restriction{Version: r.writer.Staged.GetVersion(), CoversEveryone: true}, reply)
	case wire.AdminRemove:
		r.stageRemoval(request)
		r.enforceRestriction(newRestriction(request, r.writer.Staged.GetVersion()), reply)
	case wire.AdminMute:
		r.muteIdentity(request, reply)
	case wire.AdminEnforceLeaves:
		r.enforceRestriction(newRestriction(request, r.writer.Staged.GetVersion()), reply)
	case wire.AdminEnforceEnd:
		r.enforceRestriction(enforcement.Restriction{Version: r.writer.Staged.GetVersion(), CoversEveryone: true}, reply)
	case wire.AdminGetStats:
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
	records := r.writer.Staged.ListRecords()
	for _, record := range records {
		r.writer.StageLeave(record.ID, protocol.LeaveRoomEnded)
	}
	if len(records) > maxAnnouncedEndSize {
		r.endVersion = r.writer.Staged.GetVersion()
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
		r.enforceRestriction(newRestriction(request, applied.Version, applied.Record.ID), reply)
	case present != nil:
		// A source that is off gets a version too, since a request to turn it on may be in flight.
		r.writer.StageUpdate(present.ApplyMute(request.Sources, staged.GetVersion()+1))
		r.enforceRestriction(newRestriction(request, staged.GetVersion(), present.ID), reply)
	default:
		r.enforceRestriction(newRestriction(request, staged.GetVersion()), func(result wire.AdminReply) {
			if result.Enforcement.IsEnforced {
				result = newAbsenceReply(request)
			}
			reply(result)
		})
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

// newRestriction returns the restriction at version of the identity of request, whose present members have memberIDs.
func newRestriction(request *wire.AdminRequest, version uint64, memberIDs ...protocol.MemberID) enforcement.Restriction {
	return enforcement.Restriction{Version: version, MemberIDs: memberIDs, Identities: []string{request.Identity}}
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
