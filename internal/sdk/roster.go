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
	members     []protocol.Member
	version     uint64
	provisional []protocol.MemberPublishing
	// isShared means that members has been handed out and must be copied before a change.
	isShared     bool
	nextSyncTime eventloop.Time
}

func (r *roster) reset(members []protocol.Member, version uint64) {
	r.members, r.version, r.isShared = members, version, true
}

func (r *roster) getSnapshot() []protocol.Member {
	r.isShared = true
	return r.members
}

func (r *roster) findMember(id protocol.MemberID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.members, id, func(member protocol.Member, id protocol.MemberID) int {
		return cmp.Compare(member.ID, id)
	})
}

func (r *roster) applyChange(change protocol.RosterChange) {
	if r.isShared {
		r.members, r.isShared = slices.Clone(r.members), false
	}
	r.version = change.Version
	index, isFound := r.findMember(change.Member.ID)
	switch {
	case change.Kind == protocol.ChangeJoin:
		r.members = append(r.members, change.Member)
	case !isFound:
	case change.Kind == protocol.ChangeLeave:
		r.members = slices.Delete(r.members, index, index+1)
	default:
		r.members[index] = change.Member
	}
}

func (c *Client) handleRosterChanges(changes []protocol.RosterChange) {
	for _, change := range changes {
		if c.isClosed || change.Version <= c.roster.version {
			continue
		}
		if change.Version > c.roster.version+1 {
			c.requestMissingChanges(change.Version)
			return
		}
		previous := c.roster.getPublishing(change.Member.ID)
		c.roster.applyChange(change)
		if change.Member.Publishing.Camera || change.Member.Publishing.Screen {
			c.addMissingSlots()
		}
		if change.Member.ID == c.memberID {
			c.applyOwnChange(change)
		}
		c.emit(RosterChanged{Change: change})
		if change.Kind == protocol.ChangeUpdate {
			c.reportPublishing(change.Member.ID, previous)
		}
		if change.Kind == protocol.ChangeLeave {
			c.handleMemberLeft(change)
		}
	}
}

func (c *Client) applyOwnChange(change protocol.RosterChange) {
	if change.HasNewRights {
		c.setRights(change.Member.Rights)
	}
	if change.Muted != nil {
		c.applyMute(*change.Muted)
	}
}

func (c *Client) setRights(rights protocol.Rights) {
	hasGainedSubscribe := rights.CanSubscribe && !c.rights.CanSubscribe
	c.rights = rights
	if !rights.CanPublish {
		c.applyMute(c.publishing)
	}
	if hasGainedSubscribe {
		c.requests.isSubscriptionSent = false
		c.flushRequests()
	}
}

// applyMute turns off the sources that the server has turned off, also in an update that may have to be repeated.
func (c *Client) applyMute(sources protocol.Publishing) {
	c.applyPublishing(c.publishing.RemoveSources(sources))
	if c.requests.pendingUpdate != nil {
		c.SetPublishing(c.publishing)
	}
}

// getPublishing returns what a member publishes, including an update that waits for the store.
func (r *roster) getPublishing(id protocol.MemberID) protocol.Publishing {
	index, isFound := r.findMember(id)
	if !isFound {
		return protocol.Publishing{}
	}
	for _, member := range r.provisional {
		if member.ID == id {
			return member.Publishing
		}
	}
	return r.members[index].Publishing
}

// ListMembers returns a copy of the roster, with the updates that wait for the store.
func (c *Client) ListMembers() []protocol.Member {
	members := slices.Clone(c.roster.members)
	for index := range members {
		members[index].Publishing = c.roster.getPublishing(members[index].ID)
	}
	return members
}

func (c *Client) setProvisional(provisional []protocol.MemberPublishing) {
	if slices.Equal(provisional, c.roster.provisional) {
		return
	}
	previousMembers := c.ListMembers()
	c.roster.provisional = provisional
	for _, member := range previousMembers {
		c.reportPublishing(member.ID, member.Publishing)
	}
}

func (c *Client) reportPublishing(id protocol.MemberID, previous protocol.Publishing) {
	if publishing := c.roster.getPublishing(id); publishing != previous {
		c.emit(PublishingChanged{MemberID: id, Publishing: publishing})
	}
}

func (c *Client) handleMemberLeft(change protocol.RosterChange) {
	switch {
	case change.Member.ID != c.memberID:
	case c.requests.isLeaving:
		c.handleAck(protocol.Ack{HasLeft: true, RosterVersion: change.Version})
	default:
		c.closeWithError(&protocol.Error{
			Code: protocol.ErrorLeft, Message: "the member left the roster with reason " + string(change.Reason),
			IsFatal: true, LeaveReason: change.Reason, RosterVersion: change.Version,
		})
	}
}

func (c *Client) requestMissingChanges(knownVersion uint64) {
	if now := c.loop.Now(); knownVersion > c.roster.version && now >= c.roster.nextSyncTime {
		c.roster.nextSyncTime = now.Add(syncInterval)
		c.signalling.send(&protocol.ClientMessage{Sync: &protocol.Sync{RosterVersion: c.roster.version}})
	}
}
