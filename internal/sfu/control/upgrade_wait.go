package control

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// upgradeWaitTimeout is shorter than the delay of the alert NodeNotReady.
	upgradeWaitTimeout = 90 * time.Second
	// upgradeProgressTimeout ends the wait when the peers assign no further standby duty, as in a full cluster.
	upgradeProgressTimeout = 5 * time.Second
)

// upgradeWait delays the first readiness of a node beside peers of an older program. Their drain has no
// drainPlan, so the next restart must wait until rebalance has made this node the first standby of enough rooms.
type upgradeWait struct {
	startTime, progressTime eventloop.Time
	// maxDutyCount is the highest sum of the replicas, their checked paths and their inherited participants.
	maxDutyCount int
	hasEnded     bool
}

// isAwaitingOlderPeers reports whether the drain of a peer with an older program could overload another peer.
func (n *Node) isAwaitingOlderPeers() bool {
	if n.upgradeWait.hasEnded {
		return false
	}
	hasOlderPeer, mayOverloadPeer := false, false
	for _, candidate := range n.peers.candidates {
		if peer := n.monitor.GetPeer(candidate.Address); !peer.IsDown(grantLifetime) && !peer.Load.IsDraining {
			hasOlderPeer = hasOlderPeer || candidate.StoreFormat == 0
			mayOverloadPeer = mayOverloadPeer || peer.AnsweredTime == 0 || peer.Load.GetFreeCount() < 0
		}
	}
	return hasOlderPeer && mayOverloadPeer
}

func (n *Node) advanceUpgradeWait() {
	wait, now := &n.upgradeWait, n.loop.Now()
	if wait.hasEnded || !n.isRegistered() {
		return
	}
	if wait.hasEnded = !n.isAwaitingOlderPeers(); wait.hasEnded {
		return
	}
	if wait.startTime == 0 {
		n.logger.Info("readiness waits until the nodes of the previous release have rebalanced their standbys", "timeout", upgradeWaitTimeout)
		wait.startTime = now
	}
	dutyCount := 0
	for _, standby := range n.standbyRooms.ListValues() {
		dutyCount += 1 + standby.checkedPaths.GetCount() + standby.inheritedCount
	}
	if dutyCount > wait.maxDutyCount {
		wait.maxDutyCount, wait.progressTime = dutyCount, now
	}
	wait.hasEnded = now.Sub(cmp.Or(wait.progressTime, wait.startTime)) > upgradeProgressTimeout || now.Sub(wait.startTime) > upgradeWaitTimeout
}
