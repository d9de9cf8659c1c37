package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	defaultNodeCount    = 3
	defaultGatewayCount = 2
	nodesPerGateway     = 20
	maxRegionCount      = 32
	// maxServerRoundTrip is above that of any terrestrial or satellite path.
	maxServerRoundTrip = 5 * time.Second
	minNodeCores       = 0.05
	maxNodeCores       = 256
)

var regionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,31}$`)

func (s *Scenario) readCluster(v value) {
	c, readCount := &s.Cluster, newIntegerReader(1, MaxProcesses)
	present := v.readFields(fields{
		"sfu_nodes":             assign(&c.SFUNodes, readCount),
		"gateways":              assign(&c.Gateways, readCount),
		"zones":                 assign(&c.Zones, readCount),
		"zone_rtt":              assign(&c.ZoneRTT, readServerRoundTrip),
		"node_cores":            assign(&c.NodeCores, newNumberReader(0, maxNodeCores)),
		"machine":               func(v value) { c.HasSmallVMs = newEnumReader("native", "small-vm")(v) == "small-vm" },
		"node_egress":           assign(&c.NodeEgress, readRate),
		"data_bytes_per_second": assign(&c.DataBytesPerSecond, newIntegerReader(1e4, 1e9)),
		"node_max_participants": assign(&c.NodeMaxParticipants, newIntegerReader(0, MaxParticipants)),
		"section_size":          assign(&c.SectionSize, newIntegerReader(0, MaxParticipants)),
		"regions":               c.readRegions,
		// It refers to the regions, which may follow it in the file.
		"region_rtt":  func(value) {},
		"region_loss": assign(&c.RegionLoss, readShare),
	})
	if roundTrips, isSet := present["region_rtt"]; isSet {
		c.readRegionRoundTrips(roundTrips)
	} else if len(c.Regions) > 1 {
		present["regions"].fail("%d regions need cluster.region_rtt, with a round trip for each pair, such as {%s-%s: 90ms}",
			len(c.Regions), c.Regions[0].Name, c.Regions[1].Name)
	}
	gateways, hasGateways := present["gateways"]
	switch {
	case c.NodeCores > 0 && c.NodeCores < minNodeCores:
		present["node_cores"].fail("expected 0 or at least %g, got %g", minNodeCores, c.NodeCores)
	case c.HasSmallVMs && c.NodeCores == 0:
		present["machine"].fail("small-vm needs cluster.node_cores, without which work takes no CPU time")
	case c.ZoneRTT > 0 && c.Zones == 1:
		present["zone_rtt"].fail("%s needs cluster.zones of at least 2, got 1", c.ZoneRTT)
	case c.RegionLoss > 0 && len(c.Regions) < 2:
		present["region_loss"].fail("needs at least 2 entries in cluster.regions, got %d", len(c.Regions))
	case hasGateways && len(c.Regions) > 0:
		gateways.fail("cannot be combined with cluster.regions, which gives each region %d gateways", gatewaysPerRegion)
	}
	if len(c.Regions) > 0 {
		if nodes, isSet := present["sfu_nodes"]; isSet {
			s.Warnings = append(s.Warnings, nodes.formatMessage("cluster.regions replaces this count"))
		}
		c.SFUNodes, c.Gateways = c.countRegionNodes(), gatewaysPerRegion*len(c.Regions)
	} else if !hasGateways {
		c.Gateways = max(defaultGatewayCount, c.SFUNodes/nodesPerGateway)
	}
	s.clusterKeyLines = map[string]int{}
	for key, entry := range present {
		s.clusterKeyLines[key] = entry.node.Line
	}
}

func readServerRoundTrip(v value) time.Duration {
	roundTrip := readDuration(v)
	if roundTrip > maxServerRoundTrip {
		v.fail("expected at most %s, got %s", maxServerRoundTrip, roundTrip)
	}
	return roundTrip
}

func (c *Cluster) readRegions(v value) {
	entries := v.listEntries()
	if len(entries) == 0 || len(entries) > maxRegionCount {
		v.fail("expected 1 to %d entries of the form region: node count, got %d", maxRegionCount, len(entries))
		return
	}
	for _, entry := range entries {
		name := strings.ToLower(readText(entry.key))
		if !regionNamePattern.MatchString(name) {
			entry.key.fail("expected a region name of at most 32 letters, digits, '-' and '_', got %q", entry.key.node.Value)
		}
		c.Regions = append(c.Regions, Region{
			Name: name, SFUNodes: newIntegerReader(0, MaxProcesses)(entry.value), RoundTrips: make([]time.Duration, len(entries)),
		})
	}
	if nodeCount := c.countRegionNodes(); nodeCount < 1 || nodeCount > MaxProcesses {
		v.fail("expected 1 to %d forwarding nodes in all, got %d", MaxProcesses, nodeCount)
	}
}

func (c *Cluster) countRegionNodes() (nodeCount int) {
	for _, region := range c.Regions {
		nodeCount += region.SFUNodes
	}
	return nodeCount
}

// regionPair holds two indexes into Cluster.Regions, the lower one first.
type regionPair [2]int

func (c *Cluster) readRegionRoundTrips(v value) {
	isSet := map[regionPair]bool{}
	for _, entry := range v.listEntries() {
		switch pairs := c.matchRegionPairs(readToken(entry.key)); {
		case len(pairs) == 0:
			entry.key.fail("expected two different regions joined by '-', got %q; %s", entry.key.node.Value, c.describeRegions())
		case len(pairs) > 1:
			entry.key.fail("%q matches %d pairs of regions; rename a region", entry.key.node.Value, len(pairs))
		case isSet[pairs[0]]:
			entry.key.fail("the pair %q is given twice; one entry covers both directions", entry.key.node.Value)
		default:
			a, b, roundTrip := pairs[0][0], pairs[0][1], readServerRoundTrip(entry.value)
			c.Regions[a].RoundTrips[b], c.Regions[b].RoundTrips[a], isSet[pairs[0]] = roundTrip, roundTrip, true
		}
	}
	for b := range c.Regions {
		for a := range b {
			if !isSet[regionPair{a, b}] {
				v.fail("the pair %s-%s is missing; each pair of regions needs a round trip", c.Regions[a].Name, c.Regions[b].Name)
			}
		}
	}
}

// matchRegionPairs returns each pair that key may name. A region's name may contain the separator.
func (c *Cluster) matchRegionPairs(key string) (pairs []regionPair) {
	for b, second := range c.Regions {
		for a, first := range c.Regions[:b] {
			if key == first.Name+"-"+second.Name || key == second.Name+"-"+first.Name {
				pairs = append(pairs, regionPair{a, b})
			}
		}
	}
	return pairs
}

// findRegion returns the index of the region called name, which v holds.
func (c *Cluster) findRegion(v value, name string) int {
	index := slices.IndexFunc(c.Regions, func(region Region) bool { return region.Name == name })
	if index < 0 {
		v.fail("unknown region %q; %s", name, c.describeRegions())
	}
	return index
}

func (c *Cluster) describeRegions() string {
	if len(c.Regions) == 0 {
		return "cluster.regions is not set"
	}
	var names []string
	for _, region := range c.Regions {
		names = append(names, region.Name)
	}
	return fmt.Sprintf("cluster.regions defines %v", names)
}

// RefuseClusterKeys returns an error with reason for the first of keys, among "regions", "zone_rtt", "node_cores"
// and "machine", that has another value than its default. A driver passes those that it cannot emulate.
func (s *Scenario) RefuseClusterKeys(reason string, keys ...string) error {
	c := &s.Cluster
	isInUse := map[string]bool{
		"regions": len(c.Regions) > 0, "zone_rtt": c.ZoneRTT > 0, "node_cores": c.NodeCores > 0, "machine": c.HasSmallVMs,
	}
	for _, key := range keys {
		if isInUse[key] {
			return fmt.Errorf("line %d: cluster.%s: %s", s.clusterKeyLines[key], key, reason)
		}
	}
	return nil
}
