package gateway

import (
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// commandState is a connection's part in its member's commands.
type commandState struct {
	limiter          wire.RateLimiter
	pendingSequences []uint32
}

// handleCommand runs command as a request of the server API, which continues if the connection ends.
// units is the cost of its message.
func (c *Connection) handleCommand(command protocol.Command, units int) {
	state := &c.commands
	if slices.Contains(state.pendingSequences, command.Sequence) {
		return
	}
	if err := c.admitCommand(&command); err != nil {
		c.sendCommandResult(protocol.CommandResult{Sequence: command.Sequence, Error: err})
		return
	}
	state.pendingSequences = append(state.pendingSequences, command.Sequence)
	request := wire.NewCommandRequest(c.state.Room, roster.CommandID{SenderID: c.state.Member.ID, Command: command})
	request.RequestID, request.Attempt, request.Units = c.state.Member.RequestID, c.state.Attempt, units
	// A token from before the owner's check of the right is void after any loss of the store that the check has missed.
	issueTime := c.gateway.loop.GetWallTime().ToStandard()
	c.gateway.callForRoom(request, func(reply wire.AdminReply) {
		result := protocol.CommandResult{Sequence: command.Sequence, Error: reply.Error}
		switch {
		case reply.Enforcement != nil:
			result.Enforcement = *reply.Enforcement
		case reply.Error != nil:
		case command.Action == protocol.ActionListAudience:
			result.Audience, result.IsEnforced = new(getAudiencePage(&reply)), true
		default:
			result.Token, result.IsEnforced = c.gateway.signInvitation(request.Room, &reply, issueTime), true
		}
		if command.NeedsHostRight() {
			c.gateway.config.Logger.Info("host command", "room", request.Room, "senderId", request.Command.SenderID,
				"action", command.Action, "identity", command.Identity, "stored", reply.Error == nil, "enforced", result.IsEnforced)
		}
		index := slices.Index(state.pendingSequences, command.Sequence)
		state.pendingSequences = slices.Delete(state.pendingSequences, index, index+1)
		c.sendCommandResult(result)
	})
}

// callCommand sends a command of the server API to the owner of room.
func (g *Gateway) callCommand(room string, command protocol.Command, done func(wire.AdminReply), preconditions []Precondition) {
	g.callForRoom(wire.NewCommandRequest(room, roster.CommandID{CallID: g.allocateCallID(), Command: command}), done, preconditions...)
}

// RunCommand runs a command of the server API. Its action must set state, and its Sequence is ignored.
func (g *Gateway) RunCommand(room string, command protocol.Command, done RestrictionCallback, preconditions ...Precondition) {
	command.Sequence = 1
	refusal := command.Validate()
	if refusal == nil && (!command.Action.GetSpec().SetsState || !command.NeedsHostRight()) {
		refusal = newBadRequest("command %s with identity %q is not an operation of the server API", command.Action, command.Identity)
	}
	if refusal != nil {
		done(wire.Enforcement{}, refusal)
		return
	}
	g.callCommand(room, command, keepEnforcement(done), preconditions)
}

// ListAudience returns the page of the audience of room that query selects.
func (g *Gateway) ListAudience(room string, query protocol.AudienceQuery, done func(protocol.AudiencePage, *protocol.Error)) {
	command := protocol.Command{Sequence: 1, Action: protocol.ActionListAudience, Query: query}
	if refusal := command.Validate(); refusal != nil {
		done(protocol.AudiencePage{}, refusal)
		return
	}
	g.callCommand(room, command, func(reply wire.AdminReply) { done(getAudiencePage(&reply), reply.Error) }, nil)
}

// getAudiencePage restores an empty list, which gob decodes as nil.
func getAudiencePage(reply *wire.AdminReply) protocol.AudiencePage {
	return protocol.AudiencePage{Members: append([]protocol.Member{}, reply.AudiencePage.Members...), Next: reply.AudiencePage.Next}
}

// SendData delivers text once to the member with identity, or to every member if that is empty. done follows the commit.
func (g *Gateway) SendData(room, identity, topic, text string, done func(*protocol.Error), preconditions ...Precondition) {
	id := roster.CommandID{CallID: g.allocateCallID(identity, topic, text)}
	data := protocol.Data{Sequence: 1, Topic: topic, Text: text, RequestID: fmt.Sprintf("%016x", id.CallID)}
	refusal := validateData(&data)
	if refusal == nil && (!utf8.ValidString(text) || !utf8.ValidString(topic)) {
		refusal = newBadRequest("text or topic is not valid UTF-8")
	}
	if refusal != nil {
		done(refusal)
		return
	}
	g.callForRoom(wire.AdminRequest{Action: wire.AdminSendData, Room: room, Identity: identity, Data: data, Command: id}, keepError(done), preconditions...)
}

// signInvitation returns the access token of reply, for a new identity.
func (g *Gateway) signInvitation(room string, reply *wire.AdminReply, issueTime time.Time) string {
	claims := reply.Invitation
	claims.Room, claims.Identity = room, fmt.Sprintf("guest-%016x", g.config.Random.Uint64())
	// The room's name has passed the same validation in the host's token.
	token, _ := g.config.Keyring.SignAccessTokenAt(claims, issueTime, issueTime.Add(protocol.InvitationLifetime))
	return token
}

// admitCommand charges command to the connection's limit, or returns its refusal.
func (c *Connection) admitCommand(command *protocol.Command) *protocol.Error {
	switch err := command.Validate(); {
	case err != nil:
		return err
	case !c.state.WasConfirmed:
		// A provisional Joined may have accepted a void resume token.
		return newUnavailable("a command needs a joined that is not provisional")
	}
	return c.commands.limiter.ChargeCommand(c.gateway.loop.Now(), protocol.MaxPendingCommands)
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
