package sdk

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// pendingCommand is repeated after each Joined, until the server answers it.
type pendingCommand struct {
	command protocol.Command
	done    func(error)
	isSent  bool
}

// SendCommand numbers and sends command. Unless the Client closes first, it calls
// done with nil after the commit, or with the refusal as a *protocol.Error.
func (c *Client) SendCommand(command protocol.Command, done func(error)) {
	if c.isClosed || c.requests.isLeaving {
		done(ErrClosed)
		return
	}
	c.requests.commandSequence++
	command.Sequence = c.requests.commandSequence
	c.requests.pendingCommands = append(c.requests.pendingCommands, &pendingCommand{command: command, done: done})
	c.flushRequests()
}

// finishCommand reports result for the pending command with sequence, if there is one.
func (r *requests) finishCommand(sequence uint32, result error) {
	index := slices.IndexFunc(r.pendingCommands, func(p *pendingCommand) bool { return p.command.Sequence == sequence })
	if index >= 0 {
		done := r.pendingCommands[index].done
		r.pendingCommands = slices.Delete(r.pendingCommands, index, index+1)
		done(result)
	}
}

// handleRefusal ends the command or data message that refusal names.
func (r *requests) handleRefusal(refusal *protocol.Error) {
	index := slices.IndexFunc(r.pendingData, func(d *protocol.Data) bool { return d.Sequence == refusal.DataSequence })
	if index >= 0 {
		r.pendingData = slices.Delete(r.pendingData, index, index+1)
		r.sentDataCount = max(0, r.sentDataCount-1)
	}
	r.finishCommand(refusal.CommandSequence, refusal)
}
