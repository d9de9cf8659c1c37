package registry

import (
	"errors"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// recordsPerTransaction leaves room for two keys of each record, and for the caller's conditions.
const recordsPerTransaction = store.MaxOperations / 4

var errConflict = errors.New("a node's record or the store's generation has changed")

// MergeRecords returns the one of two records at an address that a generation must go by. other may be nil.
// Nothing orders two processes after a loss, so one that may run prevails over another that is retired.
func MergeRecords(preferred, other *Node) *Node {
	if other == nil {
		return preferred
	}
	isSameProcess := preferred.Incarnation == other.Incarnation
	if isSameProcess && preferred.State != StateRetired && other.State == StateRetired ||
		!isSameProcess && preferred.State == StateRetired && other.State != StateRetired {
		return other
	}
	return preferred
}

// ReadRecords reads every record, in any State. The result is not nil unless there is an error.
func ReadRecords(source store.Store, done func([]*Node, error)) {
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.NodePrefix)}}
	source.Execute(read, func(result store.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(DecodeRecords(result.Entries[0]))
	})
}

// DecodeRecords decodes the entries under schema.NodePrefix.
func DecodeRecords(entries []store.Entry) (records []*Node, err error) {
	records = make([]*Node, len(entries))
	for index, entry := range entries {
		if records[index], err = decodeNode(entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// RestoreRecords merges known into a store that may have lost them. A record that has
// reported to generationID stays. After an error it must be called again.
func RestoreRecords(target store.Store, known []*Node, generationID string, done func(error)) {
	if len(known) == 0 {
		done(nil)
		return
	}
	page := known[:min(len(known), recordsPerTransaction)]
	var read store.Transaction
	for _, node := range page {
		read.Then = append(read.Then, newRecordGet(node.Address))
	}
	target.Execute(read, func(result store.Result, err error) {
		var write store.Transaction
		for index := 0; err == nil && index < len(page); index++ {
			var stored *Node
			stored, err = decodeOptionalNode(result.Entries[index])
			if stored == nil || stored.Generation != generationID && MergeRecords(stored, page[index]) != stored {
				write.If = append(write.If, newUnchangedCondition(page[index].Address, stored))
				write.Then = append(write.Then, page[index].listPuts()...)
			}
		}
		if err != nil {
			done(err)
			return
		}
		executeUnlessEmpty(target, write, func(err error) {
			if err != nil {
				done(err)
				return
			}
			RestoreRecords(target, known[len(page):], generationID, done)
		})
	})
}

// WriteRecord writes node's record, unless that process is retired. Unlike View.NewPutTransaction
// it does not wait for a watch. After an error it must be called again.
func WriteRecord(target store.Store, node Node, done func(error)) {
	ReadNode(target, node.Address, func(stored *Node, err error) {
		if err != nil || stored != nil && stored.Incarnation == node.Incarnation && stored.State == StateRetired {
			done(err)
			return
		}
		isUnchanged := []store.Condition{newUnchangedCondition(node.Address, stored)}
		executeUnlessEmpty(target, store.Transaction{If: isUnchanged, Then: node.listPuts()}, done)
	})
}

func newUnchangedCondition(address string, stored *Node) store.Condition {
	if stored == nil {
		return store.Condition{Key: schema.GetNodeKey(address)}
	}
	return stored.version
}

func executeUnlessEmpty(target store.Store, write store.Transaction, done func(error)) {
	if len(write.Then) == 0 {
		done(nil)
		return
	}
	target.Execute(write, func(result store.Result, err error) {
		if err == nil && !result.HasSucceeded {
			err = errConflict
		}
		done(err)
	})
}
