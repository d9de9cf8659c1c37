package servers

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// drainPollInterval is how often a restart checks whether the draining process has exited.
const drainPollInterval = 100 * time.Millisecond

// ListProcesses implements harness.Cluster.
func (c *Cluster) ListProcesses() []harness.Process {
	snapshots := make([]harness.Process, len(c.Processes))
	for index, p := range c.Processes {
		snapshot := &snapshots[index]
		*snapshot = harness.Process{
			Name: p.Address, Role: p.role, Zone: p.Zone, ClusterAddress: p.Address, IsLeader: p == c.leader,
		}
		if p.role == harness.RoleSFU {
			snapshot.MediaAddresses = []netip.AddrPort{p.MediaAddress}
		}
		switch {
		case p.Instance == nil:
		case p.Node != nil:
			snapshot.OwnedRooms = p.Node.GetStatus().OwnedRooms
		default:
			snapshot.ConnectionCount = p.Gateway.GetStatus().ConnectionCount
		}
	}
	return snapshots
}

// ApplyFault implements harness.Cluster.
func (c *Cluster) ApplyFault(name string, fault scenario.Fault) error {
	c.Logger.Warn("fault applied", "process", name, "action", fault.Action)
	p := c.processesByAddress[name]
	p.setFault(fault)
	switch i := p.Instance; {
	case p.role == harness.RoleStore:
		c.handleFault(p)
	case fault.Action == scenario.ActionCrash:
		p.crash()
	case fault.Action == scenario.ActionDrain && p.role == harness.RoleSFU:
		exit := func() {
			if i.IsAlive() {
				p.Kill()
			}
		}
		// The process exits after the output of its last pass has left.
		i.Post(func() { i.Node.Drain(func() { i.Post(func() { c.Loop.RunAfter(0, exit) }) }) })
	case fault.Action.EndsProcess():
		p.Kill()
	}
	return nil
}

// UndoFault implements harness.Cluster.
func (c *Cluster) UndoFault(name string, fault scenario.Fault) error {
	c.Logger.Warn("fault undone", "process", name, "action", fault.Action)
	p := c.processesByAddress[name]
	p.setFault(scenario.Fault{})
	if p.role != harness.RoleStore && (fault.Action.EndsProcess() || p.Instance == nil) {
		p.restartAfterExit(p.Instance)
	}
	return nil
}

// HasFault reports whether a fault of ApplyFault is in force.
func (p *Process) HasFault() bool { return p.fault != "" }

func (p *Process) setFault(fault scenario.Fault) {
	p.fault, p.isolation = fault.Action, fault.Action.GetIsolation()
	if fault.Action == scenario.ActionCrash {
		p.isolation = scenario.ActionIsolate.GetIsolation()
	}
	p.SetImpairment(fault.Share, fault.Rate)
	p.SetClockError(fault.Offset)
	p.SetPaused(fault.Action == scenario.ActionPause)
}

// restartAfterExit starts the process once its draining instance, if any, has exited.
func (p *Process) restartAfterExit(draining *Instance) {
	switch {
	case draining.IsAlive():
		p.cluster.Loop.RunAfter(drainPollInterval, func() { p.restartAfterExit(draining) })
	case p.Instance == nil && (!p.HasFault() || p.fault == scenario.ActionClockStep):
		p.Restart()
	}
}
