package moderation_test

import (
	"fmt"

	"github.com/curvato/steadycall/protocol"
)

// The reference model states docs/hosts.md for one source, without versions, nodes or a log.

const (
	hostIdentity    = "host"
	waitingIdentity = "must-wait"
)

var modelIdentities = []string{hostIdentity, "first", "second", "third", waitingIdentity}

// modelMeeting is the expected state of a room. The zero value precedes a meeting.
type modelMeeting struct {
	isLocked, hasWaitingRoom, isAllBlocked bool
	persons                                map[string]*modelPerson
}

// modelPerson is the state of one identity in a meeting.
type modelPerson struct {
	isPresent, isWaiting, isOn, hasHand bool
	// isKnown means that it has had a member, and has not been removed since.
	isKnown                               bool
	isHost, lacksPublish                  bool
	hasOwnBlock, isExemptFromMeetingBlock bool
	// hasWaited means that its wait has not ended, or has ended by a host's admission.
	hasWaited bool
	// hasUnmuteInFlight means that its client has asked for the source, and no mute has followed.
	hasUnmuteInFlight bool
}

func (m *modelMeeting) getPerson(identity string) *modelPerson {
	if m.persons == nil {
		m.persons = map[string]*modelPerson{}
		for _, each := range modelIdentities {
			m.persons[each] = &modelPerson{isHost: each == hostIdentity}
		}
	}
	return m.persons[identity]
}

func (m *modelMeeting) listPresent() (identities []string) {
	for _, identity := range modelIdentities {
		if m.getPerson(identity).isPresent {
			identities = append(identities, identity)
		}
	}
	return identities
}

func (m *modelMeeting) isBlocked(p *modelPerson) bool {
	return p.hasOwnBlock || m.isAllBlocked && !p.isHost && !p.isExemptFromMeetingBlock
}

func (m *modelMeeting) maySend(p *modelPerson) bool {
	return !p.isWaiting && !p.lacksPublish && !m.isBlocked(p)
}

func (m *modelMeeting) holdsAdmission(p *modelPerson) bool {
	return p.isKnown && (m.isLocked || m.hasWaitingRoom || p.hasWaited && !p.isWaiting)
}

func (p *modelPerson) muteSource() { p.isOn, p.hasUnmuteInFlight = false, false }

// applyJoin reports whether a join with the source on is accepted.
func (m *modelMeeting) applyJoin(identity string) (isAccepted bool) {
	p := m.getPerson(identity)
	mustWait, wasAdmitted := identity == waitingIdentity || m.hasWaitingRoom, p.hasWaited && !p.isWaiting
	switch {
	case p.isHost:
		p.isWaiting = false
	case p.isKnown:
		p.isWaiting = p.isWaiting && (mustWait || m.isLocked)
	case m.isLocked:
		return false
	default:
		p.isWaiting = mustWait
	}
	p.hasWaited = wasAdmitted || p.isWaiting
	p.isPresent, p.isKnown, p.isOn, p.hasUnmuteInFlight = true, true, m.maySend(p), false
	return true
}

// applyCommand returns the code of the command's error, or "". sender is empty for the server API.
func (m *modelMeeting) applyCommand(sender string, sent command) protocol.ErrorCode {
	target, wasEmpty := m.getPerson(sent.Identity), len(m.listPresent()) == 0
	switch {
	case sender != "" && !m.getPerson(sender).isHost:
		return protocol.ErrorForbidden
	case sent.Action == protocol.ActionRemove && sent.Identity == sender:
		return protocol.ErrorBadRequest
	case sent.Action == protocol.ActionEnd:
		*m = modelMeeting{}
	case sent.Action == protocol.ActionRemove && sender != "" && !target.isPresent && !m.holdsAdmission(target):
		return protocol.ErrorNotFound
	case sent.Action == protocol.ActionRemove:
		// A removal ends promotions, and neither demotions nor blocks.
		*target = modelPerson{
			isHost: target.isHost && sent.Identity == hostIdentity, lacksPublish: target.lacksPublish,
			hasOwnBlock: target.hasOwnBlock, isExemptFromMeetingBlock: target.isExemptFromMeetingBlock,
		}
	case wasEmpty, target != nil && !target.isPresent:
		return protocol.ErrorNotFound
	case target != nil:
		target.applyCommand(sent)
	default:
		m.applyRoomCommand(sender, sent.Action)
	}
	for _, p := range m.persons {
		if !m.maySend(p) {
			p.muteSource()
		}
	}
	return ""
}

func (p *modelPerson) applyCommand(sent command) {
	switch action := sent.Action; {
	case action == protocol.ActionMute:
		p.muteSource()
	case action == protocol.ActionBlock, action == protocol.ActionUnblock:
		p.hasOwnBlock, p.isExemptFromMeetingBlock = action == protocol.ActionBlock, true
	case action == protocol.ActionAdmit:
		p.isWaiting = false
	case action == protocol.ActionRaiseHand:
		p.hasHand = true
	case sent.Rights.IsHost:
		p.isHost = action == protocol.ActionPromote
		p.isWaiting = p.isWaiting && !p.isHost
	default:
		p.lacksPublish = action == protocol.ActionDemote
	}
}

func (m *modelMeeting) applyRoomCommand(sender string, action protocol.CommandAction) {
	switch action {
	case protocol.ActionLock, protocol.ActionUnlock:
		m.isLocked = action == protocol.ActionLock
	case protocol.ActionEnableWaitingRoom, protocol.ActionDisableWaitingRoom:
		m.hasWaitingRoom = action == protocol.ActionEnableWaitingRoom
	case protocol.ActionBlockAll, protocol.ActionUnblockAll:
		m.isAllBlocked = action == protocol.ActionBlockAll
	}
	for identity, p := range m.persons {
		switch {
		case action == protocol.ActionBlockAll, action == protocol.ActionUnblockAll:
			p.hasOwnBlock, p.isExemptFromMeetingBlock = p.hasOwnBlock && m.isAllBlocked, false
		case !p.isPresent:
		case action == protocol.ActionMuteAll && identity != sender:
			p.muteSource()
		case action == protocol.ActionAdmitAll:
			p.isWaiting = false
		case action == protocol.ActionLowerAllHands:
			p.hasHand = false
		}
	}
}

// describeMember returns the expected text of describeStoredMember.
func (m *modelMeeting) describeMember(identity string) string {
	p := m.getPerson(identity)
	return formatMember(p.isHost, p.lacksPublish, p.isWaiting, p.isOn, m.isBlocked(p), p.hasHand)
}

func describeStoredMember(member protocol.Member) string {
	return formatMember(member.IsHost, member.MissingRights.CanPublish, member.IsWaiting, member.Publishing.Microphone,
		member.BlockedSources.Microphone, member.HandVersion != 0)
}

func formatMember(isHost, lacksPublish, isWaiting, isOn, isBlocked, hasHand bool) string {
	return fmt.Sprintf("host=%t lacksPublish=%t waiting=%t on=%t blocked=%t hand=%t", isHost, lacksPublish, isWaiting, isOn, isBlocked, hasHand)
}
