package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// MaxPendingCommands is how many commands a connection may send at once.
	MaxPendingCommands = 20
	// CommandInterval is the time in which a connection regains one of those.
	CommandInterval = 200 * time.Millisecond
	// CommandTimeout is how long the SDKs repeat a command that has no result.
	CommandTimeout = 30 * time.Second
	// MaxEndDelay is how long they hold an ActionEnd for the echoes of its sender's messages, which nobody receives after it.
	MaxEndDelay = 3 * time.Second
	// CommandRetryDelay is how long they wait to repeat one after ErrorUnavailable.
	CommandRetryDelay = 500 * time.Millisecond
	// InvitationLifetime is that of the token of ActionInvite.
	InvitationLifetime = 4 * time.Hour
)

// CommandAction is the type of a Command.
type CommandAction string

// The actions. Each has the effect of the server API's operation with its name. Command.NeedsHostRight tells who may send it.
const (
	// ActionMute turns off Command.Sources of one member, and ActionMuteAll those of every member but the sender.
	ActionMute    CommandAction = "mute"
	ActionMuteAll CommandAction = "mute-all"
	// ActionRemove removes a member, and revokes the earlier tokens of its identity.
	ActionRemove CommandAction = "remove"
	// ActionEnd removes every member. The sender is the last, and its own leave takes the place of a CommandResult.
	ActionEnd CommandAction = "end"
	// ActionInvite returns an access token for a new identity, with the sender's rights except IsHost.
	ActionInvite CommandAction = "invite"
	// ActionListAudience returns the page of the audience that Command.Query selects.
	ActionListAudience CommandAction = "list-audience"

	// ActionBlock is a mute that the member cannot undo until ActionUnblock.
	ActionBlock   CommandAction = "block"
	ActionUnblock CommandAction = "unblock"
	// ActionBlockAll applies to every member but the hosts, and to those who join later. ActionUnblockAll ends every block of Command.Sources.
	ActionBlockAll   CommandAction = "block-all"
	ActionUnblockAll CommandAction = "unblock-all"
	// ActionPromote adds Command.Rights to those of a member, and ActionDemote removes them.
	ActionPromote CommandAction = "promote"
	ActionDemote  CommandAction = "demote"
	// ActionAdmit takes a member out of the waiting room.
	ActionAdmit    CommandAction = "admit"
	ActionAdmitAll CommandAction = "admit-all"

	ActionRaiseHand     CommandAction = "raise-hand"
	ActionLowerHand     CommandAction = "lower-hand"
	ActionLowerAllHands CommandAction = "lower-all-hands"

	// ActionSetAttributes and ActionSetRoomAttributes apply Command.Attributes as in Attributes.ApplyPatch.
	ActionSetAttributes     CommandAction = "set-attributes"
	ActionSetRoomAttributes CommandAction = "set-room-attributes"

	ActionLock               CommandAction = "lock"
	ActionUnlock             CommandAction = "unlock"
	ActionEnableWaitingRoom  CommandAction = "enable-waiting-room"
	ActionDisableWaitingRoom CommandAction = "disable-waiting-room"

	// ActionStartRecording succeeds once a recorder has joined, and otherwise fails with ErrorNoRecorder.
	ActionStartRecording CommandAction = "start-recording"
	// ActionStopRecording ends the recording, and removes the recorder if there is one.
	ActionStopRecording CommandAction = "stop-recording"
)

// ActionSpec describes the parameters of a CommandAction.
type ActionSpec struct {
	TakesIdentity, TakesSources, TakesRights bool
	// MaxAttributeBytes is 0 unless the action takes Command.Attributes.
	MaxAttributeBytes int
	// AllowsOwnEntry means that a member may send it without Command.Identity, for its own entry and without the host right.
	AllowsOwnEntry bool
	// SetsState means that another action can undo it, so that the order of the two matters.
	SetsState bool
	// IsRestriction means that it takes something from members, so that its result awaits its Enforcement.
	IsRestriction bool
}

var actionSpecs = map[CommandAction]ActionSpec{
	ActionMute:               {IsRestriction: true, TakesIdentity: true, TakesSources: true},
	ActionMuteAll:            {IsRestriction: true, TakesSources: true},
	ActionRemove:             {IsRestriction: true, TakesIdentity: true},
	ActionEnd:                {IsRestriction: true},
	ActionInvite:             {},
	ActionListAudience:       {},
	ActionBlock:              {IsRestriction: true, SetsState: true, TakesIdentity: true, TakesSources: true},
	ActionUnblock:            {SetsState: true, TakesIdentity: true, TakesSources: true},
	ActionBlockAll:           {IsRestriction: true, SetsState: true, TakesSources: true},
	ActionUnblockAll:         {SetsState: true, TakesSources: true},
	ActionPromote:            {SetsState: true, TakesIdentity: true, TakesRights: true},
	ActionDemote:             {IsRestriction: true, SetsState: true, TakesIdentity: true, TakesRights: true},
	ActionAdmit:              {SetsState: true, TakesIdentity: true},
	ActionAdmitAll:           {SetsState: true},
	ActionRaiseHand:          {SetsState: true, TakesIdentity: true, AllowsOwnEntry: true},
	ActionLowerHand:          {SetsState: true, TakesIdentity: true, AllowsOwnEntry: true},
	ActionLowerAllHands:      {SetsState: true},
	ActionSetAttributes:      {SetsState: true, TakesIdentity: true, AllowsOwnEntry: true, MaxAttributeBytes: MaxMemberAttributeBytes},
	ActionSetRoomAttributes:  {SetsState: true, MaxAttributeBytes: MaxRoomAttributeBytes},
	ActionLock:               {SetsState: true},
	ActionUnlock:             {SetsState: true},
	ActionEnableWaitingRoom:  {SetsState: true},
	ActionDisableWaitingRoom: {SetsState: true},
	ActionStartRecording:     {SetsState: true},
	ActionStopRecording:      {IsRestriction: true, SetsState: true},
}

// ListActions returns every CommandAction, in name order.
func ListActions() []CommandAction { return slices.Sorted(maps.Keys(actionSpecs)) }

// GetSpec returns the zero value for an unknown action.
func (a CommandAction) GetSpec() ActionSpec { return actionSpecs[a] }

// Command acts on the room or on a member. The client sends it while its latest Joined is not provisional,
// and repeats it after each such Joined until the CommandResult arrives.
type Command struct {
	// Sequence counts the sender's commands from 1. A repeated command changes no member twice.
	Sequence uint32        `json:"sequence"`
	Action   CommandAction `json:"action"`
	// Identity is that of the member to change.
	Identity   string     `json:"identity,omitempty"`
	Sources    Publishing `json:"sources,omitzero"`
	Rights     Rights     `json:"rights,omitzero"`
	Attributes Attributes `json:"attributes,omitzero"`
	// RevokesTokens makes ActionEnd refuse every token that has been issued for the room.
	RevokesTokens bool          `json:"revoke,omitempty"`
	Query         AudienceQuery `json:"query,omitzero"`
}

// CommandResult answers the Command with Sequence. Without an Error, the command is stored.
type CommandResult struct {
	Sequence uint32 `json:"sequence"`
	Enforcement
	// Token answers ActionInvite.
	Token string `json:"token,omitempty"`
	// Audience answers ActionListAudience.
	Audience *AudiencePage `json:"audience,omitempty"`
	// Error with ErrorUnavailable means that the command may still take effect.
	Error *Error `json:"error,omitempty"`
}

// Enforcement is the state of a stored command whose action IsRestriction.
type Enforcement struct {
	// IsEnforced means that no node can serve its members without it.
	IsEnforced bool `json:"enforced"`
	// Pending has the sorted identities for which that is not proven.
	Pending []string `json:"pending,omitzero"`
}

// NeedsHostRight reports whether the command acts on anything but its sender's entry.
func (c *Command) NeedsHostRight() bool {
	return c.Identity != "" || !c.Action.GetSpec().AllowsOwnEntry
}

// IsConfirmedBy reports whether cause, which may be nil, is a leave of the command's sender that shows its effect.
// Any end of the room does what a plain end asks for, but only the command's own shows a revocation.
func (c *Command) IsConfirmedBy(cause *Error) bool {
	return c.Action == ActionEnd && cause != nil && cause.LeaveReason == LeaveRoomEnded && (!c.RevokesTokens || cause.CommandSequence == c.Sequence)
}

// MustFollow reports whether a client must hold the command until earlier has a result, so that they take effect in order.
func (c *Command) MustFollow(earlier *Command) bool {
	return c.Action.GetSpec().SetsState && earlier.Action.GetSpec().SetsState &&
		(c.Identity == earlier.Identity || c.Identity == "" || earlier.Identity == "")
}

// Validate returns an Error unless the command has a known Action, and exactly the parameters that it takes.
func (c *Command) Validate() *Error {
	spec, isKnown := actionSpecs[c.Action]
	switch {
	case !isKnown:
		return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("command.action is %.32q, expected one of %s", c.Action, ListActions())}
	case len(c.Identity) > MaxNameBytes:
		return &Error{Code: ErrorTooLarge, Message: fmt.Sprintf("command.identity has %d bytes, the limit is %d", len(c.Identity), MaxNameBytes)}
	case c.Action == ActionDemote && c.Rights.CanSubscribe:
		// No acknowledgement would prove that a lost node has stopped sending to the member.
		return &Error{Code: ErrorBadRequest, Message: "command demote cannot remove the subscribe right; use remove"}
	}
	return cmp.Or(
		c.checkParameter("sequence", c.Sequence != 0, true),
		c.checkParameter("identity", c.Identity != "" || spec.AllowsOwnEntry, spec.TakesIdentity),
		c.checkParameter("sources", c.Sources != Publishing{}, spec.TakesSources),
		c.checkParameter("rights", c.Rights.HasAny(), spec.TakesRights),
		c.checkParameter("attributes", c.Attributes != "", spec.MaxAttributeBytes > 0),
		c.checkParameter("revoke", c.RevokesTokens, c.RevokesTokens && c.Action == ActionEnd),
		c.checkParameter("query", c.Query != AudienceQuery{}, c.Query != AudienceQuery{} && c.Action == ActionListAudience),
		c.Query.validate(),
		c.checkAttributes(spec.MaxAttributeBytes))
}

func (c *Command) checkAttributes(maxBytes int) *Error {
	if refusal := c.Attributes.CheckSize(maxBytes); refusal != nil || c.Attributes == "" {
		return refusal
	}
	if _, err := ParseAttributes(string(c.Attributes)); err != nil {
		return &Error{Code: ErrorBadRequest, Message: err.Error()}
	}
	return nil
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
