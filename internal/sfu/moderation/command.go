package moderation

import (
	"cmp"
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// MaxOverrides bounds the identities whose rights or blocks one meeting changes individually. A snapshot carries every
// roster.Override.
const MaxOverrides = 1024

// Operation stages one command whose action SetsState.
type Operation struct {
	Writer *roster.Writer
	ID     roster.CommandID
	// GetDataIndex returns the index of the room's last accepted data message.
	GetDataIndex func() uint64
}

// IsForAll reports whether StageForMember must follow StageFirstChange, for each member.
func (o Operation) IsForAll() bool {
	switch o.ID.Command.Action {
	case protocol.ActionBlockAll, protocol.ActionUnblockAll, protocol.ActionAdmitAll, protocol.ActionLowerAllHands:
		return true
	default:
		return false
	}
}

// getMutedSources returns those that the command turns off.
func (o Operation) getMutedSources() protocol.Publishing {
	switch command := &o.ID.Command; {
	case command.Action == protocol.ActionBlock, command.Action == protocol.ActionBlockAll:
		return command.Sources
	case command.Action == protocol.ActionDemote && command.Rights.CanPublish:
		return protocol.GetAllSources()
	default:
		return protocol.Publishing{}
	}
}

// StageFirstChange stages the change of the command's member or of the Meeting, or stages nothing and returns a refusal.
// The caller has checked the sender's right, and that the log has no change of the command.
func (o Operation) StageFirstChange() (refusal *protocol.Error) {
	o.Writer.StageCommand(o.ID, func() {
		if o.ID.Command.Action.GetSpec().TakesIdentity {
			refusal = o.stageMemberChange()
		} else {
			refusal = o.stageMeetingChange()
		}
	})
	return refusal
}

func (o Operation) stageMeetingChange() *protocol.Error {
	staged, command := o.Writer.Staged, &o.ID.Command
	// Released clients know only changes of members, so an unchanged member carries that of the Meeting.
	carrier := staged.GetMember(o.ID.SenderID)
	if carrier == nil {
		if staged.GetMemberCount() == 0 {
			return &protocol.Error{Code: protocol.ErrorNotFound, Message: "the room has no members"}
		}
		carrier = staged.ListRecords()[0]
	}
	meeting := staged.GetMeeting()
	meeting.Version = staged.GetVersion() + 1
	switch command.Action {
	case protocol.ActionLock, protocol.ActionUnlock:
		meeting.IsLocked = command.Action == protocol.ActionLock
	case protocol.ActionEnableWaitingRoom, protocol.ActionDisableWaitingRoom:
		meeting.HasWaitingRoom = command.Action == protocol.ActionEnableWaitingRoom
	case protocol.ActionBlockAll, protocol.ActionUnblockAll:
		meeting.UnblockVersions = meeting.GetUnblockVersions()
		meeting.BlockedSources = setSources(meeting.BlockedSources, command.Sources, command.Action == protocol.ActionBlockAll)
		meeting.BlockVersions.SetVersion(command.Sources, meeting.Version)
	case protocol.ActionStartRecording, protocol.ActionStopRecording:
		setRecording(&meeting, command.Action)
	case protocol.ActionSetRoomAttributes:
		meeting.Attributes = meeting.Attributes.ApplyPatch(command.Attributes)
		if refusal := meeting.Attributes.CheckSize(protocol.MaxRoomAttributeBytes); refusal != nil {
			return refusal
		}
	}
	o.Writer.SetNextMeeting(meeting)
	o.Writer.StageUpdate(*carrier)
	return nil
}

func (o Operation) stageMemberChange() (refusal *protocol.Error) {
	staged, command := o.Writer.Staged, &o.ID.Command
	targetID := o.ID.SenderID
	if command.Identity != "" {
		targetID = staged.FindIdentity(command.Identity)
	}
	if targetID == 0 {
		return &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf("the room has no member with identity %q", command.Identity)}
	}
	record := *staged.GetMember(targetID)
	switch command.Action {
	case protocol.ActionRaiseHand:
		record.HandVersion = cmp.Or(record.HandVersion, staged.GetVersion()+1)
	case protocol.ActionLowerHand:
		record.HandVersion = 0
	case protocol.ActionSetAttributes:
		record.Attributes = record.Attributes.ApplyPatch(command.Attributes)
		refusal = record.Attributes.CheckSize(protocol.MaxMemberAttributeBytes)
	case protocol.ActionAdmit:
		admitRecord(&record)
	default:
		refusal = o.stageOverride(&record)
	}
	if refusal == nil {
		o.stageRecord(record, o.getMutedSources())
	}
	return refusal
}

// StageForAbsentIdentity applies a demotion or a block to the Override of an identity without a member.
// It stages a change, of the sender's unchanged record, only for the command of a member.
func (o Operation) StageForAbsentIdentity() (refusal *protocol.Error) {
	o.Writer.StageCommand(o.ID, func() {
		// The rights of its next token are unknown.
		record := roster.Record{Member: protocol.Member{Identity: o.ID.Command.Identity}, Rights: protocol.GetDefaultRights()}
		refusal = o.stageOverride(&record)
		if sender := o.Writer.Staged.GetMember(o.ID.SenderID); refusal == nil && sender != nil {
			o.Writer.StageUpdate(*sender)
		}
	})
	return refusal
}

// stageOverride applies a promotion, demotion, block or unblock to record and to its identity.
func (o Operation) stageOverride(record *roster.Record) *protocol.Error {
	writer, command, meeting := o.Writer, &o.ID.Command, o.Writer.Staged.GetMeeting()
	override, rights := writer.GetOverride(record.Identity, meeting.StartVersion), getRights(record)
	switch command.Action {
	case protocol.ActionPromote:
		override.PromotedRights, override.DemotedRights = override.PromotedRights.Union(command.Rights), override.DemotedRights.Subtract(command.Rights)
		rights, record.DemotedRights = rights.Union(command.Rights), record.DemotedRights.Subtract(command.Rights)
		if command.Rights.IsHost {
			record.IsWaiting, record.BlockedSources = false, getBlockedSources(meeting, override, true)
		}
	case protocol.ActionDemote:
		override.PromotedRights, override.DemotedRights = override.PromotedRights.Subtract(command.Rights), override.DemotedRights.Union(command.Rights)
		rights, record.DemotedRights = rights.Subtract(command.Rights), record.DemotedRights.Union(command.Rights)
		if !rights.HasAny() {
			return &protocol.Error{Code: protocol.ErrorBadRequest, Message: "the demotion would leave the member no right; use remove"}
		}
		if command.Rights.IsHost {
			record.BlockedSources = record.BlockedSources.Union(getBlockedSources(meeting, override, false))
		}
	default:
		isBlocked := command.Action == protocol.ActionBlock
		override.BlockedSources = setSources(override.BlockedSources, command.Sources, isBlocked)
		override.BlockVersions.SetVersion(command.Sources, writer.Staged.GetVersion()+1)
		record.BlockedSources = setSources(record.BlockedSources, command.Sources, isBlocked)
	}
	if override.Serial == 0 && writer.CountOverrides(meeting.StartVersion) >= MaxOverrides {
		message := fmt.Sprintf("the meeting has changed the rights or blocks of %d identities, which is the limit", MaxOverrides)
		return &protocol.Error{Code: protocol.ErrorRateLimited, Message: message}
	}
	setRights(record, rights)
	writer.StageOverride(record.Identity, override)
	return nil
}

// StageForMember brings the member with id up to a command for all, whose first change has firstVersion.
// It stages nothing if the member is there already, or has left.
func (o Operation) StageForMember(id protocol.MemberID, firstVersion uint64) (isStaged bool) {
	staged, command := o.Writer.Staged, &o.ID.Command
	present := staged.GetMember(id)
	if present == nil {
		return false
	}
	record := *present
	switch command.Action {
	case protocol.ActionAdmitAll:
		if uint64(id) < firstVersion {
			admitRecord(&record)
		}
	case protocol.ActionLowerAllHands:
		if record.HandVersion < firstVersion {
			record.HandVersion = 0
		}
	default:
		meeting := staged.GetMeeting()
		blocked := getBlockedSources(meeting, o.Writer.GetOverride(record.Identity, meeting.StartVersion), getRights(&record).IsHost)
		if command.Action == protocol.ActionBlockAll {
			record.BlockedSources = record.BlockedSources.Union(command.Sources.Intersect(blocked))
		} else {
			record.BlockedSources = record.BlockedSources.Subtract(command.Sources.Subtract(blocked))
		}
	}
	if isStaged = record != *present; isStaged {
		o.stageRecord(record, protocol.Publishing{})
	}
	return isStaged
}

// stageRecord stages record, with a mute of mutedSources and of those that it newly blocks.
func (o Operation) stageRecord(record roster.Record, mutedSources protocol.Publishing) {
	previous, version := o.Writer.Staged.GetMember(record.ID), o.Writer.Staged.GetVersion()+1
	if !previous.Rights.HasAny() && record.Rights.HasAny() {
		record.Admission = roster.Admission{Version: version, DataIndex: o.GetDataIndex()}
	}
	if record.Rights.IsHost != previous.Rights.IsHost && o.Writer.Staged.HasWaitingGuests() {
		record.SnapshotVersion = version
	}
	record.UpdateAudience(version)
	o.Writer.StageUpdate(record.ApplyMute(mutedSources.Union(record.BlockedSources.Subtract(previous.BlockedSources)), version))
}

func admitRecord(record *roster.Record) {
	if record.IsWaiting {
		record.IsWaiting, record.Rights = false, record.GetListedRights()
	}
}

// setSources returns sources with each of selected set to isOn.
func setSources(sources, selected protocol.Publishing, isOn bool) protocol.Publishing {
	if isOn {
		return sources.Union(selected)
	}
	return sources.Subtract(selected)
}
