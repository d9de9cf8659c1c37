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
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// Join is the decision on a join that may be staged.
type Join struct {
	Record roster.Record
	// newMeeting is nil unless the join starts a meeting.
	newMeeting *roster.Meeting
}

// DecideJoin returns the Join for request. A refusal holds once the staged changes commit.
func DecideJoin(writer *roster.Writer, request JoinRequest) (Join, *protocol.Error) {
	join, meeting := Join{Record: request.Record}, writer.Staged.GetMeeting()
	if writer.HasMeetingEnded(request.Time) {
		meeting = roster.Meeting{StartVersion: writer.Staged.GetVersion()}
		join.newMeeting = &meeting
	}
	previous, refusal := checkCredentials(writer, &request, meeting.StartVersion)
	if refusal != nil {
		return Join{}, refusal
	}
	record, mustWait := &join.Record, request.Record.IsWaiting
	override := writer.GetOverride(record.Identity, meeting.StartVersion)
	promoted := override.PromotedRights
	if request.IsInvitation() {
		// Every holder of the link has its identity, so the promotion belongs to the client.
		promoted = promoted.Subtract(promoted.Subtract(getRights(cmp.Or(previous, &roster.Record{}))))
	}
	rights := record.Rights.Union(promoted).Subtract(override.DemotedRights)
	if previous != nil {
		record.HandVersion, record.Attributes = previous.HandVersion, previous.Attributes
		record.InheritsAdmission = previous.IsAdmitted() || mustWait && !previous.IsWaiting && previous.HasSameToken(record)
	}
	switch {
	case rights.IsHost, record.IsRecorder(), record.InheritsAdmission:
		record.IsWaiting = false
	case previous != nil:
		record.IsWaiting = mustWait || previous.IsWaiting && (meeting.HasWaitingRoom || meeting.IsLocked)
	case meeting.IsLocked:
		return Join{}, &protocol.Error{Code: protocol.ErrorRoomLocked, Message: "a host has locked the room"}
	default:
		record.IsWaiting = mustWait || meeting.HasWaitingRoom
	}
	if request.IsInvitation() && !request.mayReplace(writer.Staged, record, previous) {
		return Join{}, &protocol.Error{Code: protocol.ErrorForbidden, Message: "another client is in the room with this invitation"}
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

// setRights lists rights in record, and applies them unless it is waiting.
func setRights(record *roster.Record, rights protocol.Rights) {
	record.IsHost, record.MissingRights = rights.IsHost, protocol.GetDefaultRights().Subtract(rights)
	if record.Rights = rights; record.IsWaiting {
		record.Rights = protocol.Rights{}
	}
}

// getRights inverts setRights.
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
