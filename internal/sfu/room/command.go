package room

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

var allSources = protocol.Publishing{Microphone: true, Camera: true, Screen: true}

func (m *Member) handleCommand(command protocol.Command) {
	r := m.room
	r.RunAfterLoad(func() {
		r.ExecuteCommand(m.State.Record.ID, command, func(err *protocol.Error) {
			if err != nil {
				err.CommandSequence = command.Sequence
				m.sendError(err)
				return
			}
			ack := &protocol.Ack{CommandSequence: command.Sequence, RosterVersion: r.RosterVersion}
			m.SendMessage(protocol.ServerMessage{Ack: ack})
		})
	})
}

// ExecuteCommand runs the command of a member, or of the server API if senderID is 0. It calls done
// with the refusal, or with nil once no takeover can undo the command. The roster must be loaded.
func (r *Room) ExecuteCommand(senderID protocol.MemberID, command protocol.Command, done func(*protocol.Error)) {
	if err := command.ValidateParameters(); err != nil {
		done(err)
		return
	}
	origin := roster.CommandID{SenderID: senderID, Sequence: command.Sequence}
	supersededIDs, isRepeated := r.findEarlierEffects(origin)
	if err := r.checkCommand(senderID, &command); err == nil {
		for _, target := range r.listTargets(senderID, &command) {
			if !supersededIDs[target.ID] {
				r.stageCommand(&command, origin, target)
			}
		}
	} else if !isRepeated {
		done(err)
		return
	}
	confirm := func() { done(nil) }
	if command.Action == protocol.ActionRemove {
		r.owner.RunAfterRemoval(confirm)
		return
	}
	// A command that changes nothing here may have to change something under a later owner.
	r.Writer.StageHeader()
	r.Writer.RunAfterCommit(func() { r.owner.RunWhenDurable(confirm) })
}

// findEarlierEffects returns the members that the command, or a later one of its
// sender, has already changed. isRepeated means that the command itself has changed one.
func (r *Room) findEarlierEffects(origin roster.CommandID) (memberIDs map[protocol.MemberID]bool, isRepeated bool) {
	if origin.SenderID == 0 {
		return nil, false
	}
	memberIDs, log := map[protocol.MemberID]bool{}, r.Writer.Staged.GetLog()
	for index := range log {
		if other := log[index].Origin; other.SenderID == origin.SenderID && other.Sequence >= origin.Sequence {
			memberIDs[log[index].Record.ID], isRepeated = true, isRepeated || other == origin
		}
	}
	return memberIDs, isRepeated
}

func (r *Room) checkCommand(senderID protocol.MemberID, command *protocol.Command) *protocol.Error {
	staged, action, isOwn := r.Writer.Staged, command.Action, command.MemberID == senderID
	sender := staged.GetMember(senderID)
	isHost := senderID == 0 || sender != nil && sender.Rights.IsHost
	isOwnHand := isOwn && (action == protocol.ActionRaiseHand || action == protocol.ActionLowerHand)
	switch {
	case action == protocol.ActionRaiseHand && !isOwn:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "a member can raise only its own hand"}
	case !isHost && !isOwnHand:
		return newForbiddenError("host")
	case action == protocol.ActionRemove && isOwn:
		return &protocol.Error{Code: protocol.ErrorBadRequest, Message: "a member cannot remove itself; use leave"}
	case action == protocol.ActionMuteAll || staged.GetMember(command.MemberID) != nil:
		return nil
	}
	leave := staged.FindLeave(command.MemberID)
	if action == protocol.ActionRemove && leave != nil && leave.Reason == protocol.LeaveRemoved {
		return nil
	}
	return r.NewNotFoundError(command.MemberID)
}

func (r *Room) listTargets(senderID protocol.MemberID, command *protocol.Command) (targets []*roster.Record) {
	for _, record := range r.Writer.Staged.ListRecords() {
		if record.ID == command.MemberID || command.Action == protocol.ActionMuteAll && record.ID != senderID {
			targets = append(targets, record)
		}
	}
	return targets
}

// stageCommand stages the command's change of target, if it makes one.
func (r *Room) stageCommand(command *protocol.Command, origin roster.CommandID, target *roster.Record) {
	change := roster.Change{Kind: protocol.ChangeUpdate, Record: *target, Origin: origin}
	record, version := &change.Record, r.Writer.Staged.GetVersion()+1
	switch command.Action {
	case protocol.ActionPromote, protocol.ActionDemote:
		record.Rights = setRights(record.Rights, command.Rights, command.Action == protocol.ActionPromote)
		change.Override = r.newRightsOverride(record)
		if target.Rights.CanPublish && !record.Rights.CanPublish {
			record.MuteSources(allSources, version)
		}
	case protocol.ActionMute, protocol.ActionMuteAll:
		if record.Publishing.RemoveSources(command.Sources) != record.Publishing {
			record.MuteSources(command.Sources, version)
		}
	case protocol.ActionRemove:
		change.Kind, change.Reason = protocol.ChangeLeave, protocol.LeaveRemoved
		change.Override = r.newRemovalOverride(record)
	case protocol.ActionRaiseHand:
		record.RaisedHandVersion = cmp.Or(record.RaisedHandVersion, version)
	case protocol.ActionLowerHand:
		record.RaisedHandVersion = 0
	}
	if change.Kind == protocol.ChangeLeave || *record != *target {
		r.Writer.StageChange(change)
	}
}

// setRights returns rights with each of selected set to value.
func setRights(rights, selected protocol.Rights, value bool) protocol.Rights {
	choose := func(current, isSelected bool) bool { return isSelected && value || !isSelected && current }
	return protocol.Rights{
		CanPublish:   choose(rights.CanPublish, selected.CanPublish),
		CanSubscribe: choose(rights.CanSubscribe, selected.CanSubscribe),
		CanSendData:  choose(rights.CanSendData, selected.CanSendData),
		IsHost:       choose(rights.IsHost, selected.IsHost),
	}
}
