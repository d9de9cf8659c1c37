package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// departedNodeRetention is how long a node that has exited and left the registry stays listed.
	departedNodeRetention = 24 * time.Hour
	// coverageTimeout bounds how long one silent node delays the list.
	coverageTimeout = time.Second
	// nodeCheckTimeout is how long, beyond a round trip, a node must leave heartbeats unanswered before an operator's
	// list has it as down. It covers a new connection: the nodes close that of a gateway which has stalled.
	nodeCheckTimeout = time.Second
)

// NodeSummary describes a forwarding node.
type NodeSummary struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	Region  string `json:"region,omitempty"`
	// IsUp means that the node answers this gateway. Load is from its latest answer.
	IsUp bool      `json:"up"`
	Load wire.Load `json:"load"`
	// IsFull means that the node is up, and refuses a new room of the usual size for lack of capacity.
	IsFull bool `json:"full"`
	// IsRegistered is false once the node has finished a drain, or has been down for unregisterDelay.
	IsRegistered bool `json:"registered"`
	// IsRetired means that the process has announced its exit, or that an operator has retired it.
	IsRetired bool `json:"retired"`
	// Coverage is nil unless the node has reported it for this request.
	Coverage *wire.Coverage `json:"coverage"`
}

// knownNode is the latest record that the gateway has seen at one address.
type knownNode struct {
	record *registry.Node
	// startTime is when the gateway first saw this incarnation active, or 0.
	startTime eventloop.Time
	// answeredTime and wasDraining are copied from the node's link when that closes, at closeTime.
	answeredTime, closeTime eventloop.Time
	wasDraining             bool
}

// rememberNodes adds the updated records to knownNodes.
func (g *Gateway) rememberNodes(updated []*registry.Node) {
	g.registryReadTime = cmp.Or(g.registryReadTime, g.loop.Now())
	for _, node := range updated {
		if known := g.knownNodes.Get(node.Address); known != nil && known.record.Incarnation == node.Incarnation {
			known.closeTime = 0
		} else {
			g.knownNodes.Put(node.Address, &knownNode{record: node, startTime: g.loop.Now()})
		}
	}
}

// recordDeparture keeps the last state of an unregistered node whose link closes, until departedNodeRetention has passed.
func (l *nodeLink) recordDeparture() {
	g, address := l.gateway, l.peer.Address
	known := g.knownNodes.Get(address)
	if known == nil || l.peer.AnsweredTime < known.closeTime {
		return
	}
	closeTime := g.loop.Now()
	known.answeredTime, known.closeTime, known.wasDraining = l.peer.AnsweredTime, closeTime, l.peer.Load.IsDraining
	g.loop.RunAfter(departedNodeRetention, func() {
		if g.knownNodes.Get(address) == known && known.closeTime == closeTime {
			g.knownNodes.Delete(address)
		}
	})
}

// ListNodes returns the registered nodes.
func (g *Gateway) ListNodes() []NodeSummary {
	summaries := []NodeSummary{}
	for _, node := range g.registry.ListNodes() {
		peer := g.openLink(node.Address).peer
		summaries = append(summaries, NodeSummary{
			Name: node.Name, Address: node.Address, Zone: node.Zone, Region: node.Region,
			IsUp: peer.IsUp(nodeTimeout), Load: peer.Load, IsRegistered: true,
		})
	}
	return summaries
}

// ListAllNodes returns the registered nodes, the inactive ones, and those that have been retired while this
// gateway ran. It omits one that is down if a node with its name has started since at another address.
func (g *Gateway) ListAllNodes() []NodeSummary {
	summaries, knownNodes := g.ListNodes(), g.knownNodes.ListValues()
	startTimes := map[string]eventloop.Time{}
	for _, known := range knownNodes {
		startTimes[known.record.Name] = max(startTimes[known.record.Name], known.startTime)
	}
	for _, known := range knownNodes {
		node, answeredTime := known.record, known.answeredTime
		summary := NodeSummary{
			Name: node.Name, Address: node.Address, Zone: node.Zone, Region: node.Region, Load: wire.Load{IsDraining: known.wasDraining},
		}
		if link := g.links.Get(node.Address); link != nil && link.peer.AnsweredTime >= known.closeTime {
			summary.IsUp, summary.Load, answeredTime = link.peer.IsUp(nodeTimeout), link.peer.Load, link.peer.AnsweredTime
		}
		record := g.registry.GetRecord(node.Address)
		summary.IsRetired = record == nil || record.State == registry.StateRetired
		isReplaced := !summary.IsUp && startTimes[node.Name] > max(answeredTime, known.startTime)
		if g.registry.GetNode(node.Address) == nil && !isReplaced {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// CheckNodeList returns an error while the lists may lack a running node.
func (g *Gateway) CheckNodeList() *protocol.Error {
	if g.registryReadTime == 0 {
		return newUnavailable("this gateway has not read the list of nodes from the store yet")
	}
	if g.store.IsRecovering() {
		return newUnavailable(g.store.DescribeWait())
	}
	if g.isAwaitingRegistrations() {
		return newUnavailable("the list of nodes may be incomplete, because a node may still have to register in the store")
	}
	return nil
}

// isAwaitingRegistrations reports whether the first read of the registry is less than startupPeriod
// old and may have followed a loss of the store: no node has answered, or one answers without a known record.
func (g *Gateway) isAwaitingRegistrations() bool {
	isUnknown := func(link *nodeLink) bool {
		// A node that has drained does not register again.
		isDrained := link.peer.Load.IsDraining && link.peer.Load.ParticipantCount == 0
		return link.peer.IsUp(nodeTimeout) && !isDrained && g.knownNodes.Get(link.peer.Address) == nil
	}
	return g.loop.Now().Sub(g.registryReadTime) < startupPeriod && (g.firstReplyTime == 0 || slices.ContainsFunc(g.linkList, isUnknown))
}

// RunAfterNodeCheck calls callback once each node has answered a recent heartbeat, or has been silent for nodeCheckTimeout.
// What the gateway knew before may date from its own start or stall.
func (g *Gateway) RunAfterNodeCheck(callback func()) {
	g.dialInactiveNodes()
	startTime := g.loop.Now()
	pending := slices.DeleteFunc(slices.Clone(g.linkList), func(link *nodeLink) bool {
		return link.peer.IsUp(nodeTimeout) && startTime.Sub(link.peer.AnsweredTime) < nodeCheckTimeout
	})
	for _, link := range pending {
		link.peer.SendHeartbeat()
	}
	var checkPending func()
	checkPending = func() {
		pending = slices.DeleteFunc(pending, func(link *nodeLink) bool {
			peer := link.peer
			return peer.AnsweredTime >= startTime || peer.GetDelay() >= nodeCheckTimeout || g.links.Get(peer.Address) != link
		})
		if len(pending) == 0 {
			callback()
		} else {
			g.loop.RunAfter(liveness.TickInterval/5, checkPending)
		}
	}
	checkPending()
}

// QueryNodes is ListAllNodes after a check of the nodes, with IsFull and the Coverage of each node that reports it in time.
func (g *Gateway) QueryNodes(done func([]NodeSummary, *protocol.Error)) {
	g.RunAfterNodeCheck(func() { g.queryCheckedNodes(done) })
}

func (g *Gateway) queryCheckedNodes(done func([]NodeSummary, *protocol.Error)) {
	if err := g.CheckNodeList(); err != nil {
		done(nil, err)
		return
	}
	summaries, pendingCount := g.ListAllNodes(), 1
	finishQuery := func() {
		if pendingCount--; pendingCount == 0 {
			done(summaries, nil)
		}
	}
	for index, node := range summaries {
		if node.IsUp {
			summaries[index].IsFull = placement.IsFull(node.Load)
			pendingCount++
			call := g.startCall(wire.AdminRequest{Action: wire.AdminGetCoverage}, func(reply wire.AdminReply) {
				summaries[index].Coverage = reply.Coverage
				finishQuery()
			})
			call.timer.SetAfter(coverageTimeout)
			g.config.Network.Send(node.Address, &wire.Envelope{AdminRequest: new(call.request)})
		}
	}
	finishQuery()
}

// findNodeAddresses returns the registered nodes with the given name or address, or else the unregistered ones that still run.
func (g *Gateway) findNodeAddresses(name string) (addresses []string) {
	isMatch := func(node *registry.Node) bool { return node.Name == name || node.Address == name }
	for _, node := range g.registry.ListNodes() {
		if isMatch(node) {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) > 0 {
		return addresses
	}
	for _, known := range g.knownNodes.ListValues() {
		if link := g.links.Get(known.record.Address); isMatch(known.record) && link != nil && link.peer.IsUp(nodeTimeout) {
			addresses = append(addresses, known.record.Address)
		}
	}
	return addresses
}
