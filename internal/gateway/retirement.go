package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// retiredRecordRetention is how long a node that was retired while it ran can still learn of that.
// Every node reads the retired records of its cell.
const retiredRecordRetention = 12 * time.Hour

// inactiveDialInterval is how long a drained node that has been silent can count as lost although it answers again.
const inactiveDialInterval = 20 * time.Second

// NodeIdentity names a forwarding node for an operator.
type NodeIdentity struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	Region  string `json:"region,omitempty"`
}

func newNodeIdentity(node *registry.Node) NodeIdentity {
	return NodeIdentity{node.Name, node.Address, node.Zone, node.Region}
}

// NodeSelector selects the nodes that match each of its non-empty fields.
type NodeSelector struct {
	// Node is a name or a cluster address.
	Node         string
	Zone, Region string
}

func (s NodeSelector) isMatch(node *registry.Node) bool {
	return (s.Node == "" || s.Node == node.Name || s.Node == node.Address) && (s.Zone == "" || s.Zone == node.Zone) &&
		(s.Region == "" || s.Region == node.Region)
}

func (s NodeSelector) String() string {
	var parts []string
	if s.Node != "" {
		parts = append(parts, fmt.Sprintf("the name or address %q", s.Node))
	}
	if s.Zone != "" {
		parts = append(parts, fmt.Sprintf("the zone %q", s.Zone))
	}
	if s.Region != "" {
		parts = append(parts, fmt.Sprintf("the region %q", s.Region))
	}
	return strings.Join(parts, " and ")
}

// RetireNodes stores an operator's assertion that the selected nodes which do not answer have ended permanently.
// done gets every selected node that is retired, so a repetition has the same result.
func (g *Gateway) RetireNodes(selector NodeSelector, done func([]NodeIdentity, *protocol.Error)) {
	g.RunAfterNodeCheck(func() { g.retireCheckedNodes(selector, done) })
}

func (g *Gateway) retireCheckedNodes(selector NodeSelector, done func([]NodeIdentity, *protocol.Error)) {
	selected := slices.DeleteFunc(g.listRecords(), func(node *registry.Node) bool { return !selector.isMatch(node) })
	ended := slices.DeleteFunc(slices.Clone(selected), func(node *registry.Node) bool {
		return node.State != registry.StateRetired && !g.isLost(node)
	})
	switch {
	case selector == NodeSelector{}:
		done(nil, newBadRequest("expected a node, a zone or a region"))
	case len(selected) == 0:
		done(nil, cmp.Or(g.CheckNodeList(), newNotFound("no node has %s", selector)))
	case len(ended) == 0:
		done(nil, newBadRequest("every node with %s answers this gateway; stop a node before you retire it", selector))
	default:
		g.storeRetirements(ended, done)
	}
}

func (g *Gateway) storeRetirements(nodes []*registry.Node, done func([]NodeIdentity, *protocol.Error)) {
	if len(nodes) == 0 {
		done(nil, nil)
		return
	}
	var retired []NodeIdentity
	var failure *protocol.Error
	pendingCount := len(nodes)
	for _, node := range nodes {
		retired = append(retired, newNodeIdentity(node))
		registry.Retire(g.store.GetUnguarded(), node.GetProcess(), func(err error) {
			if err != nil {
				failure = newUnavailable(fmt.Sprintf("retire node %q: %v", node.Name, err))
			}
			if pendingCount--; pendingCount == 0 {
				done(retired, failure)
			}
		})
	}
}

// listRecords returns the registry. After a loss, the watch may still show records that the store lacks.
func (g *Gateway) listRecords() []*registry.Node {
	if g.store.IsRecovering() {
		records, _ := g.store.ListWaitRecords()
		return slices.Clone(records)
	}
	return g.registry.ListRecords()
}

// isLost reports whether node is not retired, and has left heartbeats unanswered for nodeCheckTimeout. A closed
// connection does not show that. An inactive node counts as lost until it answers, so act only after RunAfterNodeCheck.
func (g *Gateway) isLost(node *registry.Node) bool {
	link := g.links.Get(node.Address)
	if link == nil || link.peer.AnsweredTime == 0 && node.State == registry.StateInactive {
		return node.State == registry.StateInactive
	}
	return node.State != registry.StateRetired && link.peer.GetDelay() >= nodeCheckTimeout
}

func (g *Gateway) listUnretiredLostNodes() (lost []NodeIdentity) {
	for _, node := range g.listRecords() {
		if g.isLost(node) {
			lost = append(lost, newNodeIdentity(node))
		}
	}
	return lost
}

// dialInactiveNodes finds out whether the inactive nodes still run, as a drained one may.
func (g *Gateway) dialInactiveNodes() {
	for _, node := range g.listRecords() {
		if node.State != registry.StateInactive {
			continue
		}
		if g.knownNodes.Get(node.Address) == nil {
			g.knownNodes.Put(node.Address, &knownNode{record: node})
		}
		g.openLink(node.Address)
	}
}

// startRetiredRecordCleanup deletes the records that stay retired for a whole retiredRecordRetention.
func (g *Gateway) startRetiredRecordCleanup() {
	var previous map[registry.Process]bool
	g.loop.RunEvery(retiredRecordRetention, func() {
		current := map[registry.Process]bool{}
		for _, node := range g.registry.ListRecords() {
			if node.State != registry.StateRetired {
				continue
			}
			if current[node.GetProcess()] = true; previous[node.GetProcess()] {
				// The next period repeats a failed deletion.
				g.store.Execute(registry.NewDeleteTransaction(node), func(store.Result, error) {})
			}
		}
		previous = current
	})
}
