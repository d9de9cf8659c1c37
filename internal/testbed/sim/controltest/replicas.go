package controltest

import (
	"fmt"
	"strings"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// GetReplica returns the replica from which the node would continue the session of client, or nil.
func (w *Workers) GetReplica(client *Client) *mediaplane.Replica {
	for _, room := range w.rooms {
		if session := room.sessions.Get(client.MemberID); session != nil && room.hasClient(client) {
			return session.Replica
		}
	}
	return nil
}

// EmitReplica reports replica for the session of client, as the owner's worker does.
func (w *Workers) EmitReplica(client *Client, replica *mediaplane.Replica) {
	for _, room := range w.rooms {
		if session := room.sessions.Get(client.MemberID); session != nil && room.hasClient(client) {
			w.emit(mediaplane.ReplicaChanged{Key: session.Key, Replica: replica})
		}
	}
}

// IsOffered reports whether the client's latest offer has a candidate of node.
func (c *Client) IsOffered(node *Process) bool {
	for address, other := range c.cluster.nodesByRelayAddress {
		if other == node {
			return strings.Contains(c.offer.SDP, fmt.Sprintf(" %s %d ", address.Addr(), address.Port()))
		}
	}
	return false
}
