package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A gateway passes the announcement of a claim on to the previous owner, before it can serve a leave at the new one.
// So an owner without the store has learned of such a claim once each gateway has answered a later request.

// isGatewayReplyAwaited reports whether a gateway that is not lost has yet to answer a request from after requestTime, and sends those requests.
func (r *room) isGatewayReplyAwaited(requestTime eventloop.Time) bool {
	n := r.node
	if len(r.standbys) == 0 || !r.followsStandbyLoss(requestTime) {
		return false
	}
	gateways := slices.DeleteFunc(n.gateways.ListValues(), func(link *gatewayLink) bool { return link.isBroken || link.isSilent() })
	// Any verdict is an answer.
	return len(gateways) > 0 && !isUnreachableFrom(gateways, r.standbys[0].Address, requestTime, wire.VerdictAlive)
}

// announceClaim has the gateways tell previousOwner of this node's committed claim, unless it has handed the room over.
func (r *room) announceClaim(previousOwner roster.Grant) {
	if r.previousOwner != "" || r.proof.recoveryTime != 0 {
		envelope := r.newLocationEnvelope()
		envelope.Location.PreviousOwner = previousOwner
		r.node.sendToGateways(envelope)
	}
}
