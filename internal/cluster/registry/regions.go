package registry

import (
	"errors"
	"fmt"
	"slices"
)

// ListRegions returns the sorted regions of nodes, without the empty one.
func ListRegions(nodes []*Node) (regions []string) {
	for _, node := range nodes {
		if index, isListed := slices.BinarySearch(regions, node.Region); !isListed && node.Region != "" {
			regions = slices.Insert(regions, index, node.Region)
		}
	}
	return regions
}

// CheckRegions reports the first nodes whose settings node.region and node.zone contradict each other.
func CheckRegions(nodes []*Node) error {
	var named, unnamed *Node
	var zoneErr, mixErr error
	firstByZone := map[string]*Node{}
	for _, node := range nodes {
		if node.Region == "" {
			unnamed = node
			continue
		}
		named = node
		if first := firstByZone[node.Zone]; first == nil {
			firstByZone[node.Zone] = node
		} else if zoneErr == nil && node.Zone != "" && first.Region != node.Region {
			zoneErr = fmt.Errorf("node.zone %q is in region %q on node %s and in region %q on node %s, expected one region for each zone",
				node.Zone, first.Region, first.Name, node.Region, node.Name)
		}
	}
	if named != nil && unnamed != nil {
		mixErr = fmt.Errorf("node.region is %q on node %s and empty on node %s, expected it on every node or on none",
			named.Region, named.Name, unnamed.Name)
	}
	return errors.Join(zoneErr, mixErr)
}
