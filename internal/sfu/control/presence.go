package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// unservedTimeout is how long only other nodes must have had a gateway before a node gives them its
// rooms. A shorter one would move rooms when all gateways restart, and reach one node before another.
const unservedTimeout = 3 * time.Second

// outageCreditFactor is the multiple of an outage's duration that does not count as absence. The excess over 1 is the time to reconnect.
const outageCreditFactor = 2

// creditOutage lowers every member's absence for the store's latest outage, or for gatewayOutage without a gateway. A client may be
// unable to resume meanwhile. Restarting its timeout would keep a client that has exited for as long as short outages recur.
func (n *Node) creditOutage(gatewayOutage time.Duration) {
	credit := outageCreditFactor * max(n.store.TakeOutageDuration(), gatewayOutage)
	if credit == 0 {
		return
	}
	for r := range n.rooms.IterateValues() {
		r.roster.CreditOutage(credit)
	}
}

func (n *Node) handleResumeAttempt(envelope *wire.Envelope) {
	attempt := envelope.ResumeAttempt
	if attempt.OwnerAddress != n.self.Address {
		n.send(attempt.OwnerAddress, envelope)
	} else if r := n.rooms.Get(attempt.Room); r != nil {
		r.roster.HandleResumeAttempt(attempt)
	}
}

// moveUnservedRooms gives up the rooms of a node that no gateway reaches, to standbys that one does.
func (n *Node) moveUnservedRooms() {
	now, hasGateway := n.monitor.GetRunningTime(), n.gateways.HasWorkingLink()
	var gatewayOutage time.Duration
	if !hasGateway {
		gatewayOutage, n.gatewayLossTime = min(now.Sub(n.gatewayLossTime), detector.MaxSlotPeriod+detector.GatewayDelay), now
	} else {
		n.gatewayTime = now
	}
	n.creditOutage(gatewayOutage)
	isUnserved := false
	for _, peer := range n.monitor.ListPeers() {
		isUnserved = isUnserved || !hasGateway && peer.Load.HasGateway && peer.IsUp(detector.StandbyTimeout)
	}
	if !isUnserved {
		n.servedTime = now
	}
	if !n.isUnserved() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if r.standbys.GetMoveTarget() != nil {
			r.mover.StartTrial(wire.Trial{Fault: wire.FaultGateways})
		}
	}
}

func (n *Node) isUnserved() bool {
	return n.servedTime != 0 && n.monitor.GetRunningTime().Sub(n.servedTime) >= unservedTimeout
}
