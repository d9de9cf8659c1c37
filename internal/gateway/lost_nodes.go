package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// lossMarkDelay is the silence after which a node's record gets registry.Node.IsLost. A crash of the whole cluster
// within it awaits the node. A shorter one costs two writes for each brief pause of a node.
const lossMarkDelay = 3 * time.Second

// markLostNode has one write in flight at most, since after the loss of a region the takeovers need the store.
func (g *Gateway) markLostNode() {
	if g.isMarkingLostNode || !g.store.IsOpen() {
		return
	}
	index := slices.IndexFunc(g.linkList, (*nodeLink).needsLossMark)
	if index < 0 {
		return
	}
	link := g.linkList[index]
	g.isMarkingLostNode, link.hasLossMark = true, true
	g.store.Execute(registry.NewLossTransaction(g.registry.GetNode(link.peer.Address)), func(_ store.Result, err error) {
		g.isMarkingLostNode, link.hasLossMark = false, link.hasLossMark && err == nil
	})
}

// observeLossMark keeps the gateways from marking in turn a node that none of them reaches, and that removes each mark.
func (g *Gateway) observeLossMark(node *registry.Node) {
	if link := g.links.Get(node.Address); link != nil && node.IsLost {
		link.hasLossMark = true
	}
}

// needsLossMark holds once in each silence.
func (l *nodeLink) needsLossMark() bool {
	if !l.isDown || l.hasLossMark || l.peer.GetDelay() < lossMarkDelay {
		return false
	}
	node := l.gateway.registry.GetNode(l.peer.Address)
	return node != nil && !node.IsLost
}
