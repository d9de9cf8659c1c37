package sdk

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// SetPublishing turns sources on and off. Acknowledged follows the commit.
func (c *Client) SetPublishing(publishing protocol.Publishing) {
	requests := &c.requests
	if c.isClosed || requests.isLeaving {
		return
	}
	enabled := publishing.Subtract(c.publishing)
	requests.requestVersions.SetVersion(enabled, c.roster.version)
	requests.uncommittedSources = requests.uncommittedSources.Union(enabled)
	c.applyPublishing(publishing)
	requests.updateSequence++
	update := &protocol.Update{Sequence: requests.updateSequence, Publishing: publishing, RequestVersions: new(requests.requestVersions)}
	requests.pendingUpdate, requests.isUpdateSent = update, false
	c.flushRequests()
	c.emit(UpdateRequested{Update: *update})
}

func (c *Client) applyPublishing(publishing protocol.Publishing) {
	c.publishing = publishing
	if sender := c.getSender(); sender != nil {
		sender.SetPublishing(publishing)
	}
}

// applyMutes turns off each source that the roster shows as off although it includes the
// request that turned the source on. The server can turn none on.
func (c *Client) applyMutes() {
	requests := &c.requests
	index := slices.IndexFunc(c.roster.members, func(member protocol.Member) bool { return member.ID == c.memberID })
	if index < 0 {
		return
	}
	if requests.pendingUpdate == nil && c.roster.version >= requests.acknowledgedVersion {
		requests.uncommittedSources = protocol.Publishing{}
	}
	muted := c.publishing.Subtract(c.roster.members[index].Publishing).Subtract(requests.uncommittedSources)
	if muted == (protocol.Publishing{}) {
		return
	}
	c.applyPublishing(c.publishing.Subtract(muted))
	if requests.pendingUpdate != nil {
		// A sent message is immutable.
		requests.pendingUpdate = new(*requests.pendingUpdate)
		requests.pendingUpdate.Publishing = c.publishing
	}
}
