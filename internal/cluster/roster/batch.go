package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// maxBatchSize leaves a log key and a member key for each change, one operation for the header and one for pruning.
const maxBatchSize = (store.MaxOperations - 2 - MaxMessageOperations) / 2

// batch is one transaction and its effect.
type batch struct {
	transaction    store.Transaction
	header         Header
	changes        []Change
	expiredVersion uint64
	messages       *MessageWrite
	// removals are the first of the staged ones, and expiredRemovals are deleted.
	removals, expiredRemovals []Removal
}

func (w *Writer) buildBatch() *batch {
	w.addFormerJoins()
	changes, _ := w.Staged.GetChanges(w.Committed.version)
	changeCount, removalCount := w.selectBatchSize(changes)
	built := &batch{changes: slices.Clone(changes[:changeCount]), removals: slices.Clone(w.stagedRemovals[:removalCount])}
	maxExpiredCount := maxBatchSize
	if slices.ContainsFunc(w.stagedRemovals[removalCount:], newFormerJoinsKey().hasSameKey) {
		maxExpiredCount = 0
	}
	w.addMessageWrite(built)
	built.header, w.isHeaderStaged = w.buildHeader(built.changes), len(built.removals) < len(w.stagedRemovals)
	tombstones := w.takeTombstones(&built.header)
	built.header.encode()
	room := w.header.Room
	operations := append([]store.Operation{built.header.newPut()}, tombstones...)
	for index := range built.changes {
		change := &built.changes[index]
		change.LogTime = built.header.LogTime
		if change.Kind == protocol.ChangeLeave && w.Messages != nil {
			change.LastDataIndex = w.Messages.FindLastDataIndex(change)
		}
		operations = append(operations, schema.NewPut(getLogKey(room, change.Version), change))
	}
	for index, removal := range built.removals {
		// A transaction may write a key only once, and a later Removal includes the earlier ones with its key.
		if !slices.ContainsFunc(built.removals[index+1:], removal.hasSameKey) {
			operations = append(operations, removal.newPut(room))
		}
	}
	built.expiredRemovals = w.listExpiredRemovals(maxBatchSize - changeCount - removalCount)
	for _, removal := range built.expiredRemovals {
		operations = append(operations, store.Operation{Kind: store.Delete, Key: removal.getKey(room)})
	}
	// A member's key is written only when its change leaves the log, which spares the store one of the three keys of a join.
	expired := w.Committed.listExpiredChanges(built.header, maxExpiredCount-len(tombstones))
	operations = appendMemberWrites(operations, room, expired)
	if len(expired) > 0 {
		built.expiredVersion = expired[len(expired)-1].Version
		operations = append(operations, store.Operation{Kind: store.Delete, Key: getLogPrefix(room), End: getLogKey(room, built.expiredVersion+1)})
	}
	if built.messages != nil {
		operations = append(operations, built.messages.Operations...)
	}
	operations = w.attempts.appendOperations(operations, room)
	built.transaction = store.Transaction{If: newHeaderCondition(w.header), Then: operations, Else: []store.Operation{newHeaderGet(room)}}
	return built
}

// selectBatchSize returns how many of the staged changes and Removals the next transaction has. A Removal takes the place
// of a change. Both commit in the order of their staging, since a Removal may refer to every earlier change.
func (w *Writer) selectBatchSize(changes []Change) (changeCount, removalCount int) {
	for changeCount < len(changes) || removalCount < len(w.stagedRemovals) {
		// A change commits with the Removals that directly precede it, and a replacement's leave with its join.
		nextRemovalCount, _ := slices.BinarySearch(w.stagedRemovalVersions, w.Committed.version+uint64(changeCount)+1)
		nextChangeCount := min(changeCount+1, len(changes))
		if nextChangeCount < len(changes) && changes[changeCount].Reason == protocol.LeaveReplaced {
			nextChangeCount++
		}
		if nextChangeCount+nextRemovalCount > maxBatchSize {
			if changeCount == 0 {
				removalCount = min(nextRemovalCount, maxBatchSize)
			}
			break
		}
		changeCount, removalCount = nextChangeCount, nextRemovalCount
	}
	return changeCount, removalCount
}

func (w *Writer) buildHeader(changes []Change) Header {
	header := w.stagedHeader
	header.Version, header.MemberCount = w.Committed.version+uint64(len(changes)), w.Committed.GetMemberCount()
	header.Meeting, header.Mutes = w.Committed.meeting, w.Committed.mutes
	if header.EndVersion > header.Version {
		// Some of the end's leaves are in a later batch.
		header.EndVersion = w.header.EndVersion
	}
	for _, change := range changes {
		header.MemberCount += change.GetMemberCountDelta()
		if change.Meeting != nil {
			header.Meeting = *change.Meeting
		}
		if change.Mutes != nil {
			header.Mutes = *change.Mutes
		}
	}
	if w.BuildExposure != nil {
		header.Exposure = w.BuildExposure(header.ListStandbys(), changes)
	}
	// A rising WriteTime makes each header's encoding unique, which the condition and handleResult rely on.
	header.WriteTime = max(w.loop.Now(), w.header.WriteTime+1)
	header.LogTime = w.loop.Now().Add(w.logClockOffset)
	return header
}

// appendMemberWrites applies changes to the member keys. A transaction may write a key only once, so the last change of each member wins.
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
