// Package moderation decides what hosts and the server API change in a meeting: rights, blocked sources, hands,
// attributes, the lock and the waiting room. It stages roster changes, and knows nothing of connections or media.
//
// Invariants:
//   - Every accepted command stages a change that names it, also if it changes no value. So any later owner recognizes
//     its repetition, which would otherwise undo a later command.
//   - A command for all members first changes the roster.Meeting. Its changes of members depend only on that change
//     and on the present state, so any owner can complete them.
//   - A record's Publishing never has one of its forbidden sources.
//   - An identity that joins again in the same meeting keeps its state: rights and blocks through its roster.Override,
//     and its admission, hand and attributes through its previous record.
package moderation

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// MeetingTimeout is how long an empty room keeps its meeting. It outlasts the reload of its only member.
// A longer one keeps more later meetings out of a room that was left locked.
const MeetingTimeout = 2 * time.Minute

// Join is the decision on a join that may be staged.
type Join struct {
	Record roster.Record
	// newMeeting is nil unless the join starts a meeting in a room that has the state of an earlier one.
	newMeeting *roster.Meeting
}

// DecideJoin returns the Join for request, which has the rights of its token, and its MustWait as IsWaiting.
// A refusal holds once the staged changes commit.
func DecideJoin(writer *roster.Writer, request roster.Record, now eventloop.WallTime) (Join, *protocol.Error) {
	join, meeting := Join{Record: request}, writer.Staged.GetMeeting()
	if hasMeetingEnded(writer, now) {
		meeting = roster.Meeting{StartVersion: writer.Staged.GetVersion()}
		join.newMeeting = &meeting
	}
	record, override := &join.Record, writer.GetOverride(request.Identity, meeting.StartVersion)
	rights := request.Rights.Union(override.PromotedRights).Subtract(override.DemotedRights)
	previous := findPreviousRecord(writer.Staged, request.Identity, meeting.StartVersion)
	if previous != nil {
		record.HandVersion, record.Attributes = previous.HandVersion, previous.Attributes
	}
	switch {
	case rights.IsHost, request.IsRecorder():
		record.IsWaiting = false
	case previous != nil:
		record.IsWaiting = previous.IsWaiting && (request.IsWaiting || meeting.HasWaitingRoom || meeting.IsLocked)
	case meeting.IsLocked:
		return Join{}, &protocol.Error{Code: protocol.ErrorRoomLocked, Message: "a host has locked the room"}
	default:
		record.IsWaiting = request.IsWaiting || meeting.HasWaitingRoom
	}
	setRights(record, rights)
	record.UpdateAudience(0)
	record.DemotedRights, record.BlockedSources = override.DemotedRights, getBlockedSources(meeting, override, rights.IsHost)
	withheld := record.Publishing.Intersect(record.GetForbiddenSources())
	record.Publishing, record.WithheldSources = record.Publishing.Subtract(withheld), withheld
	return join, nil
}

// Stage adds the member to section, and returns its ID. Nothing may have been staged since DecideJoin.
func (j Join) Stage(writer *roster.Writer, section int) protocol.MemberID {
	if j.newMeeting != nil {
		writer.SetNextMeeting(*j.newMeeting)
	}
	j.Record.Section = section
	return writer.StageJoin(j.Record)
}

// hasMeetingEnded reports whether the room is empty since an end or for MeetingTimeout, and may hold state of that meeting.
func hasMeetingEnded(writer *roster.Writer, now eventloop.WallTime) bool {
	switch staged, log := writer.Staged, writer.Staged.GetLog(); {
	case staged.GetMemberCount() > 0:
		return false
	case len(log) == 0:
		return staged.GetMeeting().Version != 0 || writer.CountOverrides(staged.GetMeeting().StartVersion) > 0
	default:
		last := &log[len(log)-1]
		return last.Reason == protocol.LeaveRoomEnded || now.ToStandard().Sub(last.Time.ToStandard()) >= MeetingTimeout
	}
}

// findPreviousRecord returns the present member of identity, or its latest one in the log unless that was removed, or nil.
func findPreviousRecord(staged *roster.State, identity string, startVersion uint64) *roster.Record {
	if present := staged.GetMember(staged.FindIdentity(identity)); present != nil {
		return present
	}
	leave := staged.FindIdentityLeave(identity)
	if leave == nil || leave.Version <= startVersion || leave.Reason == protocol.LeaveRemoved || leave.Reason == protocol.LeaveRoomEnded {
		return nil
	}
	return &leave.Record
}

// setRights lists rights in record, and applies them unless it is waiting.
func setRights(record *roster.Record, rights protocol.Rights) {
	record.IsHost, record.MissingRights = rights.IsHost, protocol.GetDefaultRights().Subtract(rights)
	if record.Rights = rights; record.IsWaiting {
		record.Rights = protocol.Rights{}
	}
}

// getRights inverts setRights. A record of an earlier release lists no rights.
func getRights(record *roster.Record) protocol.Rights {
	if record.IsWaiting {
		return record.GetListedRights()
	}
	return record.Rights
}

// getBlockedSources returns the blocks of override that no unblock-all has ended. Unless isHost, it adds those of
// meeting that override has not changed since.
func getBlockedSources(meeting roster.Meeting, override roster.Override, isHost bool) protocol.Publishing {
	own := override.BlockedSources.Intersect(override.BlockVersions.GetLaterSources(meeting.GetUnblockVersions()))
	if isHost {
		return own
	}
	return own.Union(meeting.BlockedSources.Subtract(override.BlockVersions.GetLaterSources(meeting.BlockVersions)))
}

// RevokePromotion precedes the removal of identity, so that a later token gives it only its own rights.
func RevokePromotion(writer *roster.Writer, identity string) {
	if override := writer.GetOverride(identity, writer.Staged.GetMeeting().StartVersion); override.PromotedRights.HasAny() {
		override.PromotedRights = protocol.Rights{}
		writer.StageOverride(identity, override)
	}
}
