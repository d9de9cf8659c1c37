package generation

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// This file keeps the final state of an ended room for as long as a former holder may report an earlier one.

// maxHandoverRecordCount ends a batch of TakeEndedCopies. It counts headers, changes and revocations.
// A larger batch delays the sender's heartbeats, and a smaller one lets a drain hand over fewer rooms.
const maxHandoverRecordCount = 2 * roster.LogPageSize

func (c *archivedCopy) hasDroppedHolders() bool { return len(c.Header.DroppedHolders) > 0 }

// removeExpiredLog removes the log of a copy that is older than roster.Retention, unless webhooks wait for it.
func (c *archivedCopy) removeExpiredLog() {
	if c.Header.UnreportedVersion == 0 {
		c.Log = nil
	}
}

// RemoveExpiredRosters removes the copies with members that the next RemoveExpired would remove. It must precede a
// report, since the final holders of such a room may have removed their later copies already.
func (a *Archive) RemoveExpiredRosters(isHeld func(room string) bool) {
	for room, archived := range a.copies {
		if archived.Header.MemberCount > 0 && a.isExpired(archived) && !isHeld(room) {
			a.removeCopy(room)
		}
	}
}

// HandleDismissalAck takes the end of a dropped grant of room. The node with grant keeps its outdated copy
// for roster.Retention, so the retention of this one restarts.
func (a *Archive) HandleDismissalAck(room string, grant roster.Grant) {
	if archived := a.copies[room]; archived != nil && archived.Header.RemoveDroppedHolder(grant) {
		archived.usageTime = a.loop.Now()
	}
}

// HandleRetirement takes the retirement of the process with a dropped grant of room.
func (a *Archive) HandleRetirement(room string, grant roster.Grant) {
	if archived := a.copies[room]; archived != nil {
		archived.Header.RemoveDroppedHolder(grant)
	}
}

// TakeEndedCopies returns the next batch of copies without members, starting with those that have DroppedHolders.
// hasRemaining means that more of the latter follow. It omits the rooms for which isHeld is true.
func (a *Archive) TakeEndedCopies(isHeld func(room string) bool) (copies []*roster.Copy, hasRemaining bool) {
	var withDroppedHolders, others []*archivedCopy
	for _, room := range slices.Sorted(maps.Keys(a.copies)) {
		for archived := a.copies[room]; archived != nil; archived = archived.predecessor {
			switch {
			case archived.isHandedOver || archived.Header.MemberCount > 0 || isHeld(room):
			case archived.hasDroppedHolders():
				withDroppedHolders = append(withDroppedHolders, archived)
			default:
				others = append(others, archived)
			}
		}
	}
	// A recipient ignores a predecessor that follows its successor.
	slices.Reverse(withDroppedHolders)
	recordCount := 0
	for _, archived := range slices.Concat(withDroppedHolders, others) {
		if recordCount >= maxHandoverRecordCount {
			break
		}
		recordCount += 1 + len(archived.Log) + len(archived.Removals)
		archived.isHandedOver = true
		copies = append(copies, archived.Copy)
	}
	return copies, len(copies) < len(withDroppedHolders)
}
