// Package registry is the list of forwarding nodes in the store. A record changes
// only when its node starts or stops. Liveness and load travel in heartbeats,
// so the store's traffic does not grow with the square of the cluster's size.
package registry

import (
	"log/slog"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// Node is the record of one forwarding node.
type Node struct {
	Name string `json:"name"`
	// Address is the advertised cluster address.
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// Incarnation identifies one start of the process.
	Incarnation uint64          `json:"incarnation"`
	Candidates  []ice.Candidate `json:"candidates"`
	// Revision is that of the record's key.
	Revision int64 `json:"-"`
}

// NewPutTransaction returns the transaction that registers node in place of known, which may be nil.
// It does nothing if the caller's view is behind, because every write goes to every process.
func NewPutTransaction(node Node, known *Node) store.Transaction {
	condition := store.Condition{Key: schema.GetNodeKey(node.Address)}
	if known != nil {
		condition.Revision = known.Revision
	}
	return store.Transaction{If: []store.Condition{condition}, Then: []store.Operation{schema.NewPut(condition.Key, node)}}
}

// NewDeleteTransaction returns the transaction that removes node unless it has registered again.
func NewDeleteTransaction(node *Node) store.Transaction {
	key := schema.GetNodeKey(node.Address)
	return store.Transaction{
		If:   []store.Condition{{Key: key, Revision: node.Revision}},
		Then: []store.Operation{{Kind: store.Delete, Key: key}},
	}
}

// View is a process's copy of the registry. It keeps its content during a store outage.
type View struct{ nodes sorted.Map[string, *Node] }

// Watch returns a View that follows source, and calls handleChange after each change.
func Watch(source store.Store, logger *slog.Logger, handleChange func()) *View {
	view := &View{}
	source.Watch(schema.NodePrefix, func(event store.WatchEvent) {
		if event.IsSnapshot {
			*view = View{}
		}
		for _, key := range event.Deleted {
			view.nodes.Delete(key)
		}
		for _, entry := range event.Updated {
			node, err := schema.Decode[Node](entry)
			if err != nil {
				logger.Error("node record is ignored", "error", err)
				continue
			}
			node.Revision = entry.Revision
			view.nodes.Put(entry.Key, &node)
		}
		handleChange()
	})
	return view
}

// GetNode returns the node with the given cluster address, or nil.
func (v *View) GetNode(address string) *Node { return v.nodes.Get(schema.GetNodeKey(address)) }

// ListNodes returns the nodes in key order.
func (v *View) ListNodes() []*Node { return v.nodes.ListValues() }
