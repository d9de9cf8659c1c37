package harness

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The values of Process.Role.
const (
	RoleSFU     = "sfu"
	RoleGateway = "gateway"
	RoleStore   = "store"
)

// Process is a snapshot of one server. One that does not answer has zero load.
type Process struct {
	Name, Role, Zone string
	// Region is empty in a cluster without regions.
	Region string
	// ClusterAddress, MediaAddresses and OwnedRooms describe a forwarding node.
	ClusterAddress string
	MediaAddresses []netip.AddrPort
	OwnedRooms     []control.RoomStatus
	// ConnectionCount is the number of a gateway's clients.
	ConnectionCount int
	// IsLeader marks the store's leader.
	IsLeader bool
}

func (p *Process) getLoad() int {
	load := p.ConnectionCount
	for _, room := range p.OwnedRooms {
		load += room.ParticipantCount
	}
	return load
}

// selectTargets returns the candidates that fault hits. It reorders candidates.
func selectTargets(candidates []Process, fault scenario.Fault, random *rand.Rand) []Process {
	// The shuffle also breaks ties between equally ranked processes.
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if fault.Target == scenario.TargetRandomZone {
		return selectZones(candidates, fault.Count, random)
	}
	if region, isRegion := fault.Target.GetRegion(); isRegion {
		return slices.DeleteFunc(candidates, func(process Process) bool { return process.Region != region })
	}
	role, _, _ := strings.Cut(string(fault.Target), ":")
	candidates = slices.DeleteFunc(candidates, func(process Process) bool { return process.Role != role })
	switch fault.Target {
	case scenario.TargetAllStores:
		return candidates
	case scenario.TargetBusiestSFU, scenario.TargetBusiestGateway:
		sortDescending(candidates, (*Process).getLoad)
	case scenario.TargetStoreLeader:
		if index := slices.IndexFunc(candidates, func(process Process) bool { return process.IsLeader }); index > 0 {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
	case scenario.TargetStandbyOfBusiest:
		candidates = rankStandbys(candidates)
	}
	return candidates[:min(fault.Count, len(candidates))]
}

func sortDescending(processes []Process, getRank func(*Process) int) {
	slices.SortStableFunc(processes, func(a, b Process) int { return cmp.Compare(getRank(&b), getRank(&a)) })
}

// rankStandbys orders the other nodes by how many of the busiest node's participants they protect.
func rankStandbys(nodes []Process) []Process {
	if len(nodes) == 0 {
		return nil
	}
	sortDescending(nodes, (*Process).getLoad)
	protectedCounts := map[string]int{}
	for _, room := range nodes[0].OwnedRooms {
		protectedCounts[room.StandbyAddress] += room.ParticipantCount
	}
	sortDescending(nodes[1:], func(node *Process) int { return protectedCounts[node.ClusterAddress] })
	return nodes[1:]
}

// selectZones returns the processes of zoneCount random zones that hold a forwarding node.
func selectZones(candidates []Process, zoneCount int, random *rand.Rand) []Process {
	var zones []string
	for _, process := range candidates {
		if process.Role == RoleSFU && !slices.Contains(zones, process.Zone) {
			zones = append(zones, process.Zone)
		}
	}
	random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	zones = zones[:min(zoneCount, len(zones))]
	return slices.DeleteFunc(candidates, func(process Process) bool { return !slices.Contains(zones, process.Zone) })
}
