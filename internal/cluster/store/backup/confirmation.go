package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// confirmationTimeout outlasts a restoration that awaits no silent node.
	confirmationTimeout = 10 * time.Second
	// reconnectionTime is how long running processes take to find a store that has just started, and to check its revision.
	reconnectionTime = 2 * time.Second
	pollInterval     = 100 * time.Millisecond
)

// ErrUnconfirmed means that the store may lack rooms which the nodes hold.
var ErrUnconfirmed = errors.New("no gateway has confirmed that the store holds every room of the running nodes")

// SaveConfirmed is Save, once a gateway has confirmed that the store has lost nothing which is still to be written back.
func SaveConfirmed(execute Executor, output io.Writer) (keyCount int, err error) {
	isRequired, err := requiresConfirmation(execute)
	if err != nil {
		return 0, fmt.Errorf("read the store: %w", err)
	}
	if !isRequired {
		return Save(execute, output)
	}
	key := schema.BackupRequestPrefix + rand.Text()
	if _, err := execute(store.Transaction{Then: []store.Operation{schema.NewPut(key, false)}}); err != nil {
		return 0, fmt.Errorf("%w, because the request was not written: %w", ErrUnconfirmed, err)
	}
	// A key that stays behind is harmless.
	defer func() { _, _ = execute(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: key}}}) }()
	return Save(func(read store.Transaction) (store.Result, error) {
		read.If = []store.Condition{{Key: key, Value: string(schema.NewPut(key, true).Value)}}
		for deadline := time.Now().Add(confirmationTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
			if result, err := execute(read); err != nil || result.HasSucceeded {
				return result, err
			}
		}
		return store.Result{}, ErrUnconfirmed
	}, output)
}

// requiresConfirmation is false for the store of a cluster that cannot confirm: one that
// has been drained, has not started since a restore, or runs an older program.
func requiresConfirmation(execute Executor) (bool, error) {
	readPrefix := func(prefix string) ([]store.Entry, error) {
		result, err := execute(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, prefix)}})
		if err != nil {
			return nil, err
		}
		return result.Entries[0], nil
	}
	// This read waits for the store. An immediate write could raise a lost revision before any process has seen it.
	if _, err := readPrefix(schema.NodePrefix); err != nil {
		return false, err
	}
	time.Sleep(reconnectionTime)
	entries, err := readPrefix(schema.NodePrefix)
	if err != nil {
		return false, err
	}
	floors, err := readPrefix(schema.BackupFloorKey)
	if err != nil {
		return false, err
	}
	if len(floors) > 0 && !slices.ContainsFunc(entries, func(node store.Entry) bool { return node.Revision > floors[0].Revision }) {
		return false, nil
	}
	if len(entries) == 0 {
		headers, err := readPrefix(schema.HeaderPrefix)
		return len(headers) == 0, err
	}
	nodes, err := schema.DecodeAll[registry.Node](entries)
	return slices.ContainsFunc(nodes, func(node registry.Node) bool { return node.StoreFormat != 0 }), err
}
