package roster

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// The most cancellations of one identity and of one room within Retention. A snapshot carries them all.
const (
	MaxIdentityCancellations = 64
	MaxRoomCancellations     = 1024
)

// StageCancellation makes the room refuse the join with identity and requestID for Retention, and removes
// its member if it has one. It stages nothing and returns false if that would exceed a limit.
func (w *Writer) StageCancellation(identity, requestID string) (isStaged bool) {
	if id := w.Staged.FindRequest(identity, requestID); w.Staged.GetMember(id) != nil {
		// The leave keeps the request in the log.
		w.StageLeave(id, protocol.LeaveRequested)
		return true
	}
	if w.IsJoinCancelled(identity, requestID) {
		return true
	}
	if w.isAtCancellationLimit(identity) {
		return false
	}
	w.stageRemoval(Removal{Identity: identity, RequestID: requestID, Expiry: w.Clock.GetUpperBound().Add(Retention)})
	return true
}

// isAtCancellationLimit reports whether the unexpired cancellations reach the limit of identity or of the room.
func (w *Writer) isAtCancellationLimit(identity string) bool {
	identityCount, roomCount := 0, 0
	for _, removal := range slices.Concat(w.removals, w.stagedRemovals) {
		if removal.RequestID != "" && removal.Identity != "" && w.isActive(removal) {
			if roomCount++; removal.Identity == identity {
				identityCount++
			}
		}
	}
	return identityCount >= MaxIdentityCancellations || roomCount >= MaxRoomCancellations
}

// IsJoinCancelled reports whether a staged or committed Removal names the join with identity and requestID.
func (w *Writer) IsJoinCancelled(identity, requestID string) bool {
	return w.isActive(w.getRemoval(Removal{Identity: identity, RequestID: requestID}))
}
