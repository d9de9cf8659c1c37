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

// A message needs less than maxDismissalDelay to tell a node that it no longer holds a room. By maxTakeoverDelay into a
// partition, a standby beyond it has taken the room if it will, and this node has noticed the loss of the clients.
const maxDismissalDelay, maxTakeoverDelay = 3 * time.Second, 10 * time.Second

// holderHistory tells in which regions other nodes have held a room.
type holderHistory struct {
	// standbyTimes holds, by region, when the room last dropped a standby there.
	standbyTimes map[string]eventloop.RunningTime
	// inheritanceTime is when this node claimed the room with members, whose earlier holders may be anywhere, or 0.
	inheritanceTime eventloop.RunningTime
}

func (r *ownedRoom) recordStandbyRegion(address string) {
	if region := r.node.peers.GetRegion(address); region != r.node.self.Region {
		if r.holders.standbyTimes == nil {
			r.holders.standbyTimes = map[string]eventloop.RunningTime{}
		}
		r.holders.standbyTimes[region] = r.node.monitor.GetRunningTime()
	}
}

func (h roomHost) MayHaveCutOffOwner(witnessTime eventloop.RunningTime) bool {
	r, n, writer := h.room, h.room.node, h.room.roster.GetWriter()
	if writer == nil {
		return true
	}
	header := writer.GetHeader()
	addresses := append(header.Exposure.ListAddresses(), header.Standby.Address, header.SecondStandby.Address)
	sectionCounts := map[string]int{}
	if r.hub != nil {
		r.hub.RaiseSectionCounts(sectionCounts)
	}
	for region, replyTime := range n.regionReplyTimes {
		if !n.isRegionCutOff(region) || witnessTime.Sub(replyTime) > maxTakeoverDelay {
			continue
		}
		mayBeInRegion := func(address string) bool {
			node := n.registry.GetRecord(address)
			return address != "" && (node == nil || node.Region == region)
		}
		if replyTime.Sub(max(r.holders.standbyTimes[region], r.holders.inheritanceTime)) < maxDismissalDelay ||
			sectionCounts[region] > 0 || slices.ContainsFunc(addresses, mayBeInRegion) {
			return true
		}
	}
	return false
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
