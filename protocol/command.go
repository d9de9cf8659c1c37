package protocol

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// MaxPendingCommands is how many commands a connection may send at once.
	MaxPendingCommands = 20
	// CommandInterval is the time in which a connection regains one of those.
	CommandInterval = 200 * time.Millisecond
	// CommandTimeout is how long the SDKs repeat a command that has no result.
	CommandTimeout = 30 * time.Second
)

// CommandAction is the type of a Command.
type CommandAction string

// The actions. Each needs the host right, and has the effect of the server API's operation with its name.
const (
	// ActionMute turns off Command.Sources of one member, and ActionMuteAll those of every member but the sender.
	ActionMute    CommandAction = "mute"
	ActionMuteAll CommandAction = "mute-all"
	// ActionRemove removes a member, and revokes the earlier tokens of its identity.
	ActionRemove CommandAction = "remove"
	// ActionEnd removes every member. The sender is the last, and its own leave takes the place of a CommandResult.
	ActionEnd CommandAction = "end"
)

// Command acts on the room or on a member. The client sends it while its latest Joined is not provisional,
// and repeats it after each such Joined until the CommandResult arrives.
type Command struct {
	// Sequence counts the sender's commands from 1. A repeated command changes no member twice.
	Sequence uint32        `json:"sequence"`
	Action   CommandAction `json:"action"`
	// Identity is that of the member to change.
	Identity string     `json:"identity,omitempty"`
	Sources  Publishing `json:"sources,omitzero"`
}

// CommandResult answers the Command with Sequence. Without an Error, the command is stored.
type CommandResult struct {
	Sequence uint32 `json:"sequence"`
	Enforcement
	// Error with ErrorUnavailable means that the command may still take effect.
	Error *Error `json:"error,omitempty"`
}

// Enforcement is the state of a stored mute, removal or end.
type Enforcement struct {
	// IsEnforced means that no node can serve its members without it.
	IsEnforced bool `json:"enforced"`
	// Pending has the sorted identities for which that is not proven.
	Pending []string `json:"pending,omitzero"`
}

// Validate returns an Error unless the command has a known Action, and exactly the parameters that it takes.
func (c *Command) Validate() *Error {
	var takesIdentity, takesSources bool
	switch c.Action {
	case ActionMute:
		takesIdentity, takesSources = true, true
	case ActionMuteAll:
		takesSources = true
	case ActionRemove:
		takesIdentity = true
	case ActionEnd:
	default:
		message := fmt.Sprintf("command.action is %.32q, expected mute, mute-all, remove or end", c.Action)
		return &Error{Code: ErrorBadRequest, Message: message}
	}
	if len(c.Identity) > MaxNameBytes {
		message := fmt.Sprintf("command.identity has %d bytes, the limit is %d", len(c.Identity), MaxNameBytes)
		return &Error{Code: ErrorTooLarge, Message: message}
	}
	return cmp.Or(
		c.checkParameter("sequence", c.Sequence != 0, true),
		c.checkParameter("identity", c.Identity != "", takesIdentity),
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
