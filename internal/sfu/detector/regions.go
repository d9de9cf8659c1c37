package detector

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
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

// HandleSilenceReport takes the report that the client of key has sent to this node. It returns true if that makes it at least
// half of the owner's clients, and the owner's region is silent too. The caller then passes the owner to RecordSilentOwners.
func (w *OwnerWatch) HandleSilenceReport(key mediaplane.SessionKey) (isRegionLost bool) {
	if w.reportTimes == nil {
		w.reportTimes = map[mediaplane.SessionKey]eventloop.Time{}
	}
	w.reportTimes[key] = w.cluster.Loop.Now()
	maps.DeleteFunc(w.reportTimes, func(_ mediaplane.SessionKey, reportTime eventloop.Time) bool { return !w.isRecent(reportTime) })
	if len(w.reportTimes) < MinAffectedCount || w.hasClientReport() || !w.cluster.IsRegionSilent(w.getRegion()) {
		return false
	}
	clientCount := 0
	for r := range w.replicas.IterateValues() {
		clientCount += r.clients.CountCheckableClients()
	}
	return 2*len(w.reportTimes) >= clientCount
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

func (c *Cluster) listRegionPeers(region string) []*liveness.Peer {
	return slices.DeleteFunc(c.Monitor.ListPeers(), func(peer *liveness.Peer) bool {
		return c.getRegion(peer.Address) != region
	})
}

func (w *OwnerWatch) getRegion() string { return w.cluster.getRegion(w.peer.Address) }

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

// isLostWithRegion reports whether the node at address is in the owner's region, and no node there has answered
// since the owner fell silent.
func (w *OwnerWatch) isLostWithRegion(address string) bool {
	region := w.getRegion()
	return region != w.cluster.Region && w.cluster.getRegion(address) == region && !w.isRecent(w.regionVerdictTime) &&
		!slices.ContainsFunc(w.cluster.listRegionPeers(region), func(peer *liveness.Peer) bool {
			return peer.AnsweredTime >= min(w.peer.GetSilenceStart(), w.suspicionTime)
		})
}
