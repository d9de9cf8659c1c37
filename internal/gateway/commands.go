package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// commandUnits is the cost of a command in commandState.limiter.
const commandUnits = int(wire.UnitsPerSecond * protocol.CommandInterval / time.Second)

var adminActions = map[protocol.CommandAction]wire.AdminAction{
	protocol.ActionMute: wire.AdminMute, protocol.ActionMuteAll: wire.AdminMuteAll,
	protocol.ActionRemove: wire.AdminRemove, protocol.ActionEnd: wire.AdminEndRoom,
}

// commandState is a connection's part in its member's commands.
type commandState struct {
	// isHost is from the latest Joined. It allows a quick refusal; the room's owner checks the right again.
	isHost           bool
	limiter          wire.RateLimiter
	pendingSequences []uint32
}

// handleCommand runs command as a request of the server API, which continues if the connection ends.
func (c *Connection) handleCommand(command protocol.Command) {
	state := &c.commands
	if slices.Contains(state.pendingSequences, command.Sequence) {
		return
	}
	if err := c.admitCommand(&command); err != nil {
		c.sendCommandResult(protocol.CommandResult{Sequence: command.Sequence, Error: err})
		return
	}
	state.pendingSequences = append(state.pendingSequences, command.Sequence)
	request := wire.AdminRequest{
		Action: adminActions[command.Action], Room: c.state.Room, Identity: command.Identity, Sources: command.Sources,
		Command:   roster.CommandID{SenderID: c.state.Member.ID, Command: command},
		RequestID: c.state.Member.RequestID,
	}
	c.gateway.callForRoom(request, keepEnforcement(func(enforcement wire.Enforcement, err *protocol.Error) {
		c.gateway.config.Logger.Info("host command", "room", request.Room, "senderId", request.Command.SenderID,
			"action", command.Action, "identity", command.Identity, "stored", err == nil, "enforced", enforcement.IsEnforced)
		index := slices.Index(state.pendingSequences, command.Sequence)
		state.pendingSequences = slices.Delete(state.pendingSequences, index, index+1)
		c.sendCommandResult(protocol.CommandResult{Sequence: command.Sequence, Enforcement: enforcement, Error: err})
	}))
}

// admitCommand charges command to the connection's limit, or returns its refusal.
func (c *Connection) admitCommand(command *protocol.Command) *protocol.Error {
	switch err := command.Validate(); {
	case err != nil:
		return err
	case !c.state.WasConfirmed:
		// A provisional Joined may have accepted a void resume token.
		return newUnavailable("a command needs a joined that is not provisional")
	case !c.commands.isHost:
		return wire.NewHostRightError()
	case c.commands.limiter.ChargeUnits(c.gateway.loop.Now(), commandUnits, protocol.MaxPendingCommands*commandUnits) != nil:
		return &protocol.Error{
			Code: protocol.ErrorRateLimited, RetryAfterMillis: protocol.CommandInterval.Milliseconds(),
			Message: fmt.Sprintf("commands exceed one each %s with bursts of %d", protocol.CommandInterval, protocol.MaxPendingCommands),
		}
	}
	return nil
}

func (c *Connection) sendCommandResult(result protocol.CommandResult) {
	if c.isClosed {
		return
	}
	if result.Error != nil {
		c.gateway.errorCounts[result.Error.Code]++
		result.Error = new(*result.Error)
		result.Error.IsFatal = false
	}
	c.socket.Send(protocol.ServerMessage{CommandResult: &result}.Encode())
}
