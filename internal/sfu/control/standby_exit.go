package control

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
)

// exitCheck holds the times of the latest witness request to one gateway about one peer, and of the latest that it answered with VerdictClosed.
type exitCheck struct {
	requestTime, closedTime eventloop.Time
}

// verifyExit reports whether every gateway has found peer's connection closed, and asks those that have not.
// A firewall's reset closes a connection as an exit does. The peer then answers a gateway, or a gateway is cut off with it.
func (n *Node) verifyExit(peer *liveness.Peer) bool {
	if !peer.HasExited() {
		return false
	}
	now, isConfirmed := n.loop.Now(), true
	for _, link := range n.gateways.ListValues() {
		check := link.data.exitChecks[peer.Address]
		wasLostEarlier := n.monitor.GetRunningTime().Sub(link.receiveTime)-peer.GetDelay() > n.getMaxGatewaySilence()
		if wasLostEarlier || check.closedTime > peer.AnsweredTime {
			continue
		}
		isConfirmed = false
		if check.requestTime <= peer.AnsweredTime || now.Sub(check.requestTime) >= inquiryInterval {
			if link.data.exitChecks == nil {
				link.data.exitChecks = map[string]exitCheck{}
			}
			link.data.exitChecks[peer.Address] = exitCheck{requestTime: now}
			n.send(link.address, &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: peer.Address, RequestTime: now}})
		}
	}
	return isConfirmed
}

func (n *Node) recordExitVerdict(witness string, reply *wire.WitnessReply) {
	link := n.gateways.Get(witness)
	if link == nil || reply.Verdict != wire.VerdictClosed {
		return
	}
	if check, isRequested := link.data.exitChecks[reply.Request.Address]; isRequested {
		check.closedTime = max(check.closedTime, reply.Request.RequestTime)
		link.data.exitChecks[reply.Request.Address] = check
	}
}
