package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

const (
	gatewaysPerRegion  = 2
	localStoreCount    = 3
	regionalStoreCount = 5
)

// Cluster describes the servers. A cluster without Regions has one unnamed region, with index 0.
type Cluster struct {
	// SFUNodes and Gateways count the processes of all regions.
	SFUNodes int
	Gateways int
	// Zones is the number of failure zones of each region.
	Zones int
	// ZoneRTT is the round trip between servers in different zones of one region.
	ZoneRTT time.Duration
	Regions []Region
	// RegionLoss is the share of packets that is lost between two regions, in each direction.
	RegionLoss float64
	// NodeCores is the CPU of each node; 0 means no limit.
	NodeCores float64
	// HasSmallVMs selects the simulator's CPU costs of a small virtual machine.
	HasSmallVMs bool
	// NodeEgress caps one node's egress; 0 means no cap.
	NodeEgress bwe.Bitrate
	// NodeMaxParticipants is the admission limit of one node; 0 means the product's default.
	NodeMaxParticipants int
	// SectionSize is that of control.Config.
	SectionSize int
	// DataBytesPerSecond is the store's budget for the texts of data messages; 0 means the product's default.
	DataBytesPerSecond int
}

// Region is one entry of cluster.regions.
type Region struct {
	Name     string
	SFUNodes int
	// RoundTrips is indexed like Cluster.Regions.
	RoundTrips []time.Duration
}

// Location is the position of a server. Zone counts from 0 within the region.
type Location struct{ Region, Zone int }

// Path is what the distance between two hosts adds to their traffic. It is the same in both directions.
type Path struct {
	RoundTrip time.Duration
	LossShare float64
}

// GetStoreCount returns the number of store members.
func (c *Cluster) GetStoreCount() int {
	if len(c.Regions) > 0 {
		return regionalStoreCount
	}
	return localStoreCount
}

// GetWorkerCount returns the number of media workers that a node starts in a container with a limit of NodeCores.
func (c *Cluster) GetWorkerCount() int { return max(1, int(c.NodeCores)) }

// HasDistance reports whether any two servers have a Path other than the zero value.
func (c *Cluster) HasDistance() bool { return c.ZoneRTT > 0 || len(c.Regions) > 1 }

// LocateNode returns the location of a forwarding node. The nodes of one region have consecutive indexes.
func (c *Cluster) LocateNode(index int) Location {
	region := 0
	for ; region < len(c.Regions) && index >= c.Regions[region].SFUNodes; region++ {
		index -= c.Regions[region].SFUNodes
	}
	return Location{region, index % c.Zones}
}

// LocateInTurn returns the location of a gateway or store member: those are dealt to the regions in turn.
func (c *Cluster) LocateInTurn(index int) Location {
	regionCount := max(1, len(c.Regions))
	return Location{index % regionCount, index / regionCount % c.Zones}
}

// GetRegionName returns the name of a region, which is empty in a cluster without Regions.
func (c *Cluster) GetRegionName(region int) string {
	if len(c.Regions) == 0 {
		return ""
	}
	return c.Regions[region].Name
}

// FormatZone returns a name that is unique in the cluster. firstNumber is the number of each region's first zone.
func (c *Cluster) FormatZone(location Location, firstNumber int) string {
	zone := fmt.Sprintf("zone-%d", firstNumber+location.Zone)
	if len(c.Regions) == 0 {
		return zone
	}
	return c.Regions[location.Region].Name + "-" + zone
}

// GetServerPath returns the path between two servers.
func (c *Cluster) GetServerPath(a, b Location) Path {
	if a.Region == b.Region && a.Zone != b.Zone {
		return Path{RoundTrip: c.ZoneRTT}
	}
	return c.GetRegionPath(a.Region, b.Region)
}

// GetRegionPath returns the path between two regions. A client's access link ends in its own region.
func (c *Cluster) GetRegionPath(a, b int) Path {
	if a == b {
		return Path{}
	}
	return Path{c.Regions[a].RoundTrips[b], c.RegionLoss}
}

// ListGateways returns the indexes of the gateways of a cluster with Regions, in the order in which member tries them:
// those of its own region, and then the others by distance. The members of a region alternate between its gateways.
func (c *Cluster) ListGateways(member *Participant) []int {
	return c.SelectGateways(member, c.ListGatewayRegions())
}

// ListGatewayRegions returns the region of each gateway.
func (c *Cluster) ListGatewayRegions() []int {
	regions := make([]int, c.Gateways)
	for index := range regions {
		regions[index] = c.LocateInTurn(index).Region
	}
	return regions
}

// SelectGateways is ListGateways for gateways that lie in gatewayRegions. A member gets at most gatewaysPerRegion of each region.
func (c *Cluster) SelectGateways(member *Participant, gatewayRegions []int) []int {
	regions := []int{member.Region}
	for region := range c.Regions {
		if region != member.Region {
			regions = append(regions, region)
		}
	}
	roundTrips := c.Regions[member.Region].RoundTrips
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
	var gateways []int
	for _, region := range regions {
		var candidates []int
		for index, gatewayRegion := range gatewayRegions {
			if gatewayRegion == region {
				candidates = append(candidates, index)
			}
		}
		// The quotient selects among the remaining candidates, so the members of one gateway spread evenly over the others.
		for choice, count := member.Index, 0; count < gatewaysPerRegion && len(candidates) > 0; count++ {
			index := choice % len(candidates)
			gateways, choice = append(gateways, candidates[index]), choice/len(candidates)
			candidates = slices.Delete(candidates, index, index+1)
		}
	}
	return gateways
}
