package gateway

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// HandleLeaveRequest takes a leave with a token that has come without a connection, as in an HTTP request.
// It calls done exactly once, with ErrorLeft on success.
func (g *Gateway) HandleLeaveRequest(text []byte, done func(*protocol.Error)) {
	message, err := parseMessage(text)
	switch leave := message.Leave; {
	case err != nil:
	case leave != nil && leave.ResumeToken != "":
		_, err = g.startLeave(leave, done)
	case leave != nil && leave.Token != "":
		_, err = g.startCancellation(leave, done)
	default:
		err = newBadRequest("the message is not a leave with a token or a resumeToken")
	}
	if err != nil {
		done(err)
	}
}

// handleLeaveWithToken ends the connection with the answer, unless the member's leave has ended it.
func (c *Connection) handleLeaveWithToken(leave *protocol.Leave) *protocol.Error {
	start := c.gateway.startCancellation
	if leave.ResumeToken != "" {
		start = c.gateway.startLeave
	}
	room, err := start(leave, func(answer *protocol.Error) {
		if !c.isClosed && c.leaveLink == nil {
			c.refuse(answer)
			c.closeSocket()
		}
	})
	if err != nil {
		err.IsFatal = true
	}
	c.state.Room = cmp.Or(c.state.Room, room)
	return err
}

// startCancellation ends an earlier connection's join. Unlike a further attempt of that, it cannot replace a later
// member of the identity. It calls done unless it returns an error.
func (g *Gateway) startCancellation(leave *protocol.Leave, done func(*protocol.Error)) (room string, err *protocol.Error) {
	now := g.loop.GetWallTime().ToStandard()
	claims, period, err := g.config.Keyring.ParseAccessToken(leave.Token, now)
	if err == nil {
		err = cmp.Or(period.CheckExpiry(now.Add(-roster.Retention)), validateJoin(&protocol.Join{RequestID: leave.RequestID}))
	}
	if err != nil {
		return "", err
	}
	route := g.openRoute(claims.Room)
	route.sizeHint = max(route.sizeHint, claims.SizeHint)
	g.callOwner(wire.AdminRequest{Action: wire.AdminCancelJoin, Room: claims.Room, Identity: claims.Identity, RequestID: leave.RequestID}, func(reply wire.AdminReply) {
		done(cmp.Or(reply.Error, wire.NewCancelledError()))
	})
	return claims.Room, nil
}

// startLeave passes a member's last commands and its leave to the owner in one request, so that neither overtakes the
// other. It calls done unless it returns an error.
func (g *Gateway) startLeave(leave *protocol.Leave, done func(*protocol.Error)) (room string, err *protocol.Error) {
	claims, err := g.config.Keyring.VerifyResumeToken(leave.ResumeToken)
	if err != nil {
		return "", err
	}
	request := wire.AdminRequest{
		Action: wire.AdminLeave, Room: claims.Room, MemberID: claims.MemberID, RequestID: claims.RequestID, TokenAttempt: claims.Attempt,
		WallTime: g.loop.GetWallTime(),
	}
	for _, command := range leave.Commands {
		// An invalid command is refused by itself, and nobody awaits its result.
		if command.Validate() == nil {
			request.LastCommands = append(request.LastCommands, command)
		}
	}
	g.callOwner(request, func(reply wire.AdminReply) { done(reply.Error) })
	return claims.Room, nil
}
