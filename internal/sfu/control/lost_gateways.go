package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// getChangedGatewayList returns the connected gateways, or nil if their digest is knownDigest.
func (n *Node) getChangedGatewayList(knownDigest uint64) *wire.GatewayList {
	digest := uint64(0)
	for _, link := range n.gateways.ListValues() {
		if !link.isBroken {
			digest += link.addressHash
		}
	}
	if digest == knownDigest {
		return nil
	}
	return &wire.GatewayList{Digest: digest, Addresses: n.listGatewayAddresses(func(link *gatewayLink) bool { return !link.isBroken })}
}

func (n *Node) listGatewayAddresses(isSelected func(*gatewayLink) bool) (addresses []string) {
	for _, link := range n.gateways.ListValues() {
		if isSelected(link) {
			addresses = append(addresses, link.address)
		}
	}
	return addresses
}

// handleKnownGateways takes addresses, which include those of the gateways that were lost just before this node started.
func (n *Node) handleKnownGateways(addresses []string) {
	if len(addresses) > 0 && n.remembersEarlierGateways() {
		n.earlierGateways = mergeSorted(n.earlierGateways, addresses)
	}
}

// handleLostNodes takes the addresses of Heartbeat.LostNodes.
func (n *Node) handleLostNodes(addresses []string) {
	if len(addresses) > 0 && n.remembersEarlierGateways() {
		n.earlierLostNodes = mergeSorted(n.earlierLostNodes, addresses)
	}
}

func (n *Node) remembersEarlierGateways() bool { return n.loop.Now().Sub(n.startTime) < gatewayMemory }

func (l *gatewayLink) isLost() bool { return l.hasExited || l.isSilent() }

func (n *Node) isGatewayUnreachable(address string) bool {
	link := n.gateways.Get(address)
	return link == nil || link.isLost()
}

// listGatewaysLostWith returns the unreachable gateways that may be on the side of peers, which were lost at lossTime on the loop's clock.
// A gateway that was lost well before counts only if one of peers was still connected to it: a reset looks like an exit.
func (n *Node) listGatewaysLostWith(lossTime eventloop.Time, peers ...*liveness.Peer) []string {
	addresses := n.listGatewayAddresses(func(link *gatewayLink) bool {
		return link.isLost() && n.monitor.GetRunningTime().Sub(link.receiveTime) < n.loop.Now().Sub(lossTime)+departureWindow
	})
	for _, peer := range peers {
		addresses = append(addresses, peer.Gateways.Addresses...)
	}
	if lossTime < n.startTime && n.remembersEarlierGateways() {
		addresses = append(addresses, n.earlierGateways...)
	}
	return slices.DeleteFunc(mergeSorted(addresses), func(address string) bool { return !n.isGatewayUnreachable(address) })
}

// listSilentGateways returns the lost gateways whose connections did not close as at an exit.
func (n *Node) listSilentGateways() []string {
	return n.listGatewayAddresses(func(link *gatewayLink) bool { return link.isSilent() && !link.hasExited })
}
