package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// exitCheck holds the time of the latest witness request to one gateway about one node, and the latest answer with the time of its request.
type exitCheck struct {
	requestTime, verdictTime eventloop.Time
	verdict                  wire.Verdict
}

// checkGatewayVerdicts reports whether there are gateways, and each has given minVerdict or VerdictClosed on the node at address since startTime.
func checkGatewayVerdicts(gateways []*gatewayLink, address string, startTime eventloop.Time, minVerdict wire.Verdict) bool {
	isUnreachable := len(gateways) > 0
	for _, link := range gateways {
		if link.pollVerdict(address, startTime) < minVerdict {
			isUnreachable = false
		}
	}
	return isUnreachable
}

// pollVerdict returns the gateway's recent verdict on the node at address from after startTime, or 0, and asks for the next one.
func (l *gatewayLink) pollVerdict(address string, startTime eventloop.Time) wire.Verdict {
	n, check := l.node, l.data.exitChecks[address]
	now := n.loop.Now()
	if check.requestTime < startTime || now.Sub(check.requestTime) >= inquiryInterval {
		if l.data.exitChecks == nil {
			l.data.exitChecks = map[string]exitCheck{}
		}
		check.requestTime = now
		l.data.exitChecks[address] = check
		n.send(l.address, &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: address, RequestTime: now}})
	}
	if check.verdictTime < startTime || now.Sub(check.verdictTime) >= evidenceLifetime {
		return 0
	}
	return check.verdict
}

func (n *Node) recordExitVerdict(witness string, reply *wire.WitnessReply) {
	link := n.gateways.Get(witness)
	if link == nil {
		return
	}
	if check, isRequested := link.data.exitChecks[reply.Request.Address]; isRequested && reply.Request.RequestTime >= check.verdictTime {
		check.verdict, check.verdictTime = reply.Verdict, reply.Request.RequestTime
		link.data.exitChecks[reply.Request.Address] = check
	}
}
