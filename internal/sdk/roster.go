package sdk

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// syncInterval spaces Sync requests, so that one gap does not draw a request per later change.
const syncInterval = 500 * time.Millisecond

// roster is the client's copy of the room's roster.
type roster struct {
	members []protocol.Member
	version uint64
	// isShared means that members has been handed out and must be copied before a change.
	isShared     bool
	nextSyncTime eventloop.Time
	// unappliedVersion is that of a Joined, or of a change of the client's own entry, that no Applied has covered, or 0.
	unappliedVersion uint64
}

func compareMemberIDs(a, b protocol.Member) int { return cmp.Compare(a.ID, b.ID) }

func (r *roster) reset(members []protocol.Member, version uint64) {
	// The own entry of a member of the audience comes last.
	if !slices.IsSortedFunc(members, compareMemberIDs) {
		members = slices.SortedFunc(slices.Values(members), compareMemberIDs)
	}
	r.members, r.version, r.isShared = members, version, true
}

func (r *roster) getSnapshot() []protocol.Member {
	r.isShared = true
	return r.members
}

func (r *roster) applyChange(change protocol.RosterChange) {
	if r.isShared {
		r.members, r.isShared = slices.Clone(r.members), false
	}
	r.version = change.Version
	index := slices.IndexFunc(r.members, func(member protocol.Member) bool { return member.ID == change.Member.ID })
	switch {
	case change.Kind == protocol.ChangeJoin:
		// A member that leaves the audience has an earlier ID.
		index, _ = slices.BinarySearchFunc(r.members, change.Member, compareMemberIDs)
		r.members = slices.Insert(r.members, index, change.Member)
	case index < 0:
	case change.Kind == protocol.ChangeLeave:
		r.members = slices.Delete(r.members, index, index+1)
	default:
		r.members[index] = change.Member
	}
}

func (c *Client) handleRosterChanges(message *protocol.RosterChanges) {
	defer c.sendAppliedIfDue()
	if message.Range.Through != 0 && message.Range.Through <= c.roster.version {
		return
	}
	if message.Range.After > c.roster.version {
		c.requestMissingChanges(message.Range.Through)
		return
	}
	for _, change := range message.Changes {
		if c.isClosed || change.Version <= c.roster.version {
			continue
		}
		if change.Version > max(c.roster.version+1, message.Range.Through) {
			c.requestMissingChanges(change.Version)
			return
		}
		c.roster.applyChange(change)
		if change.Member.ID == c.memberID {
			c.roster.unappliedVersion = change.Version
		}
		if change.Member.ID == c.memberID || change.Version == c.requests.acknowledgedVersion {
			c.applyMutes()
		}
		c.emit(RosterChanged{Change: change})
		if change.Room != (protocol.RoomState{}) {
			c.setRoomState(change.Room)
		}
		if change.Kind == protocol.ChangeLeave {
			c.handleMemberLeft(change)
		}
	}
	if message.Range.Through == 0 || c.isClosed {
		return
	}
	c.roster.version = message.Range.Through
	// The range may include acknowledgedVersion.
	if c.applyMutes(); message.Room != (protocol.RoomState{}) {
		c.setRoomState(message.Room)
	}
}

func (c *Client) handleMemberLeft(change protocol.RosterChange) {
	if change.Member.ID == c.memberID {
		c.handleOwnLeave(&protocol.Error{
			Code: protocol.ErrorLeft, Message: "the member left the roster with reason " + string(change.Reason),
			IsFatal: true, LeaveReason: change.Reason, RosterVersion: change.Version, CommandSequence: change.CommandSequence,
			RevokesTokens: change.RevokesTokens,
		})
	}
}

// handleOwnLeave closes the client. cause decides the outcome of its commands, and is no error after Leave.
func (c *Client) handleOwnLeave(cause *protocol.Error) {
	c.acknowledgeLeave(cause.RosterVersion)
	if !c.requests.isLeaving {
		c.closeWithError(cause)
		return
	}
	c.finishCommands(cause)
	c.handleAck(protocol.Ack{HasLeft: true, RosterVersion: cause.RosterVersion})
}

func (c *Client) requestMissingChanges(knownVersion uint64) {
	if now := c.loop.Now(); knownVersion > c.roster.version && now >= c.roster.nextSyncTime {
		c.roster.nextSyncTime = now.Add(syncInterval)
		c.signalling.send(&protocol.ClientMessage{Sync: &protocol.Sync{RosterVersion: c.roster.version, AcceptsRange: true}})
	}
}
