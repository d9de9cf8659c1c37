package memstore

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// validateTransaction applies etcd's limits: the operation count, and no Put
// of a key that the same branch also puts or deletes.
func validateTransaction(transaction store.Transaction) error {
	if count := max(len(transaction.If), len(transaction.Then), len(transaction.Else)); count > store.MaxOperations {
		return fmt.Errorf("transaction has %d operations, which exceeds MaxOperations %d", count, store.MaxOperations)
	}
	for _, branch := range [][]store.Operation{transaction.Then, transaction.Else} {
		for putIndex, put := range branch {
			if put.Kind != store.Put {
				continue
			}
			for index, other := range branch {
				isCovered := put.Key == other.Key || other.Key < put.Key && put.Key < other.End
				if index != putIndex && other.Kind != store.Get && isCovered {
					return fmt.Errorf("transaction writes key %q twice", put.Key)
				}
			}
		}
	}
	return nil
}
