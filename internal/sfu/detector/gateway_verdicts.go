package detector

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// GatewayVerdicts holds one gateway's verdicts on nodes. The zero value is empty.
type GatewayVerdicts struct{ byAddress map[string]gatewayVerdict }

// gatewayVerdict holds the time of the latest witness request about one node, and the latest
// answer with the time of its request.
type gatewayVerdict struct {
	requestTime, verdictTime eventloop.Time
	verdict                  wire.Verdict
}

// HandleReply takes the gateway's reply to a witness request.
func (v *GatewayVerdicts) HandleReply(reply *wire.WitnessReply) {
	if entry, isRequested := v.byAddress[reply.Request.Address]; isRequested && reply.Request.RequestTime >= entry.verdictTime {
		entry.verdict, entry.verdictTime = reply.Verdict, reply.Request.RequestTime
		v.byAddress[reply.Request.Address] = entry
	}
}

// requestGatewayVerdicts asks each gateway about the node at address, unless it has recently
// been asked, and since startTime.
func (c *Cluster) requestGatewayVerdicts(address string, startTime eventloop.Time) {
	now := c.Loop.Now()
	for _, gateway := range c.ListGateways() {
		verdicts := gateway.Verdicts
		if entry := verdicts.byAddress[address]; entry.requestTime < startTime || now.Sub(entry.requestTime) >= inquiryInterval {
			if verdicts.byAddress == nil {
				verdicts.byAddress = map[string]gatewayVerdict{}
			}
			entry.requestTime = now
			verdicts.byAddress[address] = entry
			c.Network.Send(gateway.Address, &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: address, RequestTime: now}})
		}
	}
}

// haveAllGatewaysLost reports whether there are gateways, and each has recently, and since
// startTime, failed to reach the node at address.
func (c *Cluster) haveAllGatewaysLost(address string, startTime eventloop.Time) bool {
	gateways := c.ListGateways()
	return len(gateways) > 0 && !slices.ContainsFunc(gateways, func(gateway Gateway) bool {
		entry := gateway.Verdicts.byAddress[address]
		return entry.verdictTime < startTime || c.Loop.Now().Sub(entry.verdictTime) >= EvidenceLifetime ||
			entry.verdict < wire.VerdictSilent
	})
}
