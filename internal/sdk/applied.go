package sdk

import "github.com/curvato/steadycall/protocol"

// getAppliedVersion returns the roster version up to which the client has applied every mute.
func (c *Client) getAppliedVersion() uint64 {
	committed, _ := c.getCommittedPublishing()
	return c.requests.requestVersions.GetAppliedVersion(c.publishing.Subtract(committed), c.roster.version)
}

func (c *Client) sendApplied() {
	version := c.getAppliedVersion()
	if version >= c.roster.unappliedVersion {
		c.roster.unappliedVersion = 0
	}
	applied := &protocol.Applied{RosterVersion: version, IsConfirmed: !c.isProvisional}
	if c.config.GetWriteDelay != nil {
		applied.WriteDelayMillis = uint32(max(c.config.GetWriteDelay().Milliseconds(), 0))
	}
	c.signalling.send(&protocol.ClientMessage{Applied: applied})
}

func (c *Client) sendAppliedIfDue() {
	if due := c.roster.unappliedVersion; due != 0 && c.getAppliedVersion() >= due {
		c.sendApplied()
	}
}

// acknowledgeLeave ends the media session, and says so on every connection. The client must be closed next.
func (c *Client) acknowledgeLeave(leaveVersion uint64) {
	c.closeSession()
	applied := &protocol.Applied{RosterVersion: max(leaveVersion, c.roster.version), HasLeft: true}
	for _, connection := range c.signalling.connections {
		connection.Send(&protocol.ClientMessage{Applied: applied})
	}
}
