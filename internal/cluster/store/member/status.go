// Package member runs one member of the embedded etcd cluster.
package member

// PortCount is the number of consecutive ports that a member uses.
const PortCount = 3

// Status is a snapshot of a Member.
type Status struct {
	// IsReady means that the member votes, knows a leader and serves clients.
	IsReady  bool
	IsLeader bool
}
