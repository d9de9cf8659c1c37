package moderation

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// JoinRequest is what the decision on a join depends on, apart from the roster.
type JoinRequest struct {
	// Record has the rights of the token, and its MustWait as IsWaiting.
	Record roster.Record
	roster.Credentials
	Generation generation.Record
	Time       eventloop.WallTime
	// IsPresentLeaving and HasPresentQuit describe the client of the identity's present member.
	IsPresentLeaving, HasPresentQuit bool
}

// NewInvitation returns the claims of an invitation by the member with hostID, without the room and the identity.
// It carries the waiting room with it, because it outlasts the meeting that has this setting.
func NewInvitation(staged *roster.State, hostID protocol.MemberID) protocol.AccessClaims {
	host := staged.GetMember(hostID)
	return protocol.AccessClaims{
		Rights: host.Rights.Subtract(protocol.Rights{IsHost: true}), MustWait: staged.GetMeeting().HasWaitingRoom,
		Issuer: protocol.Issuer{Identity: host.Identity, RosterVersion: staged.GetVersion(), Inviters: host.Inviters},
	}
}

// membership is a present or recent member. The zero value stands for none.
type membership struct {
	record *roster.Record
	// endVersion is that of the leave, or math.MaxUint64 for a present member.
	endVersion uint64
	reason     protocol.LeaveReason
}

// findMembership returns the member with id, unless a request has removed it, it left over roster.Retention before now,
// or a request has ended a meeting or revoked its token since. leave returns its leave, or nil.
func findMembership(writer *roster.Writer, id protocol.MemberID, leave func() *roster.Change, now eventloop.WallTime) membership {
	if present := writer.Staged.GetMember(id); present != nil {
		return membership{record: present, endVersion: math.MaxUint64}
	}
	change := leave()
	if change == nil || change.Reason == protocol.LeaveRemoved || change.Reason == protocol.LeaveRoomEnded ||
		change.GetAge(now, writer.Clock.GetReading()) >= roster.Retention || change.Version <= writer.GetEndVersion() || writer.IsTokenRevoked(&change.Record) {
		return membership{}
	}
	return membership{&change.Record, change.Version, change.Reason}
}

// checkCredentials checks the token's revocation, generation, age and issuer. It returns the member of the meeting after
// startVersion whose state the join inherits, or nil.
func checkCredentials(writer *roster.Writer, request *JoinRequest, startVersion uint64) (*roster.Record, *protocol.Error) {
	staged, record := writer.Staged, &request.Record
	if writer.IsTokenRevoked(record) {
		return nil, &protocol.Error{
			Code:    protocol.ErrorInvalidToken,
			Message: `the identity was removed from the room or its tokens were revoked, and it needs a token whose "iat" claim is later than that`,
		}
	}
	if refusal := request.Generation.CheckToken(record.Token); refusal != nil {
		return nil, refusal
	}
	previous := findMembership(writer, staged.FindIdentity(record.Identity),
		func() *roster.Change { return staged.FindIdentityLeave(record.Identity) }, request.Time)
	// The identity's latest member may be from a join whose answer the client has missed, or another holder of an invitation.
	own := request.findOwnMembership(writer)
	// A later token supersedes this one. A member that has slept through the meeting's timeout joins the next one, as a new member.
	isReturn := own.record != nil && previous.record != nil && previous.record.HasSameToken(record) &&
		(own.endVersion > startVersion || own.reason == protocol.LeaveTimeout)
	if request.IsExpired && !isReturn {
		return nil, record.Token.CheckExpiry(time.UnixMilli(record.Token.ExpiryMillis))
	}
	if request.IsInvitation() {
		previous = own
	}
	if previous.endVersion <= startVersion {
		previous = membership{}
	}
	if request.IsInvitation() {
		// A guest who was in the meeting when its issuer lost the right stays until a host removes it, and so may reload.
		version := writer.FindInvitationRevocation(request.Issuer)
		if version != 0 && (previous.endVersion <= version || previous.record.IsWaiting) {
			return nil, &protocol.Error{Code: protocol.ErrorInvalidToken, Message: "the host that created the invitation was removed or demoted"}
		}
	}
	return previous.record, nil
}

// findOwnMembership returns the member that has had both the request's return token and its access token.
func (r *JoinRequest) findOwnMembership(writer *roster.Writer) membership {
	if r.PreviousID == 0 || writer.Staged.FindRequest(r.Record.Identity, r.PreviousRequestID) != r.PreviousID {
		return membership{}
	}
	own := findMembership(writer, r.PreviousID, func() *roster.Change { return writer.Staged.FindLeave(r.PreviousID) }, r.Time)
	if own.record == nil || !own.record.HasSameToken(&r.Record) {
		return membership{}
	}
	return own
}

// mayReplace reports whether record, of a holder of an invitation, takes nothing from another holder.
// previous is that client's own earlier member, or nil.
func (r *JoinRequest) mayReplace(staged *roster.State, record, previous *roster.Record) bool {
	switch present := staged.GetMember(staged.FindIdentity(record.Identity)); {
	case present == nil, present == previous, r.IsPresentLeaving:
		return true
	case present.IsWaiting == record.IsWaiting:
		return r.HasPresentQuit
	default:
		return present.IsWaiting && previous != nil
	}
}

// HoldsAdmission reports whether the former member of leave could return where a newcomer would wait or be refused.
func HoldsAdmission(writer *roster.Writer, leave *roster.Change, now eventloop.WallTime) bool {
	meeting := writer.Staged.GetMeeting()
	former := findMembership(writer, leave.Record.ID, func() *roster.Change { return leave }, now)
	return former.endVersion > meeting.StartVersion && (meeting.IsLocked || meeting.HasWaitingRoom || former.record.IsAdmitted())
}

// HoldsPromotion reports whether a member of identity that had joined at version was promoted in the present meeting.
// That outlasts its leave in the log, so a removal, a demotion and a block all find such an identity in its absence.
func HoldsPromotion(writer *roster.Writer, identity string, version uint64, now eventloop.WallTime) bool {
	staged := writer.Staged
	override, leave := writer.GetOverride(identity, staged.GetMeeting().StartVersion), staged.FindIdentityLeave(identity)
	// A restriction in its absence raises override.Version too.
	hasJoinedSince := uint64(staged.FindIdentity(identity)) > version || leave != nil && uint64(leave.Record.ID) > version
	return override.PromotedRights.HasAny() && (override.Version < version || !hasJoinedSince) && !writer.HasMeetingEnded(now)
}
