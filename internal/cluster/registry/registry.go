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

// Node is the record of one forwarding node.
type Node struct {
	Name string `json:"name"`
	// Address is the advertised cluster address.
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// Incarnation identifies one start of the process.
	Incarnation uint64          `json:"incarnation"`
	Candidates  []ice.Candidate `json:"candidates"`
	// HasRingKey means that the record has a copy under its ring key. An older program writes none.
	HasRingKey bool `json:"ringKey"`
	// StoreFormat is the latest format of stored values that the node reads. An older program writes none.
	StoreFormat int `json:"storeFormat,omitzero"`
	// version holds while the key that the record was read from is unchanged.
	version store.Condition
}

// NewPutTransaction returns the transaction that registers node. It does nothing
// if the View is behind, because every write goes to every gateway.
func (v *View) NewPutTransaction(node Node) store.Transaction {
	condition := store.Condition{Key: v.getKey(node.Address)}
	if known := v.GetNode(node.Address); known != nil {
		condition = known.version
	}
	node.HasRingKey, node.StoreFormat = true, schema.LatestFormat
	return store.Transaction{
		If:   []store.Condition{condition},
		Then: []store.Operation{schema.NewPut(schema.GetNodeKey(node.Address), node), schema.NewPut(schema.GetRingKey(node.Address), node)},
	}
}

// NewDeleteTransaction returns the transaction that removes node unless it has registered again.
func NewDeleteTransaction(node *Node) store.Transaction {
	return store.Transaction{
		If: []store.Condition{node.version},
		Then: []store.Operation{
			{Kind: store.Delete, Key: schema.GetNodeKey(node.Address)}, {Kind: store.Delete, Key: schema.GetRingKey(node.Address)},
			{Kind: store.Delete, Key: schema.GetRenewalKey(node.Address)}, schema.NewPrefixOperation(store.Delete, schema.GetCopyRequestPrefix(node.Address)),
		},
	}
}

// ReadNode reads the record of the node with the given cluster address, which is nil if there is none.
func ReadNode(source store.Store, address string, done func(*Node, error)) {
	read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GetNodeKey(address)}}}
	source.Execute(read, func(result store.Result, err error) {
		if err != nil || len(result.Entries[0]) == 0 {
			done(nil, err)
			return
		}
		done(decodeNode(result.Entries[0][0]))
	})
}

func decodeNode(entry store.Entry) (*Node, error) {
	node, err := schema.Decode[Node](entry)
	node.version = store.Condition{Key: entry.Key, Revision: entry.Revision}
	return &node, err
}
