package control

import (
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
)

// handleRetirement is called when n.retirements learns that process can serve no client any more.
func (n *Node) handleRetirement(process registry.Process) {
	n.logger.Debug("node is retired", "address", process.Address, "incarnation", process.Incarnation)
	n.store.HandleRetirement()
}

// retireSelf stores the node's exit. Without a store, the peers that hear the announcement do so later.
func (n *Node) retireSelf(done func()) {
	if n.isExiting = true; n.store.IsFailing() {
		done()
		return
	}
	registry.Retire(n.store.GetUnguarded(), n.self.GetProcess(), func(error) { done() })
}

// startIncarnation makes a process that was retired while it ran equal to a new one, since the cluster relies on its end.
func (n *Node) startIncarnation() {
	n.logger.Error("this node was retired while it was running; it discards its rooms and registers as a new process")
	for _, r := range n.rooms.ListValues() {
		r.yieldOwnership(roster.Grant{})
	}
	for _, standby := range n.standbyRooms.ListValues() {
		standby.close()
	}
	n.archive.Clear()
	n.payloads.Clear()
	n.self.Incarnation, n.hasRegistered = n.config.Random.Uint64()|1, false
}

// trackRetirement asks to be kept informed of the process that holds grant, and reports whether it is known to be retired.
func (n *Node) trackRetirement(grant roster.Grant) (isRetired bool) {
	process := registry.Process{Address: grant.Address, Incarnation: grant.Incarnation}
	n.retirements.Track(process)
	return n.retirements.IsRetired(process)
}
