package control

import (
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

func (n *Node) measureDistance(address string, reply *wire.HeartbeatReply) {
	if n.self.Region == "" {
		return
	}
	if node := n.registry.GetRecord(address); node != nil {
		n.distances.HandleReply(n.loop.Now(), node.Region, reply)
	}
}

// checkRegionSettings logs each new contradiction among the settings of the cell's nodes. The node keeps
// running, since a cluster passes through such a state while it is given regions.
func (n *Node) checkRegionSettings() {
	previous := n.regionProblem
	n.regionProblem = ""
	if err := registry.CheckRegions(n.registry.ListNodes()); err != nil {
		if n.regionProblem = err.Error(); n.regionProblem != previous {
			n.logger.Error("region settings are inconsistent", "error", err)
		}
	}
}
