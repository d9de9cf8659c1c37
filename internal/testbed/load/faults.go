package load

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// exitPollInterval is how often a restart checks whether the draining process has exited.
const exitPollInterval = 100 * time.Millisecond

// injectFaults applies the plan's faults until ctx ends, and returns those that happened.
func (c *localCluster) injectFaults(ctx context.Context, plan *scenario.Plan, start eventloop.Time) ([]checker.Fault, error) {
	runner := eventloop.NewRunner()
	c.faultLoop = runner.Loop
	var diskError error
	for _, fault := range plan.Faults {
		if fault.Action == scenario.ActionRollback {
			runner.Loop.NewTimer(func() { diskError = cmp.Or(diskError, c.saveDisks()) }).SetAt(start.Add(max(0, fault.At-scenario.RollbackAge)))
			runner.Loop.NewTimer(c.selectRollbackImages).SetAt(start.Add(fault.At))
		}
	}
	injector := harness.StartFaults(harness.FaultConfig{Loop: runner.Loop, Start: start, Plan: plan, Cluster: c, ReadClock: eventloop.ReadClock})
	if c.mayLoseData {
		go c.runOperator(ctx)
	}
	runner.Run(ctx)
	faults, err := injector.GetFaults()
	return faults, cmp.Or(err, diskError)
}

// saveDisks copies every store member's disk, since the target of a rollback is drawn later.
func (c *localCluster) saveDisks() error {
	for _, member := range c.GetProcesses(config.RoleStore) {
		process := c.processes[member.Name]
		image, err := process.SaveDisk()
		if err != nil {
			return err
		}
		if process.isPaused {
			process.Pause() // SaveDisk has resumed it.
		}
		process.images = append(process.images, image)
	}
	return nil
}

func (c *localCluster) selectRollbackImages() {
	for _, process := range c.processes {
		if len(process.images) > 0 {
			process.rollbackImage, process.images = process.images[0], process.images[1:]
		}
	}
}

// ApplyFault implements harness.Cluster. It returns as soon as the signal is
// sent, so that a group fails at one instant and the fault's time is exact.
func (c *localCluster) ApplyFault(name string, fault scenario.Fault) error {
	process, action := c.processes[name], fault.Action
	process.hasFault.Store(true)
	process.isPermanentlyStopped.Store(fault.RecoverAfter == 0 && (fault.Action.EndsProcess() || fault.Action == scenario.ActionPause))
	if blocked, isFound := isolations[action]; isFound {
		if action == scenario.ActionPartition {
			blocked.servers.PartitionSide = fault.GetPartitionSide()
		}
		return process.applyIsolation(blocked)
	}
	switch action {
	case scenario.ActionKill, scenario.ActionWipe, scenario.ActionRollback:
		process.restoredImage = devcluster.DiskImage{}
		if action == scenario.ActionRollback {
			process.restoredImage = process.rollbackImage
		}
		process.SendKill()
	case scenario.ActionPause, scenario.ActionCrash:
		c.setPaused(process, true)
	case scenario.ActionPacketLoss, scenario.ActionRateLimit:
		process.setImpairment(fault.Share, fault.Rate)
	case scenario.ActionDrain:
		process.Terminate()
	default:
		return fmt.Errorf("action %q does not apply to a server process", action)
	}
	return nil
}

// UndoFault implements harness.Cluster.
func (c *localCluster) UndoFault(name string, fault scenario.Fault) error {
	process, action := c.processes[name], fault.Action
	process.hasFault.Store(false)
	if _, isFound := isolations[action]; isFound {
		return process.applyIsolation(isolation{})
	}
	switch action {
	case scenario.ActionPause:
		c.setPaused(process, false)
		return nil
	case scenario.ActionPacketLoss, scenario.ActionRateLimit:
		process.setImpairment(0, 0)
		return nil
	case scenario.ActionDrain:
		c.restartAfterExit(process, process.GetPID())
		return nil
	case scenario.ActionWipe, scenario.ActionRollback:
		if err := process.RestoreDisk(process.restoredImage); err != nil {
			return err
		}
	default:
	}
	process.Kill()
	c.setPaused(process, false)
	return process.Restart()
}

// restartAfterExit starts process once its run with drainingPID has exited and it has no other fault.
func (c *localCluster) restartAfterExit(process *localProcess, drainingPID int) {
	switch pid := process.GetPID(); {
	case pid == 0 && !process.hasFault.Load():
		c.addExitError(process.Restart())
	case pid == 0 || pid == drainingPID:
		c.faultLoop.RunAfter(exitPollInterval, func() { c.restartAfterExit(process, drainingPID) })
	}
}

func (c *localCluster) setPaused(process *localProcess, isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process.isPaused = isPaused
	if isPaused {
		process.Pause()
	} else {
		process.Resume()
	}
}

// isolation is what an action blocks between a process and the other servers, and between it and the clients.
type isolation struct{ servers, clients devcluster.Isolation }

var (
	bothDirections = devcluster.Isolation{IsInboundBlocked: true, IsOutboundBlocked: true}
	isolations     = map[scenario.Action]isolation{
		scenario.ActionIsolate:                {bothDirections, bothDirections},
		scenario.ActionIsolateInbound:         {devcluster.Isolation{IsInboundBlocked: true}, devcluster.Isolation{IsInboundBlocked: true}},
		scenario.ActionIsolatePeers:           {servers: bothDirections},
		scenario.ActionIsolateClients:         {clients: bothDirections},
		scenario.ActionIsolateClientsOutbound: {clients: devcluster.Isolation{IsOutboundBlocked: true}},
		scenario.ActionPartition:              {},
	}
)

func (p *localProcess) applyIsolation(blocked isolation) error {
	p.link.inbound.setBlocked(blocked.clients.IsInboundBlocked)
	p.link.outbound.setBlocked(blocked.clients.IsOutboundBlocked)
	return p.SetIsolation(blocked.servers)
}

func (p *localProcess) setImpairment(lossShare float64, rateLimit bwe.Bitrate) {
	p.Inbound.SetImpairment(0, rateLimit)
	p.Outbound.SetImpairment(lossShare, rateLimit)
}

// sleepUntil returns an error if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline eventloop.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(deadline.Sub(eventloop.ReadClock())):
		return nil
	}
}
