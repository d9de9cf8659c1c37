package detector

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// From outside, a region that is cut off from the others looks like a lost one, while its clients still have their
// media. So its rooms are taken only if a node of that region confirms the owner's failure, or clients report it.

// getRegion returns the region of the node at address. For a gateway or an unknown node it returns this node's own.
func (c *Cluster) getRegion(address string) string {
	if node := c.Registry.GetRecord(address); node != nil {
		return node.Region
	}
	return c.Region
}

// RecordSilentOwners takes a gateway's or a standby's report that the clients of the nodes at addresses have lost their media.
// One that starts long after their region's last reply has another cause than the loss of that region.
func (c *Cluster) RecordSilentOwners(addresses []string) {
	if c.regionLossTimes == nil {
		c.regionLossTimes = map[string]eventloop.Time{}
	}
	now := c.Loop.Now()
	hasJustAnswered := func(peer *liveness.Peer) bool { return now.Sub(peer.AnsweredTime) < GrantLifetime }
	for _, address := range addresses {
		region := c.getRegion(address)
		if region != c.Region && (c.IsRegionLost(region) || slices.ContainsFunc(c.listRegionPeers(region), hasJustAnswered)) {
			c.regionLossTimes[region] = now
		}
	}
}

// RecordRegionReply ends the reports about the region of the node at address, if that has answered
// a heartbeat from after them.
func (c *Cluster) RecordRegionReply(address string, sendTime eventloop.Time) {
	if len(c.regionLossTimes) == 0 {
		return
	}
	if region := c.getRegion(address); sendTime.Sub(c.regionLossTimes[region]) > EvidenceLifetime {
		delete(c.regionLossTimes, region)
	}
}

// IsRegionLost reports whether clients lost the media of region as it fell silent.
func (c *Cluster) IsRegionLost(region string) bool { return c.regionLossTimes[region] != 0 }

// IsInLostRegion reports whether the region of the node at address is lost, and still silent.
func (c *Cluster) IsInLostRegion(address string) bool {
	region := c.getRegion(address)
	return c.IsRegionLost(region) && c.IsRegionSilent(region)
}

// IsRegionSilent reports whether region has watched peers, and all are down.
func (c *Cluster) IsRegionSilent(region string) bool {
	peers := c.listRegionPeers(region)
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer *liveness.Peer) bool { return peer.IsUp(InquiryDelay) })
}

// isRegionCutOff reports whether there are several other regions, and none answers. With only one, a late reply of the store may
// follow its election.
func (c *Cluster) isRegionCutOff() bool {
	regions := map[string]bool{}
	for _, peer := range c.Monitor.ListPeers() {
		if region := c.getRegion(peer.Address); region != c.Region {
			if !c.hasRegionStoppedAnswering(peer) {
				return false
			}
			regions[region] = true
		}
	}
	return len(regions) > 1
}

// hasRegionStoppedAnswering reports whether peer is in another region, where a reply is overdue and no later heartbeat
// has one. Its earlier replies then do not show that this node still reaches it.
func (c *Cluster) hasRegionStoppedAnswering(peer *liveness.Peer) bool {
	region := c.getRegion(peer.Address)
	if region == c.Region {
		return false
	}
	var answeredTime, unansweredTime eventloop.Time
	for _, other := range c.listRegionPeers(region) {
		if answeredTime = max(answeredTime, other.AnsweredTime); other.GetDelay() >= InquiryDelay {
			unansweredTime = max(unansweredTime, other.GetSilenceStart().Add(-other.RoundTrip))
		}
	}
	return unansweredTime >= answeredTime
}

func (c *Cluster) listRegionPeers(region string) []*liveness.Peer {
	return slices.DeleteFunc(c.Monitor.ListPeers(), func(peer *liveness.Peer) bool {
		return c.getRegion(peer.Address) != region
	})
}

func (w *OwnerWatch) getRegion() string { return w.cluster.getRegion(w.peer.Address) }

// isInOnlyOtherRegion reports whether the owner is in another region, and no third region has a node.
func (w *OwnerWatch) isInOnlyOtherRegion() bool {
	c, region := w.cluster, w.getRegion()
	for _, node := range c.Registry.ListNodes() {
		if node.Region != c.Region && node.Region != region {
			return false
		}
	}
	return region != c.Region
}

// mayBeBeyondPartition reports whether the owner is in another region, and nothing there has confirmed its failure.
func (w *OwnerWatch) mayBeBeyondPartition() bool {
	return w.getRegion() != w.cluster.Region && !w.isRecent(w.regionVerdictTime) && !w.hasClientReport()
}

// hasClientReport reports whether clients have lost their media in the owner's present silence. For an owner
// in another region, they must be clients of that region's nodes.
func (w *OwnerWatch) hasClientReport() bool {
	if region := w.getRegion(); region != w.cluster.Region {
		return w.isRecent(w.cluster.regionLossTimes[region])
	}
	return w.isRecent(w.cluster.clientSilenceTime)
}

// isLostWithRegion reports whether the node at address is in the owner's region, where every node is down, and none
// has answered since the owner fell silent.
func (w *OwnerWatch) isLostWithRegion(address string) bool {
	region := w.getRegion()
	return region != w.cluster.Region && w.cluster.getRegion(address) == region && !w.isRecent(w.regionVerdictTime) &&
		w.cluster.IsRegionSilent(region) && !slices.ContainsFunc(w.cluster.listRegionPeers(region), func(peer *liveness.Peer) bool {
		return peer.AnsweredTime >= min(w.peer.GetSilenceStart(), w.suspicionTime)
	})
}

// isRegionSuspected reports whether the owner is in another region, where no node has answered a later heartbeat than the owner's first unanswered one.
func (w *OwnerWatch) isRegionSuspected() bool {
	region := w.getRegion()
	return region != w.cluster.Region && !slices.ContainsFunc(w.cluster.listRegionPeers(region), func(peer *liveness.Peer) bool {
		return peer.AnsweredTime.Add(w.peer.RoundTrip) > w.peer.GetSilenceStart()
	})
}

// probeRegion makes the silence of the owner's region measurable, since its other nodes get few heartbeats.
func (w *OwnerWatch) probeRegion() {
	for _, peer := range w.cluster.listRegionPeers(w.getRegion()) {
		if peer.GetSilenceStart() == eventloop.Never {
			peer.SendHeartbeat()
		}
	}
}

// hasFailedWithRegion reports whether the owner is silent together with the other nodes and the clients of its region, while
// this node has input. Neither a stall of the owner nor a late segment explains that, and a witness could add nothing.
func (w *OwnerWatch) hasFailedWithRegion() bool {
	c, region, delay := w.cluster, w.getRegion(), w.peer.GetDelay()
	return region != c.Region && w.hasClientReport() && delay+tickTolerance >= SuspicionTimeout+c.Monitor.GetStarvationDelay() &&
		c.Monitor.GetRunningTime().Sub(c.receiveTime) < delay-InquiryDelay && c.IsRegionSilent(region) && w.hasFallenSilentWithPeer()
}

// hasFallenSilentWithPeer reports whether another node of the owner's silent region answered until about the same time.
// Otherwise a pause of the owner alone explains that silence.
func (w *OwnerWatch) hasFallenSilentWithPeer() bool {
	return slices.ContainsFunc(w.cluster.listRegionPeers(w.getRegion()), func(peer *liveness.Peer) bool {
		return peer != w.peer && peer.GetDelay() <= w.peer.GetDelay()+SuspicionTimeout
	})
}
