package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// inspectionTimeout is how long InspectNodes waits for a node that has just hung. It keeps a search under 1 s.
const inspectionTimeout = 800 * time.Millisecond

// NodeState is the condition of a forwarding node as one gateway sees it.
type NodeState string

// The states. A degraded node answers, but is short of CPU or hears none of its clients.
const (
	NodeUp       NodeState = "up"
	NodeDegraded NodeState = "degraded"
	NodeDraining NodeState = "draining"
	NodeDrained  NodeState = "drained"
	NodeDown     NodeState = "down"
	// NodeQuarantined means that the node gives up its rooms, for the cause in its Load.
	NodeQuarantined NodeState = "quarantined"
	// NodeUnknown is the state until the first heartbeat has been answered or has timed out.
	NodeUnknown NodeState = "unknown"
)

// NodeSummary describes a forwarding node.
type NodeSummary struct {
	Name    string    `json:"name"`
	Address string    `json:"address"`
	Zone    string    `json:"zone"`
	State   NodeState `json:"state"`
	// IsUp means that the node answers this gateway. Load is from its latest answer, and zero otherwise.
	IsUp bool      `json:"up"`
	Load wire.Load `json:"load"`
	// DepartureTime is when a dead or drained node left the registry.
	DepartureTime time.Time `json:"departureTime,omitzero"`
}

// ListNodes returns, in name order, the nodes that are registered, that left the registry recently, or that answer.
func (g *Gateway) ListNodes() []NodeSummary {
	summaries, isListed := []NodeSummary{}, map[string]bool{}
	addNode := func(summary NodeSummary) {
		if isListed[summary.Address] {
			return
		}
		isListed[summary.Address] = true
		link := g.links.Get(summary.Address)
		if link != nil && link.peer.IsUp(nodeTimeout) {
			summary.IsUp, summary.Load = true, link.peer.Load
		}
		summary.State = cmp.Or(summary.State, getNodeState(link))
		summaries = append(summaries, summary)
	}
	for _, node := range g.registry.ListNodes() {
		g.openLink(node.Address)
		addNode(NodeSummary{Name: node.Name, Address: node.Address, Zone: node.Zone})
	}
	for _, node := range g.departures.ListRecent() {
		summary := NodeSummary{Name: node.Name, Address: node.Address, Zone: node.Zone}
		summary.DepartureTime = node.Time.ToStandard().UTC()
		if node.IsDrained {
			summary.State = NodeDrained
		}
		addNode(summary)
	}
	// A gateway that starts during a store outage knows only the nodes that introduce themselves.
	for _, link := range g.linkList {
		if link.peer.IsUp(nodeTimeout) {
			addNode(NodeSummary{Name: link.peer.Address, Address: link.peer.Address})
		}
	}
	slices.SortStableFunc(summaries, func(left, right NodeSummary) int { return strings.Compare(left.Name, right.Name) })
	return summaries
}

func getNodeState(link *nodeLink) NodeState {
	switch {
	case link == nil || link.peer.IsDown(nodeTimeout):
		return NodeDown
	case !link.peer.IsUp(nodeTimeout):
		return NodeUnknown
	case link.peer.Load.IsDraining:
		return NodeDraining
	case link.peer.Load.Quarantine != "":
		return NodeQuarantined
	case link.peer.Load.IsDegraded():
		return NodeDegraded
	}
	return NodeUp
}

// Inspection holds the answers of all nodes to one query.
type Inspection struct {
	Nodes []NodeSummary
	// Reports is keyed by node address.
	Reports map[string]*wire.NodeReport
	// SilentNodes names the nodes that may own rooms and gave no report.
	SilentNodes []string
	// IsComplete means that the gateway has read the registry, and that no node is silent.
	IsComplete bool
}

// InspectNodes sends query to every node, and calls done within inspectionTimeout. It needs no store.
func (g *Gateway) InspectNodes(query wire.NodeQuery, done func(Inspection)) {
	inspection := Inspection{Nodes: g.ListNodes(), Reports: map[string]*wire.NodeReport{}, SilentNodes: []string{}}
	pendingCount := 1
	finishCall := func() {
		pendingCount--
		if pendingCount > 0 {
			return
		}
		for _, node := range inspection.Nodes {
			if inspection.Reports[node.Address] == nil && (node.IsUp || node.DepartureTime.IsZero()) {
				inspection.SilentNodes = append(inspection.SilentNodes, node.Name)
			}
		}
		inspection.IsComplete = len(inspection.SilentNodes) == 0 && len(g.registry.ListNodes()) > 0
		done(inspection)
	}
	for _, node := range inspection.Nodes {
		if !node.IsUp {
			continue
		}
		pendingCount++
		call := g.startCall(wire.AdminRequest{Action: wire.AdminInspectNode, Query: query}, func(reply wire.AdminReply) {
			if reply.Report != nil {
				inspection.Reports[node.Address] = reply.Report
			}
			finishCall()
		})
		call.timer.SetAt(g.loop.Now().Add(inspectionTimeout))
		g.config.Network.Send(node.Address, &wire.Envelope{AdminRequest: new(call.request)})
	}
	finishCall()
}
