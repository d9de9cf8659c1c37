package controltest

import (
	"fmt"
	"slices"
	"time"
)

// locateProcess returns the region and zone of the node or gateway with index.
func (c *Cluster) locateProcess(index int) (region, zone string) {
	regions := c.options.Regions
	if len(regions) > 0 {
		region, index = regions[index%len(regions)], index/len(regions)
	}
	return region, fmt.Sprintf("%szone-%d", region, index%max(1, c.options.ZoneCount))
}

func (c *Cluster) getRegionDelay(source, target *Process) time.Duration {
	roundTrips := c.options.RegionRoundTrips
	return max(roundTrips[[2]string{source.Region, target.Region}], roundTrips[[2]string{target.Region, source.Region}]) / 2
}

// ListRegionProcesses returns the nodes and gateways of region.
func (c *Cluster) ListRegionProcesses(region string) []*Process {
	return slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *Process) bool { return p.Region != region })
}
