package protocol

import (
	"cmp"
	"fmt"
)

// CommandAction is the type of a Command.
type CommandAction string

// The actions. A member needs the host right for all of them, except to raise or lower its own hand.
const (
	// ActionPromote adds Command.Rights to a member's rights, and ActionDemote removes them.
	ActionPromote CommandAction = "promote"
	ActionDemote  CommandAction = "demote"
	// ActionMute turns off Command.Sources of a member, and ActionMuteAll those of every member but the sender.
	ActionMute    CommandAction = "mute"
	ActionMuteAll CommandAction = "mute-all"
	// ActionRemove removes a member, who cannot join again with a token that was issued before.
	ActionRemove    CommandAction = "remove"
	ActionRaiseHand CommandAction = "raise-hand"
	ActionLowerHand CommandAction = "lower-hand"
)

// Command changes roster entries. The reply is an Ack or an Error with its CommandSequence.
type Command struct {
	// Sequence counts the sender's commands from 1. A repeated command changes no member twice.
	Sequence uint32        `json:"sequence"`
	Action   CommandAction `json:"action"`
	// MemberID is the member to change. ActionMuteAll has none.
	MemberID MemberID   `json:"memberId,omitempty"`
	Rights   Rights     `json:"rights"`
	Sources  Publishing `json:"sources"`
}

// ValidateParameters returns an Error unless the command has a known Action, and exactly the parameters that it takes.
func (c *Command) ValidateParameters() *Error {
	var takesRights, takesSources bool
	switch c.Action {
	case ActionPromote, ActionDemote:
		takesRights = true
	case ActionMute, ActionMuteAll:
		takesSources = true
	case ActionRemove, ActionRaiseHand, ActionLowerHand:
	default:
		return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("command.action is %.32q, "+
			"expected promote, demote, mute, mute-all, remove, raise-hand or lower-hand", c.Action)}
	}
	return cmp.Or(
		c.checkParameter("memberId", c.MemberID != 0, c.Action != ActionMuteAll),
		c.checkParameter("rights", c.Rights != Rights{}, takesRights),
		c.checkParameter("sources", c.Sources != Publishing{}, takesSources))
}

func (c *Command) checkParameter(name string, isSet, isExpected bool) *Error {
	switch {
	case isSet == isExpected:
		return nil
	case isSet:
		return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("command %s takes no %s", c.Action, name)}
	default:
		return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("command %s needs %s", c.Action, name)}
	}
}
