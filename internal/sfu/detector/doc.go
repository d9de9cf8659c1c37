// Package detector decides when a node or its path to the clients has failed, and when a room should move.
// It sends its own probes and returns verdicts; the caller acts on them.
//
//   - A [Cluster] is this node's view of the zones, peers and gateways, which tells a partition from a failure.
//   - An [OwnerWatch] decides on the takeover of each [Replica] of one owner.
//   - A [MediaPath] finds a silence, loss or a size limit between this node and its clients.
//
// docs/failover.md outlines the rules.
package detector
