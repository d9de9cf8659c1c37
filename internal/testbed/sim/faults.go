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
			Name: process.name, Role: process.role, Zone: process.zone,
			Region:         s.plan.Scenario.Cluster.GetRegionName(process.location.Region),
			ClusterAddress: process.name, IsLeader: process == s.store.leader,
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
func (s *simulation) ApplyFault(name string, fault scenario.Fault) error {
	process, action := s.processesByName[name], fault.Action
	s.logger.Warn("fault applied", "process", name, "action", action)
	process.fault, process.device = action, networkInterface{lossShare: fault.Share, rateLimit: fault.Rate}
	s.takeMediaBytes(process) // A rate limit applies only to later traffic.
	switch instance := process.instance; {
	case process.role == harness.RoleStore:
		s.store.handleFault(process)
	case instance == nil:
	case action == scenario.ActionPause && instance.limited != nil:
		instance.limited.machine.SetStopped(true)
	case action == scenario.ActionDrain && instance.node != nil:
		instance.handleInput(func() { instance.node.PrepareExit(func() { s.scheduler.RunAfter(0, instance.stop) }) })
	case action.EndsProcess():
		instance.stop()
	}
	if action == scenario.ActionPartition {
		process.partitionSide = fault.GetPartitionSide()
	}
	return nil
}

// UndoFault implements harness.Cluster.
func (s *simulation) UndoFault(name string, fault scenario.Fault) error {
	process, action := s.processesByName[name], fault.Action
	s.logger.Warn("fault undone", "process", name, "action", action)
	process.fault, process.partitionSide, process.device = "", "", networkInterface{}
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
