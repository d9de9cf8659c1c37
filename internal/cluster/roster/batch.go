package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// maxBatchSize operations are for new changes and as many for expired ones, beside the header and the pruning.
const maxBatchSize = (store.MaxOperations - 2) / 2

// batch is one transaction and its effect.
type batch struct {
	transaction    store.Transaction
	header         Header
	changes        []Change
	expiredVersion uint64
}

func (w *Writer) buildBatch() *batch {
	changes, _ := w.Staged.GetChanges(w.Committed.version)
	built := &batch{changes: limitChanges(changes)}
	built.header, w.isHeaderStaged = w.buildHeader(built.changes), false
	room := w.header.Room
	operations := []store.Operation{built.header.newPut()}
	for index, change := range built.changes {
		operations = append(operations, schema.NewPut(getLogKey(room, change.Version), change))
		if isLastOverride(built.changes, index) {
			operations = append(operations, change.Override.newPut(room))
		}
	}
	// A member's key is written only when its change leaves the log, so that a join writes two keys and not three.
	expired := w.Committed.listExpiredChanges(built.header, w.getRoomAge())
	operations = appendMemberWrites(operations, room, expired)
	if len(expired) > 0 {
		built.expiredVersion = expired[len(expired)-1].Version
		operations = append(operations, store.Operation{
			Kind: store.Delete, Key: getLogPrefix(room), End: getLogKey(room, built.expiredVersion+1),
		})
	}
	operations = append(operations, w.takeExpiredOverrides(store.MaxOperations-len(operations))...)
	built.transaction = store.Transaction{
		If: newHeaderCondition(w.header), Then: operations, Else: []store.Operation{newHeaderGet(room)},
	}
	return built
}

// limitChanges returns the first changes that need at most maxBatchSize operations.
func limitChanges(changes []Change) []Change {
	operationCount := 0
	for index := range changes {
		operationCount++
		if changes[index].Override != nil {
			operationCount++
		}
		if operationCount > maxBatchSize {
			return changes[:index]
		}
	}
	return changes
}

// isLastOverride reports whether changes[index] has an override that no later change replaces.
func isLastOverride(changes []Change, index int) bool {
	override := changes[index].Override
	return override != nil && !slices.ContainsFunc(changes[index+1:], func(later Change) bool {
		return later.Override != nil && later.Override.Identity == override.Identity
	})
}

func (w *Writer) buildHeader(changes []Change) Header {
	header := w.stagedHeader
	header.Version, header.MemberCount = w.Committed.version+uint64(len(changes)), w.Committed.GetMemberCount()
	for _, change := range changes {
		header.MemberCount += change.GetMemberCountDelta()
	}
	header.WriteTime, header.RoomAge = w.header.WriteTime, w.getRoomAge()
	header.advanceWriteTime(w.loop)
	for _, override := range w.Staged.overrides {
		header.OverrideExpiryMillis = max(header.OverrideExpiryMillis, override.getExpiryMillis())
	}
	header.encode()
	return header
}

// appendMemberWrites applies changes to the member keys. A transaction may write a key only once, so the last change of
// each member wins.
func appendMemberWrites(operations []store.Operation, room string, changes []Change) []store.Operation {
	for index, change := range changes {
		switch key := getMemberKey(room, change.Record.ID); {
		case slices.ContainsFunc(changes[index+1:], func(later Change) bool { return later.Record.ID == change.Record.ID }):
		case change.Kind == protocol.ChangeLeave:
			operations = append(operations, store.Operation{Kind: store.Delete, Key: key})
		default:
			operations = append(operations, schema.NewPut(key, change.Record))
		}
	}
	return operations
}
