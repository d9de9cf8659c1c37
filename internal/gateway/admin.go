package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// adminTimeout covers a takeover, a store election and the expiry of a revoked standby's grant.
const adminTimeout = 6 * time.Second

// RoomSummary describes a room that has members.
type RoomSummary struct {
	Name          string        `json:"name"`
	MemberCount   int           `json:"memberCount"`
	RosterVersion uint64        `json:"rosterVersion"`
	Epoch         profile.Epoch `json:"epoch"`
	// OwnerAddress and StandbyAddress are cluster addresses, as last committed.
	OwnerAddress   string `json:"ownerAddress"`
	StandbyAddress string `json:"standbyAddress"`
}

// ListRooms reads the rooms that have members, in name order. Like every method
// below it calls done exactly once, with ErrorNotFound or ErrorUnavailable on failure.
func (g *Gateway) ListRooms(done func([]RoomSummary, *protocol.Error)) {
	g.runAfterStatusExchange(func() { g.scanRooms(done) }, func(err *protocol.Error) { done(nil, err) })
}

func (g *Gateway) scanRooms(done func([]RoomSummary, *protocol.Error)) {
	summaries := []RoomSummary{}
	roster.ScanHeaders(g.store, func(headers []roster.Header) {
		for _, h := range headers {
			if h.MemberCount > 0 {
				summaries = append(summaries, RoomSummary{h.Room, h.MemberCount, h.Version, h.Owner.Epoch, h.Owner.Address, h.Standby.Address})
			}
		}
	}, func(err error) {
		if err != nil {
			done(nil, newUnavailable("read rooms: "+err.Error()))
			return
		}
		slices.SortFunc(summaries, func(a, b RoomSummary) int { return strings.Compare(a.Name, b.Name) })
		done(summaries, nil)
	})
}

// ListMembers reads the committed members of room, in join order.
func (g *Gateway) ListMembers(room string, done func([]protocol.Member, *protocol.Error)) {
	g.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
		if err == nil && len(committed.Members) == 0 {
			err = newNotFound("room %q has no members", room)
		}
		done(committed.Members, err)
	})
}

// Precondition runs on the loop after a request's roster read, which fixes what the request applies to. An error
// ends the request without an effect. Otherwise it runs to its end, since a new owner may have to complete it.
type Precondition func() *protocol.Error

// readRosterAndCheck is ReadRoster, which then fails with the first error of preconditions.
func (g *Gateway) readRosterAndCheck(room string, preconditions []Precondition, done rosterCallback) {
	g.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
		for _, check := range preconditions {
			err = cmp.Or(err, check())
		}
		done(committed, err)
	})
}

// MuteMember turns off the given sources of a member, who may turn them on again.
func (g *Gateway) MuteMember(room, identity string, sources protocol.Publishing, done func(*protocol.Error), preconditions ...Precondition) {
	g.callForMember(wire.AdminRequest{Action: wire.AdminMute, Room: room, Sources: sources}, identity, keepError(done), preconditions...)
}

// RemoveMember commits a member's leave, and revokes the identity's earlier tokens. Once it is done, no takeover can send media to the member.
func (g *Gateway) RemoveMember(room, identity string, done func(*protocol.Error), preconditions ...Precondition) {
	g.callForMember(wire.AdminRequest{Action: wire.AdminRemove, Room: room}, identity, keepError(done), preconditions...)
}

// GetMemberStats explains the connection and quality of a member.
func (g *Gateway) GetMemberStats(room, identity string, done func(wire.MemberStats, *protocol.Error)) {
	g.callForMember(wire.AdminRequest{Action: wire.AdminGetStats, Room: room}, identity, func(reply wire.AdminReply) {
		done(reply.Stats, reply.Error)
	})
}

// EndRoom removes every member of room.
func (g *Gateway) EndRoom(room string, done func(*protocol.Error), preconditions ...Precondition) {
	request := wire.AdminRequest{Action: wire.AdminEndRoom, Room: room}
	g.readRosterAndCheck(room, preconditions, func(committed roster.Committed, err *protocol.Error) {
		switch {
		case err != nil:
			done(err)
		case len(committed.Members) == 0:
			g.reportAbsence(request, committed, keepError(done))
		default:
			request.RosterVersion = committed.Version
			g.callOwner(request, keepError(done))
		}
	})
}

// reportAbsence answers a request whose target is not in committed. ErrorNotFound tells the
// caller that an earlier attempt has taken effect, so after a removal the room's owner must confirm that.
func (g *Gateway) reportAbsence(request wire.AdminRequest, committed roster.Committed, done func(wire.AdminReply)) {
	notFound := newNotFound("room %q has no members", request.Room)
	if len(committed.Members) > 0 {
		notFound = newNotFound("room %q has no member with identity %q", request.Room, request.Identity)
	}
	finishRequest := func(err *protocol.Error) { done(wire.AdminReply{Error: cmp.Or(err, notFound)}) }
	removalIndex := slices.IndexFunc(committed.Changes, func(change protocol.RosterChange) bool {
		return (change.Reason == protocol.LeaveRemoved || change.Reason == protocol.LeaveRoomEnded) &&
			(request.Action == wire.AdminEndRoom || change.Member.Identity == request.Identity)
	})
	if request.Action == wire.AdminGetStats {
		finishRequest(nil)
		return
	}
	if leave := findLastChange(committed.Changes, request.Identity); request.Action == wire.AdminRemove && leave != nil && leave.Reason != protocol.LeaveRemoved {
		// The member may have left between a failed attempt and this one, and that leave revoked no token.
		request.MemberID = leave.Member.ID
		g.callOwner(request, keepError(finishRequest))
		return
	}
	roster.ReadHeader(g.store, request.Room, func(header roster.Header, err error) {
		check := wire.AdminRequest{Action: wire.AdminGetStats, Room: request.Room, IsAbsenceCheck: true}
		mayHaveRival := header.Rivals != nil
		if request.Action != wire.AdminEndRoom {
			check.MemberID = header.Rivals.FindIdentity(request.Identity)
			if mayHaveRival = check.MemberID != 0; !mayHaveRival && removalIndex >= 0 {
				check.MemberID = committed.Changes[removalIndex].Member.ID
			}
		}
		switch {
		case err != nil:
			finishRequest(newUnavailable(fmt.Sprintf("read room %q: %v", request.Room, err)))
		case !mayHaveRival && (removalIndex < 0 || header.Owner.Address == ""):
			finishRequest(nil)
		default:
			g.callOwner(check, keepError(finishRequest))
		}
	})
}

// findLastChange returns the last of changes whose member has identity, or nil.
func findLastChange(changes []protocol.RosterChange, identity string) *protocol.RosterChange {
	for index, change := range slices.Backward(changes) {
		if change.Member.Identity == identity {
			return &changes[index]
		}
	}
	return nil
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

func newNotFound(format string, arguments ...any) *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf(format, arguments...)}
}

// callForMember resolves identity to an ID, and sets the WallTime and RosterVersion that make request idempotent.
func (g *Gateway) callForMember(request wire.AdminRequest, identity string, done func(wire.AdminReply), preconditions ...Precondition) {
	request.Identity, request.WallTime = identity, g.loop.GetWallTime()
	g.readRosterAndCheck(request.Room, preconditions, func(committed roster.Committed, err *protocol.Error) {
		switch index := slices.IndexFunc(committed.Members, func(member protocol.Member) bool { return member.Identity == identity }); {
		case err != nil:
			done(wire.AdminReply{Error: err})
		case index < 0:
			g.reportAbsence(request, committed, done)
		default:
			request.MemberID, request.RosterVersion = committed.Members[index].ID, committed.Version
			g.callOwner(request, done)
		}
	})
}

func (g *Gateway) callOwner(request wire.AdminRequest, done func(wire.AdminReply)) {
	call := g.startCall(request, done)
	call.route = g.openRoute(request.Room)
	call.route.addUser(call.request.ID, call)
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
	timer   *eventloop.Timer
	done    func(wire.AdminReply)
}

func (g *Gateway) startCall(request wire.AdminRequest, done func(wire.AdminReply)) *adminCall {
	request.ID = g.allocateID()
	call := &adminCall{gateway: g, request: request, done: done}
	call.timer = g.loop.RunAfter(adminTimeout, func() {
		call.refuse(newUnavailable(fmt.Sprintf("the node did not confirm within %s; the request may still take effect", adminTimeout)))
	})
	g.adminCalls[request.ID] = call
	return call
}

func (c *adminCall) attach() {
	if !c.isSent {
		c.isSent = true
		request := c.request
		request.Epoch = c.route.owner.Epoch
		c.route.link.send(&wire.Envelope{AdminRequest: &request})
	}
}

func (c *adminCall) detach() { c.isSent = false }

func (c *adminCall) reportOwnerLoss() {}

func (c *adminCall) hasLostMedia() bool { return false }

// A cancellation creates an absent room as its join would, since the room must store it.
func (c *adminCall) isAdmitted() bool { return c.request.Action != wire.AdminCancelJoin }

func (c *adminCall) refuse(err *protocol.Error) { c.finish(wire.AdminReply{Error: err}) }

func (c *adminCall) finish(reply wire.AdminReply) {
	c.timer.Stop()
	delete(c.gateway.adminCalls, c.request.ID)
	if c.route != nil {
		c.route.removeUser(c.request.ID)
	}
	c.done(reply)
}
