package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A region is cut off after regionSilenceTimeout without a reply. The members' timeouts then wait for up to
// maxPartitionDuration. A longer one lists for longer those that have vanished with a lost region.
const regionSilenceTimeout, maxPartitionDuration = 3 * time.Second, 10 * time.Minute

func (n *Node) measureDistance(address string, reply *wire.HeartbeatReply) {
	if n.self.Region == "" {
		return
	}
	if node := n.registry.GetRecord(address); node != nil {
		n.distances.HandleReply(n.loop.Now(), node.Region, reply)
		if _, isKnown := n.regionReplyTimes[node.Region]; isKnown {
			n.regionReplyTimes[node.Region] = n.monitor.GetRunningTime()
		}
	}
}

// isRegionCutOff reports whether region has been silent for less than maxPartitionDuration.
func (n *Node) isRegionCutOff(region string) bool {
	replyTime, isKnown := n.regionReplyTimes[region]
	silence := n.monitor.GetRunningTime().Sub(replyTime)
	return isKnown && region != n.self.Region && silence > regionSilenceTimeout && silence < maxPartitionDuration
}

func (n *Node) getPartitionAge() (age time.Duration) {
	for region, replyTime := range n.regionReplyTimes {
		if n.isRegionCutOff(region) {
			age = max(age, n.monitor.GetRunningTime().Sub(replyTime))
		}
	}
	return age
}

// updateRegions follows a change of the registry.
func (n *Node) updateRegions() {
	// An inactive node gets no heartbeats. It has drained, unless its region was already silent.
	awaited := slices.DeleteFunc(n.registry.ListRecords(), func(node *registry.Node) bool {
		return node.State == registry.StateRetired || node.State == registry.StateInactive && !n.isRegionCutOff(node.Region)
	})
	previous := n.regionReplyTimes
	n.regionReplyTimes = map[string]eventloop.RunningTime{}
	for _, region := range registry.ListRegions(awaited) {
		replyTime, isKnown := previous[region]
		if !isKnown {
			replyTime = n.monitor.GetRunningTime()
		}
		n.regionReplyTimes[region] = replyTime
	}
	n.checkRegionSettings()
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
