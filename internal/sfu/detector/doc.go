// Package detector decides when a node or its path to the clients has failed, and when a room should move.
// It sends its own probes and returns verdicts; the caller acts on them.
//
//   - A [Cluster] is this node's view of the zones, peers and gateways, which tells a partition from a failure.
//   - An [OwnerWatch] decides on the takeover of each [Replica] of one owner.
//   - A [MediaPath] finds a silence, loss or a size limit between this node and its clients.
//
// A zone that is cut off has witnesses of its own. So a standby takes a room from another zone only if a node of a third
// zone or the store answers, or if a gateway reports that the clients have lost their media. With two zones, it suffices
// that no gateway fell silent with the owner. A node takes a room from another region only if a node there has lost the
// owner too, if the room spans nodes, or if its clients report their silence, to a gateway or to the standby.
//
// A media fault needs the evidence of two identities, so that one client's or one venue's link gives none.
package detector
