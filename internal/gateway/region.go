package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// maxRegionRefusalCount is the number of a region's nodes that must refuse a room before it overflows to the next region.
const maxRegionRefusalCount = 2

// regionMap is what a gateway knows about the cluster's regions.
type regionMap struct {
	distances *placement.Distances
	// names are the regions of the registry's records, so they include a lost region.
	names []string
	// links holds the links of each region, in address order.
	links map[string][]*nodeLink
	// problem describes the settings that contradict each other, or is empty.
	problem string
}

func (g *Gateway) updateRegions() {
	nodes := g.registry.ListNodes()
	g.regions.names = registry.ListRegions(g.registry.ListRecords())
	err := registry.CheckRegions(nodes)
	if active := registry.ListRegions(nodes); g.config.Region == "" && len(active) > 0 {
		err = errors.Join(err, fmt.Errorf("node.region is empty on this gateway, and the nodes are in the regions %q", active))
	} else if g.config.Region != "" && len(active) == 0 && len(nodes) > 0 {
		err = errors.Join(err, fmt.Errorf("node.region is %q on this gateway and empty on every node", g.config.Region))
	}
	previous := g.regions.problem
	if g.regions.problem = ""; err != nil {
		if g.regions.problem = err.Error(); g.regions.problem != previous {
			g.config.Logger.Error("region settings are inconsistent", "error", err)
		}
	}
}

func (g *Gateway) measureDistance(address string, reply *wire.HeartbeatReply) {
	if len(g.regions.names) > 0 {
		g.regions.distances.HandleReply(g.loop.Now(), g.getNodeRegion(address), reply)
	}
}

func (g *Gateway) getNodeRegion(address string) string {
	if node := g.registry.GetRecord(address); node != nil {
		return node.Region
	}
	return ""
}

// getMemberRegion returns the region of a member whose token claims claimedRegion. Without nodes there,
// it is the region with nodes that is nearest to this gateway.
func (g *Gateway) getMemberRegion(claimedRegion string) string {
	switch names := g.regions.names; {
	case slices.Contains(names, claimedRegion):
		return claimedRegion
	case len(names) == 0:
		return g.config.Region
	default:
		return g.regions.distances.SortByDistance(g.config.Region, names)[0]
	}
}

// chooseNearestNode is chooseNode for the nearest region to the room's first member that has a usable node with capacity.
func (r *route) chooseNearestNode(excluded []*nodeLink, sizeHint int) *nodeLink {
	g := r.gateway
	for _, region := range g.regions.distances.SortByDistance(cmp.Or(r.region, g.getMemberRegion("")), g.regions.names) {
		isOutside := func(link *nodeLink) bool { return link.region != region }
		if len(slices.DeleteFunc(slices.Clone(r.refusingLinks), isOutside)) >= maxRegionRefusalCount {
			continue
		}
		link := g.chooseNode(g.regions.links[region], excluded, sizeHint)
		if link != nil && link.describeCandidate(sizeHint).CanServe() {
			return link
		}
	}
	return g.chooseNode(g.linkList, excluded, sizeHint)
}

// getRefusalLimit returns the number of nodes that must refuse a room before its joins are refused.
func (g *Gateway) getRefusalLimit() int {
	return max(maxRefusalCount, maxRegionRefusalCount*len(g.regions.names))
}

// isRegionCutOff reports whether the nodes that answer are all in one of several regions, and some have lost the store
// while none has reached it lately. A client then needs another region's gateway for a join, or for an owner there.
func (g *Gateway) isRegionCutOff() bool {
	if len(g.regions.names) < 2 {
		return false
	}
	hasLostStore, ownRegion := false, g.getMemberRegion("")
	for _, link := range g.linkList {
		load := &link.peer.Load
		switch {
		case link.isDown:
		case link.region != ownRegion, load.StoreReplyAge != 0 && load.StoreReplyAge < isolationTimeout:
			return false
		default:
			hasLostStore = hasLostStore || load.IsStoreUnreachable
		}
	}
	return hasLostStore
}

func newCutOffError() *protocol.Error {
	return protocol.NewCutOffError("this gateway's region reaches neither the other regions nor the store")
}
