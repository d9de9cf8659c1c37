package sdk

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// pendingCommand is repeated after each confirmed Joined, until its result or its timeout.
type pendingCommand struct {
	command protocol.Command
	done    func(protocol.Enforcement, error)
	timer   *eventloop.Timer
	isSent  bool
}

// SendCommand numbers and sends command, and calls done exactly once. Its error is ErrClosed or a *protocol.Error.
func (c *Client) SendCommand(command protocol.Command, done func(protocol.Enforcement, error)) {
	r := &c.requests
	command.Sequence = r.commandSequence + 1
	switch refusal := command.Validate(); {
	case c.isClosed || r.isLeaving:
		done(protocol.Enforcement{}, ErrClosed)
	case refusal != nil:
		done(protocol.Enforcement{}, refusal)
	case len(r.pendingCommands) >= protocol.MaxPendingCommands:
		message := fmt.Sprintf("%d commands have no result yet", len(r.pendingCommands))
		done(protocol.Enforcement{}, &protocol.Error{Code: protocol.ErrorRateLimited, Message: message})
	default:
		r.commandSequence++
		timer := c.loop.RunAfter(protocol.CommandTimeout, func() {
			message := fmt.Sprintf("the command had no result within %s; it may have taken effect", protocol.CommandTimeout)
			c.handleCommandResult(&protocol.CommandResult{
				Sequence: command.Sequence, Error: &protocol.Error{Code: protocol.ErrorUnavailable, Message: message},
			})
		})
		r.pendingCommands = append(r.pendingCommands, &pendingCommand{command: command, done: done, timer: timer})
		c.flushRequests()
	}
}

// takeUnsentCommand returns nil if no command can be sent now.
func (c *Client) takeUnsentCommand() *protocol.ClientMessage {
	for _, pending := range c.requests.pendingCommands {
		if !pending.isSent && !c.isProvisional {
			pending.isSent = true
			return &protocol.ClientMessage{Command: &pending.command}
		}
	}
	return nil
}

func (c *Client) handleCommandResult(result *protocol.CommandResult) {
	r := &c.requests
	index := slices.IndexFunc(r.pendingCommands, func(p *pendingCommand) bool { return p.command.Sequence == result.Sequence })
	if index < 0 {
		return
	}
	pending := r.pendingCommands[index]
	r.pendingCommands = slices.Delete(r.pendingCommands, index, index+1)
	if pending.timer.Stop(); result.Error != nil {
		pending.done(protocol.Enforcement{}, result.Error)
	} else {
		pending.done(result.Enforcement, nil)
	}
}

// finishCommands ends the pending commands of a Client that closes because of cause, which may be nil.
func (c *Client) finishCommands(cause *protocol.Error) {
	commands := c.requests.pendingCommands
	c.requests.pendingCommands = nil
	for _, pending := range commands {
		pending.timer.Stop()
		if pending.command.Action == protocol.ActionEnd && cause != nil && cause.LeaveReason == protocol.LeaveRoomEnded {
			pending.done(protocol.Enforcement{}, nil)
		} else {
			pending.done(protocol.Enforcement{}, ErrClosed)
		}
	}
}
