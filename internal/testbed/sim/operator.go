package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// operatorInterval spaces the operator's checks for a waiting generation.
const operatorInterval = time.Second

// isInstalled reports whether a process that starts now has store.expects_data, which an operator sets once the cluster has run.
func (s *simulation) isInstalled() bool { return s.getElapsed() > 0 }

// startOperator ends the wait of a generation as an operator would.
// It asserts only what is true, and retires no node that will return.
func (s *simulation) startOperator(injector *harness.FaultInjector) {
	hasEnded := func(node *process) bool {
		isStopped := node.instance == nil || node.fault == scenario.ActionPause
		// No fault is undone after the run, and no client is left.
		return isStopped && injector.HasPermanentFault(node.name) || node.fault != "" && s.getElapsed() >= s.plan.Duration
	}
	isHidden := func(node *process) bool { return node.instance != nil && node.fault != "" && !hasEnded(node) }
	s.scheduler.RunEvery(operatorInterval, func() {
		index := slices.IndexFunc(s.gateways, func(gateway *process) bool { return gateway.instance != nil && gateway.fault == "" })
		if !s.store.hasLostData && !s.store.isUnverified() || index < 0 {
			return
		}
		instance := s.gateways[index].instance
		core := instance.gateway
		instance.handleInput(func() {
			core.GetGeneration(func(status gateway.GenerationStatus, _ *protocol.Error) {
				for _, missing := range status.MissingNodes {
					if hasEnded(s.processesByName[missing.Address]) {
						selector := gateway.NodeSelector{Node: missing.Address}
						s.recordOperatorAction()
						core.RetireNodes(selector, func([]gateway.NodeIdentity, *protocol.Error) {})
					}
				}
				if status.NeedsOperator && !slices.ContainsFunc(s.nodes, isHidden) {
					s.recordOperatorAction()
					core.OpenGeneration(func(gateway.GenerationStatus, *protocol.Error) {})
				}
			})
		})
	})
}

// recordOperatorAction ignores the actions after the run, which only the final read needs.
func (s *simulation) recordOperatorAction() {
	s.hasNeededOperator = s.hasNeededOperator || s.getElapsed() < s.plan.Duration
}
