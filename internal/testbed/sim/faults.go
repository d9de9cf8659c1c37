package sim

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// drainPollInterval is how often a restart checks whether the draining process has exited.
const drainPollInterval = 100 * time.Millisecond

// ListProcesses implements harness.Cluster.
func (s *simulation) ListProcesses() []harness.Process {
	snapshots := make([]harness.Process, len(s.processes))
	for index, process := range s.processes {
		snapshot := &snapshots[index]
		*snapshot = harness.Process{
			Name: process.name, Role: process.role, Zone: process.zone, ClusterAddress: process.name, IsLeader: process == s.store.leader,
		}
		if process.role == harness.RoleSFU {
			snapshot.MediaAddresses = []netip.AddrPort{process.mediaAddress}
		}
		switch instance := process.instance; {
		case instance == nil:
		case instance.node != nil:
			snapshot.OwnedRooms = instance.node.GetStatus().OwnedRooms
		default:
			snapshot.ConnectionCount = instance.gateway.GetStatus().ConnectionCount
		}
	}
	return snapshots
}

// ApplyFault implements harness.Cluster.
func (s *simulation) ApplyFault(name string, action scenario.Action) error {
	s.logger.Warn("fault applied", "process", name, "action", action)
	process := s.processesByName[name]
	process.fault = action
	switch instance := process.instance; {
	case process.role == harness.RoleStore:
		s.store.handleFault(process)
	case instance == nil:
	case action == scenario.ActionDrain && instance.node != nil:
		instance.handleInput(func() { instance.node.PrepareExit(func() { s.scheduler.RunAfter(0, instance.stop) }) })
	case action.EndsProcess():
		instance.stop()
	}
	return nil
}

// UndoFault implements harness.Cluster.
func (s *simulation) UndoFault(name string, action scenario.Action) error {
	s.logger.Warn("fault undone", "process", name, "action", action)
	process := s.processesByName[name]
	process.fault = ""
	if action == scenario.ActionPause && process.instance != nil {
		process.instance.resume()
	}
	if process.role != harness.RoleStore && (action.EndsProcess() || process.instance == nil) {
		s.restartProcess(process, process.instance)
	}
	return nil
}

// restartProcess starts process once its draining instance, if any, has exited.
func (s *simulation) restartProcess(process *process, draining *instance) {
	switch {
	case draining != nil && draining.isAlive():
		s.scheduler.RunAfter(drainPollInterval, func() { s.restartProcess(process, draining) })
	case process.instance == nil && process.fault == "":
		s.startInstance(process)
	}
}

// canReach reports whether the network carries packets from source to
// destination. A nil process stands for a client.
func canReach(source, destination *process) bool {
	getFault := func(process *process) scenario.Action {
		if process == nil {
			return ""
		}
		return process.fault
	}
	isBlocked := func(process, other *process) bool {
		switch getFault(process) {
		case scenario.ActionIsolate, scenario.ActionCrash:
			return true
		case scenario.ActionIsolateInbound:
			return process == destination
		case scenario.ActionIsolatePeers:
			return other != nil
		case scenario.ActionIsolateClients:
			return other == nil
		case scenario.ActionIsolateClientsOutbound:
			return other == nil && process == source
		case scenario.ActionPartition:
			return other != nil && other.fault != scenario.ActionPartition
		default:
			return false
		}
	}
	return !isBlocked(source, destination) && !isBlocked(destination, source)
}

func canExchange(a, b *process) bool { return canReach(a, b) && canReach(b, a) }
