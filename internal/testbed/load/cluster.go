package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// statusTimeout bounds how long a process that does not answer can delay a fault.
const statusTimeout = 500 * time.Millisecond

// localCluster implements harness.Cluster on child processes. Faults run on one goroutine.
type localCluster struct {
	*devcluster.Cluster
	network   serverNetwork
	processes map[string]*localProcess
	// faultLoop runs the faults.
	faultLoop *eventloop.Loop
	// mayLoseData means that the plan wipes or rolls back disks.
	mayLoseData bool

	mutex sync.Mutex
	// exitError holds the exits that no fault caused, and the failed restarts after a drain.
	exitError error
}

type localProcess struct {
	*devcluster.Process
	link serverLink
	// isPaused is guarded by localCluster.mutex.
	isPaused bool
	hasFault atomic.Bool
	// isPermanentlyStopped means that a fault without a recovery has ended or paused the process.
	isPermanentlyStopped atomic.Bool
	// images holds the disk of RollbackAge before each pending rollback, oldest first.
	images []devcluster.DiskImage
	// rollbackImage is the disk for the rollback that is being injected.
	rollbackImage devcluster.DiskImage
	// restoredImage is the disk on which the process returns from its current fault.
	restoredImage devcluster.DiskImage
}

func startLocalCluster(ctx context.Context, plan *scenario.Plan, options devcluster.Options) (*localCluster, error) {
	servers := &plan.Scenario.Cluster
	c := &localCluster{processes: map[string]*localProcess{}}
	options.StoreCount, options.GatewayCount, options.SFUCount = servers.GetStoreCount(), servers.Gateways, servers.SFUNodes
	options.DataBytesPerSecond = servers.DataBytesPerSecond
	options.NodeMaxParticipants, options.NodeEgress = servers.NodeMaxParticipants, servers.NodeEgress
	options.SectionSize = servers.SectionSize
	if servers.NodeCores > 0 {
		options.NodeCPULimit = servers.NodeCores
		options.WorkerCount = cmp.Or(options.WorkerCount, servers.GetWorkerCount())
	}
	options.Locate = func(role config.Role, index int) devcluster.Location {
		if role == config.RoleSFU {
			return formatLocation(servers, servers.LocateNode(index))
		}
		return formatLocation(servers, servers.LocateInTurn(index))
	}
	locations := listLocations(servers)
	options.GetPath = func(a, b *devcluster.Process) devcluster.Path {
		return devcluster.Path(servers.GetServerPath(locations[a.Location], locations[b.Location]))
	}
	options.IsPartitionable = servers.HasDistance() || slices.ContainsFunc(plan.Faults, isNetworkFault)
	c.mayLoseData = slices.ContainsFunc(plan.Faults, func(fault scenario.Fault) bool {
		return fault.Action == scenario.ActionWipe || fault.Action == scenario.ActionRollback
	})
	options.HandleExit = c.handleExit
	var err error
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return nil, fmt.Errorf("start the local cluster: %w", err)
	}
	c.network = serverNetwork{
		nodes: map[netip.AddrPort]*serverLink{}, gateways: map[string]*serverLink{},
		gatewayRegions: servers.ListGatewayRegions(), cluster: servers, hasShapers: slices.ContainsFunc(plan.Faults, isShaping),
	}
	for _, child := range c.Processes {
		process := &localProcess{Process: child}
		process.link.process, process.link.region = child, locations[child.Location].Region
		c.processes[child.Name] = process
		switch {
		case child.Role == config.RoleSFU && (options.IsPartitionable || servers.NodeEgress > 0):
			c.network.nodes[child.MediaAddress] = &process.link
		case child.Role == config.RoleGateway && options.IsPartitionable:
			c.network.gateways[strings.TrimPrefix(child.URL, "http://")] = &process.link
		}
	}
	return c, nil
}

func formatLocation(servers *scenario.Cluster, location scenario.Location) devcluster.Location {
	return devcluster.Location{Region: servers.GetRegionName(location.Region), Zone: servers.FormatZone(location, 1)}
}

// listLocations returns the inverse of formatLocation.
func listLocations(servers *scenario.Cluster) map[devcluster.Location]scenario.Location {
	locations := map[devcluster.Location]scenario.Location{}
	for region := range max(1, len(servers.Regions)) {
		for zone := range servers.Zones {
			location := scenario.Location{Region: region, Zone: zone}
			locations[formatLocation(servers, location)] = location
		}
	}
	return locations
}

func isShaping(fault scenario.Fault) bool {
	return fault.Action == scenario.ActionPacketLoss || fault.Action == scenario.ActionRateLimit
}

func isNetworkFault(fault scenario.Fault) bool {
	_, isIsolation := isolations[fault.Action]
	return isIsolation || isShaping(fault)
}

func (c *localCluster) handleExit(process *devcluster.Process, cause error) {
	c.addExitError(fmt.Errorf("%s ended without a fault: %w\n%s", process.Name, cause, process.ReadLogTail()))
}

func (c *localCluster) addExitError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exitError = errors.Join(c.exitError, err)
}

func (c *localCluster) getExitError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.exitError
}

func (c *localCluster) close() error {
	for _, process := range c.processes {
		process.link.inbound.setBlocked(false)
		process.link.outbound.setBlocked(false)
		process.setImpairment(0, 0)
	}
	return c.Close()
}

// readStatuses returns the status of each process, or the zero value for one that does not answer.
func (c *localCluster) readStatuses(processes []*devcluster.Process) []monitoring.Status {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	statuses := make([]monitoring.Status, len(processes))
	var readers sync.WaitGroup
	c.mutex.Lock()
	for index, process := range processes {
		if !c.processes[process.Name].isPaused {
			readers.Go(func() { statuses[index], _ = process.GetStatus(ctx) })
		}
	}
	c.mutex.Unlock()
	readers.Wait()
	return statuses
}

// ListProcesses implements harness.Cluster.
func (c *localCluster) ListProcesses() []harness.Process {
	var processes []harness.Process
	for index, status := range c.readStatuses(c.Processes) {
		child := c.Processes[index]
		process := harness.Process{
			Name: child.Name, Role: string(child.Role), Region: child.Region, Zone: child.Zone, ClusterAddress: child.Address,
		}
		if child.Role == config.RoleSFU {
			process.MediaAddresses = []netip.AddrPort{child.MediaAddress}
		}
		switch {
		case status.SFU != nil:
			process.OwnedRooms = status.SFU.OwnedRooms
		case status.Gateway != nil:
			process.ConnectionCount = status.Gateway.ConnectionCount
		case status.Store != nil:
			process.IsLeader = status.Store.IsLeader
		}
		processes = append(processes, process)
	}
	return processes
}
