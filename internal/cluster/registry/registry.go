// Package registry is the list of forwarding nodes in the store. A record changes
// only when its node starts or stops. Liveness and load travel in heartbeats, and a node
// watches only its own cell, so the store's traffic does not grow with the square
// of the cluster's size.
package registry

import (
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// State is the stage of one process's life.
type State string

// The values of State.
const (
	// StateActive means that the node is listed, and so gets rooms.
	StateActive State = ""
	// StateInactive means that the node has drained or has long been silent. It may still run.
	StateInactive State = "inactive"
	// StateRetired is final: the process has announced its exit, or an operator has asserted that it has ended.
	StateRetired State = "retired"
)

// Node is the record of the latest forwarding node at one address.
type Node struct {
	Name string `json:"name"`
	// Address is the advertised cluster address.
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// Region is empty in a cluster without regions.
	Region string `json:"region,omitempty"`
	// Incarnation identifies one start of the process.
	Incarnation uint64          `json:"incarnation"`
	Candidates  []ice.Candidate `json:"candidates"`
	State       State           `json:"state,omitzero"`
	// IsLost means that a gateway has not heard the node for seconds. A node that runs writes its record again.
	IsLost bool `json:"lost,omitzero"`
	// HasRingKey means that the record has a copy under its ring key. An older program writes none.
	HasRingKey bool `json:"ringKey"`
	// Generation is the latest waiting one to which the process has reported its copies of rooms, or a restart of the store.
	Generation string `json:"generation,omitempty"`
	// version holds while the key that the record was read from is unchanged.
	version store.Condition
}

// NewPutTransaction returns the transaction that registers node. It does nothing
// if the View is behind, because every write goes to every gateway.
func (v *View) NewPutTransaction(node Node) store.Transaction {
	condition := store.Condition{Key: v.getKey(node.Address)}
	if known := v.GetRecord(node.Address); known != nil {
		condition = known.version
	}
	return store.Transaction{If: []store.Condition{condition}, Then: node.listPuts()}
}

func (n Node) listPuts() []store.Operation {
	n.HasRingKey = true
	return []store.Operation{schema.NewPut(schema.GetNodeKey(n.Address), n), schema.NewPut(schema.GetRingKey(n.Address), n)}
}

// GetProcess returns the process that n describes.
func (n *Node) GetProcess() Process { return Process{n.Address, n.Incarnation} }

// NewDeactivationTransaction returns the transaction that gives node StateInactive, unless its record has changed.
func NewDeactivationTransaction(node *Node) store.Transaction {
	return node.newStateTransaction(StateInactive)
}

// NewLossTransaction returns the transaction that sets IsLost of node, unless its record has changed.
func NewLossTransaction(node *Node) store.Transaction {
	marked := *node
	marked.IsLost = true
	return store.Transaction{If: []store.Condition{node.version}, Then: marked.listPuts()}
}

func (n Node) newStateTransaction(state State) store.Transaction {
	n.State = state
	return store.Transaction{If: []store.Condition{n.version}, Then: append(n.listPuts(),
		store.Operation{Kind: store.Delete, Key: schema.GetRenewalKey(n.Address)},
	)}
}

// NewDeleteTransaction returns the transaction that removes the record of a retired node, unless it has changed.
func NewDeleteTransaction(node *Node) store.Transaction {
	return store.Transaction{
		If: []store.Condition{node.version},
		Then: []store.Operation{
			{Kind: store.Delete, Key: schema.GetNodeKey(node.Address)}, {Kind: store.Delete, Key: schema.GetRingKey(node.Address)},
		},
	}
}

// ReadNode reads the record of the node with the given cluster address, in any State. It is nil if there is none.
func ReadNode(source store.Store, address string, done func(*Node, error)) {
	read := store.Transaction{Then: []store.Operation{newRecordGet(address)}}
	source.Execute(read, func(result store.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(decodeOptionalNode(result.Entries[0]))
	})
}

func newRecordGet(address string) store.Operation {
	return store.Operation{Kind: store.Get, Key: schema.GetNodeKey(address)}
}

func decodeNode(entry store.Entry) (*Node, error) {
	node, err := schema.Decode[Node](entry)
	node.version = store.Condition{Key: entry.Key, Revision: entry.Revision}
	return &node, err
}

func decodeOptionalNode(entries []store.Entry) (*Node, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	return decodeNode(entries[0])
}
