package controltest

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// SendCommand numbers and sends command, and returns its key in CommandResults.
func (c *Client) SendCommand(command protocol.Command) (sequence uint32) {
	c.commandSequence++
	command.Sequence = c.commandSequence
	c.sendRequest(protocol.ClientMessage{Command: &command})
	return command.Sequence
}

// RepeatCommand forgets the result of the command with sequence, and sends it again.
func (c *Client) RepeatCommand(sequence uint32, command protocol.Command) {
	delete(c.CommandResults, sequence)
	command.Sequence = sequence
	c.sendRequest(protocol.ClientMessage{Command: &command})
}

func (c *Client) handleCommandResult(result protocol.CommandResult) {
	index := slices.IndexFunc(c.pending, func(m protocol.ClientMessage) bool {
		return m.Command != nil && m.Command.Sequence == result.Sequence
	})
	if index < 0 {
		return
	}
	if c.CommandResults == nil {
		c.CommandResults = map[uint32]protocol.CommandResult{}
	}
	c.pending, c.CommandResults[result.Sequence] = slices.Delete(c.pending, index, index+1), result
}
