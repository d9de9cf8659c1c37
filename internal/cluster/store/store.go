// Package store is the cluster's view of its linearizable key-value store.
// Calls return at once; callbacks run later, on the caller's event loop.
package store

import "errors"

// ErrUnknownOutcome is wrapped by every error of Execute except ErrRefused: the transaction may
// have committed, or may still commit later.
var ErrUnknownOutcome = errors.New("store transaction has an unknown outcome")

// ErrRefused means that the store takes the transaction for invalid. It has not committed, and no repetition will.
var ErrRefused = errors.New("store has refused the transaction")

// MaxOperations is the limit on conditions, and on operations in each branch, of one Transaction.
const MaxOperations = 128

// Store executes transactions and watches keys.
type Store interface {
	// Execute runs transaction atomically and calls done exactly once, within a short deadline (about 500 ms).
	// Only a write to a store that is reachable and has a backlog takes longer, up to 20 s. It never retries.
	Execute(transaction Transaction, done func(Result, error))
	// Watch reports the keys under prefix until cancel is called. It survives
	// outages and compaction by reporting a new snapshot.
	Watch(prefix string, handle func(WatchEvent)) (cancel func())
}

// Transaction runs Then if every condition holds, and Else otherwise. One
// branch must not write a key twice.
type Transaction struct {
	If   []Condition
	Then []Operation
	Else []Operation
	// IsUrgent lets a write pass the process's other writes that wait for a store with a backlog.
	IsUrgent bool
	// IsLocalRead lets the nearest member answer without the leader, so the result may be outdated by any time.
	// The transaction must consist of Gets without a Condition.
	IsLocalRead bool
}

// Condition holds if Key was last written at Revision. Revision 0 means that Key is absent.
type Condition struct {
	Key      string
	Revision int64
	// Value, if it is not empty, is compared instead of Revision, which a store that has lost data issues again.
	Value string
}

// OperationKind is the type of an Operation.
type OperationKind uint8

// The kinds of Operation.
const (
	Get OperationKind = iota
	Put
	Delete
)

// Operation acts on Key, or for Get and Delete with a non-empty End, on the range [Key, End).
type Operation struct {
	Kind  OperationKind
	Key   string
	End   string
	Value []byte
	// Revision, unless it is 0, makes a Get read the keys as of then. The transaction fails if the store lacks that revision.
	Revision int64
}

// GetPrefixEnd returns the End of the range of keys that start with prefix,
// whose last byte must be below 0xff.
func GetPrefixEnd(prefix string) string {
	end := []byte(prefix)
	end[len(end)-1]++
	return string(end)
}

// Entry is a key with its value and the revision of its last write.
type Entry struct {
	Key      string
	Value    []byte
	Revision int64
}

// Result is the outcome of a Transaction.
type Result struct {
	HasSucceeded bool
	// StoreID changes whenever the whole store starts without proof that its disks are current. See IsSameStore.
	StoreID uint64
	// Revision is the store's revision after the transaction, and so that of each key it wrote.
	Revision int64
	// Entries has one element for each operation of the branch that ran: for a Get, its entries in key order.
	Entries [][]Entry
}

// WatchEvent is a change under a watched prefix.
type WatchEvent struct {
	// IsSnapshot means that Updated lists every key and replaces earlier state. The first event is one.
	IsSnapshot bool
	Updated    []Entry
	Deleted    []string
}

// MemberStatus describes one of store.endpoints.
type MemberStatus struct {
	Address string `json:"address"`
	// IsUp means that the member has just answered a linearizable read, which needs a quorum.
	IsUp bool `json:"up"`
}
