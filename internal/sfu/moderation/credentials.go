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
		change.GetAge(now) >= roster.Retention || change.Version <= writer.GetEndVersion() || writer.IsTokenRevoked(&change.Record) {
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
	// A member that has slept through the meeting's timeout joins the next one, as a new member.
	isReturn := request.continues(previous) && (previous.endVersion > startVersion || previous.reason == protocol.LeaveTimeout)
	if request.IsExpired && !isReturn {
		return nil, record.Token.CheckExpiry(time.UnixMilli(record.Token.ExpiryMillis))
	}
	if request.IsInvitation() && !isReturn {
		// The identity's latest member may be another holder of the link.
		previous = membership{}
		if id := request.PreviousID; id != 0 {
			previous = findMembership(writer, id, func() *roster.Change { return staged.FindLeave(id) }, request.Time)
		}
		if !request.continues(previous) {
			previous = membership{}
		}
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

// continues reports whether the request has the return token and the access token of previous.
func (r *JoinRequest) continues(previous membership) bool {
	member := previous.record
	return member != nil && member.ID == r.PreviousID && member.RequestID == r.PreviousRequestID &&
		member.Identity == r.Record.Identity && member.HasSameToken(&r.Record)
}

// mayReplace reports whether record, of a further holder of an invitation, takes nothing from the identity's present member.
func (r *JoinRequest) mayReplace(staged *roster.State, record *roster.Record) bool {
	present := staged.GetMember(staged.FindIdentity(record.Identity))
	return present == nil || r.IsPresentLeaving || r.HasPresentQuit && present.IsWaiting == record.IsWaiting
}
