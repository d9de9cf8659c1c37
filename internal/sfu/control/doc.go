// Package control is the sans-IO control plane of a forwarding node: admission,
// rosters, session signalling, replication and takeover.
//
// Every input enters through [Node.HandleEnvelope], from another process, or [Node.HandleEvent], from a media worker.
//
//   - As an owner, a Node has a room with a member for each roster entry. A member has an attachment, which is
//     its connection through a gateway, and a session. Each standbyLink replicates the room to one standby.
//   - As a standby, it has a standbyRoom for each replica and an ownerWatch for each owner.
//     Package detector decides on a takeover, and standbyRoom.promote turns the replica into a room.
//   - For gateways, a lookup finds or claims a room.
//   - A scheduler.Pool assigns sessions to media workers, and the peerSet chooses standbys.
//
// docs/failover.md and docs/placement.md state the rules.
package control
