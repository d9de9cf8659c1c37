package sdk

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// pendingCommand is repeated after each confirmed Joined and each ErrorUnavailable, until its result or its timeout.
type pendingCommand struct {
	command protocol.Command
	done    func(protocol.CommandResult, error)
	timer   *eventloop.Timer
	isSent  bool
	// dataSequence is that of the last message whose echo the command awaits, or 0.
	dataSequence uint32
	// If sendCount exceeds 1, an earlier transmission may have taken effect, so a refusal by the rate limit is no result.
	sendCount int
}

// SendCommand numbers and sends command, and calls done exactly once. Its error is ErrClosed or a *protocol.Error.
func (c *Client) SendCommand(command protocol.Command, done func(protocol.CommandResult, error)) {
	r := &c.requests
	command.Sequence = r.commandSequence + 1
	switch refusal := command.Validate(); {
	case c.isClosed || r.isLeaving:
		done(protocol.CommandResult{}, ErrClosed)
	case refusal != nil:
		done(protocol.CommandResult{}, refusal)
	case len(r.pendingCommands) >= protocol.MaxPendingCommands:
		message := fmt.Sprintf("%d commands have no result yet", len(r.pendingCommands))
		done(protocol.CommandResult{}, &protocol.Error{Code: protocol.ErrorRateLimited, Message: message})
	default:
		r.commandSequence++
		timer := c.loop.RunAfter(protocol.CommandTimeout, func() {
			message := fmt.Sprintf("the command had no result within %s; it may have taken effect", protocol.CommandTimeout)
			c.finishCommand(&protocol.CommandResult{
				Sequence: command.Sequence, Error: &protocol.Error{Code: protocol.ErrorUnavailable, Message: message},
			})
		})
		pending := &pendingCommand{command: command, done: done, timer: timer}
		if command.Action == protocol.ActionEnd && len(r.pendingData) > 0 {
			pending.dataSequence = r.dataSequence
			c.loop.RunAfter(protocol.MaxEndDelay, func() {
				if pending.dataSequence = 0; !c.isClosed {
					c.flushRequests()
				}
			})
		}
		r.pendingCommands = append(r.pendingCommands, pending)
		c.flushRequests()
	}
}

// takeUnsentCommand returns nil if no command can be sent now.
func (c *Client) takeUnsentCommand() *protocol.ClientMessage {
	commands := c.requests.pendingCommands
	for index, pending := range commands {
		isHeld := slices.ContainsFunc(commands[:index], func(earlier *pendingCommand) bool { return pending.command.MustFollow(&earlier.command) })
		isHeld = isHeld || len(c.requests.pendingData) > 0 && c.requests.pendingData[0].Sequence <= pending.dataSequence
		if !pending.isSent && !c.isProvisional && !isHeld {
			pending.isSent = true
			pending.sendCount++
			return &protocol.ClientMessage{Command: &pending.command}
		}
	}
	return nil
}

func (r *requests) findCommand(sequence uint32) (index int) {
	return slices.IndexFunc(r.pendingCommands, func(p *pendingCommand) bool { return p.command.Sequence == sequence })
}

func (c *Client) handleCommandResult(result *protocol.CommandResult) {
	if index := c.requests.findCommand(result.Sequence); index >= 0 && result.Error != nil {
		pending := c.requests.pendingCommands[index]
		if code := result.Error.Code; code == protocol.ErrorUnavailable || code == protocol.ErrorRateLimited && pending.sendCount > 1 {
			c.loop.RunAfter(protocol.CommandRetryDelay, func() {
				if pending.isSent = false; !c.isClosed {
					c.flushRequests()
				}
			})
			return
		}
	}
	c.finishCommand(result)
}

func (c *Client) finishCommand(result *protocol.CommandResult) {
	r := &c.requests
	index := r.findCommand(result.Sequence)
	if index < 0 {
		return
	}
	pending := r.pendingCommands[index]
	r.pendingCommands = slices.Delete(r.pendingCommands, index, index+1)
	if pending.timer.Stop(); result.Error != nil {
		pending.done(protocol.CommandResult{}, result.Error)
	} else {
		pending.done(*result, nil)
	}
	if !c.isClosed {
		c.flushRequests()
	}
}

// finishCommands ends the pending commands of a Client that closes because of cause, which may be nil.
func (c *Client) finishCommands(cause *protocol.Error) {
	commands := c.requests.pendingCommands
	c.requests.pendingCommands = nil
	for _, pending := range commands {
		pending.timer.Stop()
		if pending.command.IsConfirmedBy(cause) {
			pending.done(protocol.CommandResult{}, nil)
		} else {
			pending.done(protocol.CommandResult{}, ErrClosed)
		}
	}
}

// SendReaction sends a reaction of kind at most once. It drops it while the client is disconnected.
func (c *Client) SendReaction(kind string) error {
	r, reaction, now := &c.requests, &protocol.Reaction{Kind: kind}, c.loop.Now()
	refillTime := max(r.reactionRefillTime, now).Add(protocol.ReactionInterval)
	switch refusal := reaction.Validate(); {
	case c.isClosed || r.isLeaving:
		return ErrClosed
	case refusal != nil:
		return refusal
	case !c.rights.CanSendData:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "a reaction needs a completed join with the data right"}
	case refillTime.Sub(now) > protocol.MaxReactionBurst*protocol.ReactionInterval:
		message := fmt.Sprintf("reactions exceed one each %s with bursts of %d", protocol.ReactionInterval, protocol.MaxReactionBurst)
		return &protocol.Error{Code: protocol.ErrorRateLimited, Message: message}
	}
	if r.reactionRefillTime = refillTime; c.signalling.isAttached {
		c.sendRequest(&protocol.ClientMessage{Reaction: reaction}, 1)
	}
	return nil
}
