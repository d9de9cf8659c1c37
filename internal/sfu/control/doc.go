// Package control is the sans-IO control loop of a forwarding node. It connects the
// packages room, session, replication, detector and scheduler, and dispatches their input.
//
// Every input enters through [Node.HandleEnvelope], from another process, or [Node.HandleEvent], from a media worker.
//
//   - As an owner, a Node has an ownedRoom for each room: its roster, a session for each member, and its standbys.
//   - As a standby, it has a standbyRoom for each replica and an ownerWatch for each owner.
//     When the watch decides on a takeover, standbyRoom.promote turns the replica into an ownedRoom.
//   - For gateways, a lookup finds or claims a room.
//
// docs/internals.md explains the design.
package control
