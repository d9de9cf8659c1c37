package controltest

import "github.com/curvato/steadycall/internal/sfu/mediaplane"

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
