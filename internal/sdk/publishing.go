package sdk

import (
	"slices"

	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// SetPublishing turns sources on and off, except those that a host has forbidden. Acknowledged follows the commit.
func (c *Client) SetPublishing(publishing protocol.Publishing) {
	requests := &c.requests
	if c.isClosed || requests.isLeaving {
		return
	}
	// A lost node may lack the block or demotion that this client has acknowledged.
	own, _ := c.getOwnMember()
	if publishing = publishing.Subtract(own.BlockedSources); c.hasLostPublishRight {
		publishing = protocol.Publishing{}
	}
	enabled := publishing.Subtract(c.publishing)
	requests.requestVersions.SetVersion(enabled, c.roster.version)
	requests.uncommittedSources = requests.uncommittedSources.Union(enabled)
	c.applyPublishing(publishing)
	c.requestUpdate()
}

// restorePublishing repeats the client's state to a room that has lost some of its updates.
// Only the sources that are on in the roster count as requested after its mutes.
func (c *Client) restorePublishing() {
	requests := &c.requests
	committed, _ := c.getCommittedPublishing()
	requests.acknowledgedVersion, requests.requestVersions, requests.uncommittedSources = 0, protocol.SourceVersions{}, c.publishing
	requests.requestVersions.SetVersion(committed, c.roster.version)
	if !requests.isLeaving && (committed != c.publishing || requests.pendingUpdate != nil) {
		c.requestUpdate()
	}
}

func (c *Client) getOwnMember() (member protocol.Member, isListed bool) {
	index := slices.IndexFunc(c.roster.members, func(member protocol.Member) bool { return member.ID == c.memberID })
	if index < 0 {
		return protocol.Member{}, false
	}
	return c.roster.members[index], true
}

func (c *Client) getCommittedPublishing() (publishing protocol.Publishing, isListed bool) {
	member, isListed := c.getOwnMember()
	return member.Publishing, isListed
}

func (c *Client) requestUpdate() {
	requests := &c.requests
	requests.updateSequence++
	update := c.buildUpdate()
	requests.pendingUpdate, requests.isUpdateSent = update, false
	c.flushRequests()
	c.emit(UpdateRequested{Update: *update})
}

// buildUpdate returns the latest sequence with the present state, which omits the sources that an administrator has muted.
func (c *Client) buildUpdate() *protocol.Update {
	return &protocol.Update{Sequence: c.requests.updateSequence, Publishing: c.publishing, RequestVersions: new(c.requests.requestVersions)}
}

func (c *Client) applyPublishing(publishing protocol.Publishing) {
	c.publishing = publishing
	if !publishing.Screen {
		c.screenChain = uplink.ScreenChain{}
	}
	if sender := c.getSender(); sender != nil {
		sender.SetPublishing(publishing)
	}
}

// applyMutes turns off each source that the roster shows as off although it includes the
// request that turned the source on. The server can turn none on, so a roster that shows one as on is corrected.
func (c *Client) applyMutes() {
	requests := &c.requests
	committed, isListed := c.getCommittedPublishing()
	if !isListed {
		return
	}
	hasEveryUpdate := requests.pendingUpdate == nil && c.roster.version >= requests.acknowledgedVersion
	if hasEveryUpdate {
		requests.uncommittedSources = protocol.Publishing{}
	}
	if muted := c.publishing.Subtract(committed).Subtract(requests.uncommittedSources); muted != (protocol.Publishing{}) {
		c.applyPublishing(c.publishing.Subtract(muted))
		if requests.pendingUpdate != nil {
			// A sent message is immutable.
			requests.pendingUpdate = new(*requests.pendingUpdate)
			requests.pendingUpdate.Publishing = c.publishing
		}
	}
	// A node that ignores RequestVersions commits an update that has crossed a mute as it was sent.
	if hasEveryUpdate && committed != c.publishing && !requests.isLeaving {
		c.requestUpdate()
	}
}
