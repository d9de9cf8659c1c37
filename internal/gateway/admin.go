package gateway

import (
	"cmp"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// enforcementTimeout is how long a stored mute, removal or end may wait for its acknowledgements before it is
// answered as pending. A longer one covers more outages of clients, and delays that answer.
const enforcementTimeout = 3 * time.Second

// ListMembers reads the committed members of room, in join order. Like every method
// below it calls done exactly once, with ErrorNotFound or ErrorUnavailable on failure.
func (g *Gateway) ListMembers(room string, done func([]protocol.Member, *protocol.Error)) {
	g.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
		if err == nil && len(committed.Members) == 0 {
			err = newNotFound("room %q has no members", room)
		}
		done(committed.Members, err)
	})
}

// Precondition runs on the loop after a request's read of the room's header, which fixes what the request applies to. An error
// ends the request without an effect. Otherwise it runs to its end, since a new owner may have to complete it.
type Precondition func() *protocol.Error

// RestrictionCallback takes the outcome of a mute, removal or end. Without an error the request is stored, but it is
// proven to be in effect only if it IsEnforced. ErrorUnavailable means that its commit is unknown.
type RestrictionCallback = func(wire.Enforcement, *protocol.Error)

// MuteMember turns off the given sources of a member, who may turn them on again.
func (g *Gateway) MuteMember(room, identity string, sources protocol.Publishing, done RestrictionCallback, preconditions ...Precondition) {
	g.callCommand(room, protocol.Command{Action: protocol.ActionMute, Identity: identity, Sources: sources}, keepEnforcement(done), preconditions)
}

// MuteAll turns off the given sources of every member.
func (g *Gateway) MuteAll(room string, sources protocol.Publishing, done RestrictionCallback, preconditions ...Precondition) {
	g.callCommand(room, protocol.Command{Action: protocol.ActionMuteAll, Sources: sources}, keepEnforcement(done), preconditions)
}

// RemoveMember commits a member's leave, and revokes the identity's earlier tokens.
func (g *Gateway) RemoveMember(room, identity string, done RestrictionCallback, preconditions ...Precondition) {
	g.callCommand(room, protocol.Command{Action: protocol.ActionRemove, Identity: identity}, keepEnforcement(done), preconditions)
}

// GetMemberStats explains the connection and quality of a member.
func (g *Gateway) GetMemberStats(room, identity string, done func(wire.MemberStats, *protocol.Error)) {
	g.callForRoom(wire.AdminRequest{Action: wire.AdminGetStats, Room: room, Identity: identity},
		g.followStats(room, identity, func(reply wire.AdminReply) { done(reply.Stats, reply.Error) }))
}

// EndRoom removes every member of room.
func (g *Gateway) EndRoom(room string, done RestrictionCallback, preconditions ...Precondition) {
	g.callCommand(room, protocol.Command{Action: protocol.ActionEnd}, keepEnforcement(done), preconditions)
}

// EndRoomAndRevoke is EndRoom, and also revokes every token that has been issued for room.
func (g *Gateway) EndRoomAndRevoke(room string, done RestrictionCallback, preconditions ...Precondition) {
	g.callCommand(room, protocol.Command{Action: protocol.ActionEnd, RevokesTokens: true}, keepEnforcement(done), preconditions)
}

// DrainNode starts the drain of the node with the given name or address. The
// process keeps running, without rooms, until it is restarted.
func (g *Gateway) DrainNode(node string, done func(*protocol.Error)) {
	g.callNode(node, wire.AdminDrain, keepError(done))
}

// ListTakeovers returns the recent takeovers by the node with the given name or address, oldest first.
func (g *Gateway) ListTakeovers(node string, done func([]wire.Takeover, *protocol.Error)) {
	g.callNode(node, wire.AdminListTakeovers, func(reply wire.AdminReply) { done(reply.Takeovers, reply.Error) })
}

func keepError(done func(*protocol.Error)) func(wire.AdminReply) {
	return func(reply wire.AdminReply) { done(reply.Error) }
}

func keepEnforcement(done RestrictionCallback) func(wire.AdminReply) {
	return func(reply wire.AdminReply) {
		if reply.Error != nil {
			done(wire.Enforcement{}, reply.Error)
		} else {
			done(*reply.Enforcement, nil)
		}
	}
}

func newNotFound(format string, arguments ...any) *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf(format, arguments...)}
}

// callForRoom sends request to the room's owner, with the WallTime and RosterVersion that make it idempotent.
// It reads only the header, so that its cost does not grow with the room.
func (g *Gateway) callForRoom(request wire.AdminRequest, done func(wire.AdminReply), preconditions ...Precondition) {
	request.WallTime, request.HasIdempotencyKey = g.loop.GetWallTime(), g.idempotencyKey != ""
	g.readHeader(request.Room, func(header roster.Header, err *protocol.Error) {
		for _, check := range preconditions {
			err = cmp.Or(err, check())
		}
		request.RosterVersion, request.WasEmpty = header.Version, header.MemberCount == 0
		request.DataIndex = header.Messages.LastIndex
		// Only the owner knows whether every holder has the leaves. One that lacks them has no tombstone yet.
		hasOwner := header.Owner.Address != ""
		isRestriction, identity := request.Command.Command.Action.GetSpec().IsRestriction, request.GetRestrictedIdentity()
		switch {
		case err != nil:
			done(wire.AdminReply{Error: err})
		case !request.WasEmpty, len(header.Span.Indexes) > 0:
			g.callOwner(request, done)
		case request.Action == wire.AdminEndRoom && !header.IsMeetingEndStored():
			g.callOwner(request, done)
		case (request.Action == wire.AdminRemove || request.RevokesTokens) && header.IsStored():
			// The identity may have left between a failed attempt and this one, and that leave revoked no token.
			g.callOwner(request, done)
		case (request.Command.SenderID != 0 || request.HasIdempotencyKey) && header.IsStored():
			// Only the owner knows whether an earlier copy of the request has an outcome.
			g.callOwner(request, done)
		case request.HasIdempotencyKey && !schema.IsSectionName(request.Room) && utf8.ValidString(request.Room):
			// The room is created only to store the key. It has had no member whose token could be revoked.
			request.RevokesTokens = false
			g.callOwner(request, done)
		case isRestriction && identity != "" && (hasOwner || header.Exposure.HasLeaveOf(identity)):
			g.callOwner(request, done).setPending([]string{identity})
		case isRestriction && identity == "" && (hasOwner || header.Exposure.HasLeaves()):
			g.callOwner(request, done).setPending(header.Exposure.ListIdentities())
		case isRestriction && request.Action == wire.AdminRunCommand && request.Identity != "" && !header.IsMeetingEndStored():
			// The identity may hold a promotion in the empty room's meeting.
			g.callOwner(request, done)
		default:
			done(wire.AdminReply{Error: request.NewAbsenceError()})
		}
	})
}

func (g *Gateway) readHeader(room string, done func(roster.Header, *protocol.Error)) {
	g.runAfterStatusExchange(func() {
		roster.ReadHeader(g.store, room, func(header roster.Header, err error) {
			if schema.IsSectionName(room) {
				// No room has such a name.
				header = roster.Header{}
			}
			if err == nil && header.IsIncomplete {
				err = roster.ErrIncomplete
			}
			if err != nil {
				done(header, g.newStoreError(fmt.Sprintf("read room %q", room), err))
				return
			}
			done(header, nil)
		})
	}, func(err *protocol.Error) { done(roster.Header{}, err) })
}

func (g *Gateway) callOwner(request wire.AdminRequest, done func(wire.AdminReply)) *adminCall {
	call := g.startCall(request, done)
	call.route = g.openRoute(request.Room)
	call.route.addUser(call.request.ID, call)
	return call
}

func (g *Gateway) callNode(name string, action wire.AdminAction, done func(wire.AdminReply)) {
	addresses := g.findNodeAddresses(name)
	switch len(addresses) {
	case 0:
		done(wire.AdminReply{Error: cmp.Or(g.CheckNodeList(), newNotFound("no registered node has the name or address %q", name))})
	case 1:
		request := g.startCall(wire.AdminRequest{Action: action}, done).request
		g.config.Network.Send(addresses[0], &wire.Envelope{AdminRequest: &request})
	default:
		done(wire.AdminReply{Error: newBadRequest("%d nodes have the name %q; use one of the addresses %q", len(addresses), name, addresses)})
	}
}

// adminCall is an AdminRequest in progress. With a route, it is repeated to each new owner.
type adminCall struct {
	gateway *Gateway
	request wire.AdminRequest
	route   *route
	isSent  bool
	// copyCount is how often the route has taken the request.
	copyCount uint32
	// pending is nil until the request is known to be stored.
	pending *wire.Enforcement
	// deadline is when the timer is due at the latest.
	deadline eventloop.Time
	timer    *eventloop.Timer
	done     func(wire.AdminReply)
}

func (g *Gateway) startCall(request wire.AdminRequest, done func(wire.AdminReply)) *adminCall {
	request.ID = g.allocateID()
	call := &adminCall{gateway: g, request: request, deadline: g.loop.Now().Add(wire.AdminTimeout), done: done}
	call.timer = g.loop.RunAfter(wire.AdminTimeout, call.handleTimeout)
	g.adminCalls[request.ID] = call
	return call
}

// handleReply finishes the call, unless reply says that the request is stored and not yet enforced.
func (c *adminCall) handleReply(reply wire.AdminReply) {
	switch {
	case reply.Error != nil && reply.CopyIndex+1 < c.copyCount:
		// A later copy can still take effect.
	case reply.Enforcement == nil || reply.Enforcement.IsEnforced:
		c.finish(reply)
	default:
		c.setPending(reply.Enforcement.Pending)
	}
}

// setPending notes that the request is stored, and not proven to be enforced for identities.
func (c *adminCall) setPending(identities []string) {
	// An empty list must be encoded as one, and gob decodes it as nil.
	c.pending = &wire.Enforcement{Pending: append([]string{}, identities...)}
	c.timer.SetNoLaterThan(c.gateway.loop.Now().Add(enforcementTimeout))
}

func (c *adminCall) handleTimeout() {
	c.refuse(newUnavailable(fmt.Sprintf("the node did not confirm within %s; the request may still take effect", wire.AdminTimeout)))
}

func (c *adminCall) attach() {
	// After a pause of this process, input can precede the timer. The log may no longer have the first delivery by then.
	if !c.isSent && c.gateway.loop.Now() < c.deadline {
		c.isSent = true
		request := c.request
		request.Epoch, request.CopyIndex = c.route.owner.Epoch, c.copyCount
		c.copyCount++
		c.route.link.send(&wire.Envelope{AdminRequest: &request})
	}
}

func (c *adminCall) detach() { c.isSent = false }

func (c *adminCall) reportOwnerLoss() {}

func (c *adminCall) hasLostMedia() bool { return false }

// A cancellation creates an absent room as its join would, since the room must store it.
func (c *adminCall) isAdmitted() bool { return c.request.Action != wire.AdminCancelJoin }

// refuse ends the call with err, unless its request is known to be stored.
func (c *adminCall) refuse(err *protocol.Error) {
	if c.pending != nil {
		c.finish(wire.AdminReply{Enforcement: c.pending})
	} else {
		c.finish(wire.AdminReply{Error: err})
	}
}

func (c *adminCall) finish(reply wire.AdminReply) {
	c.timer.Stop()
	delete(c.gateway.adminCalls, c.request.ID)
	if c.route != nil {
		c.route.removeUser(c.request.ID)
	}
	c.done(reply)
}
