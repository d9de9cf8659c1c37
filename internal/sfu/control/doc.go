// Package control is the sans-IO control plane of a forwarding node. It passes each input to the package that
// has its state, connects those packages, and decides which rooms the node takes.
//
// Every input enters through [Node.HandleEnvelope], from another process, or [Node.HandleEvent], from a media worker.
//
//   - An ownedRoom has a room.Room for the roster, a section.Section for the media sessions, and a
//     replication.Group for the standbys. Its clients are connections of package gatewaylink.
//   - A standbyRoom has a replication.Replica. Package detector decides on a takeover for each ownerWatch,
//     and standbyRoom.promote turns the replica into an ownedRoom.
//   - A further section of a room that spans nodes is an ownedRoom or standbyRoom too. Package spread connects them.
//   - Package lookup finds or claims a room for a gateway, and package cleanup scans the store for abandoned rooms.
//   - Package move decides when rooms go to their standbys, as in a drain.
//   - Package scheduler assigns rooms to media workers, and package storeaccess observes the store.
//
// None of those packages refers to Node. docs/internals.md outlines the rules.
package control
