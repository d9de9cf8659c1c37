package roster

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// The most cancellations of one identity and of one room within Retention. Each replication of a new one carries them all.
const (
	MaxIdentityCancellations = 64
	MaxRoomCancellations     = 1024
)

// storedCancellationFactor times those limits bounds the stored cancellations, which a slow expiry clock keeps beyond Retention.
// A larger one tolerates a slower clock, and makes each replication larger.
const storedCancellationFactor = 4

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
	if w.isAtCancellationLimit(identity, w.loop.GetWallTime().ToStandard().UnixMilli(), 1) ||
		w.isAtCancellationLimit(identity, w.getExpiryClockMillis(), storedCancellationFactor) {
		return false
	}
	w.StageRemoval(Removal{Identity: identity, RequestID: requestID, ExpiryMillis: w.loop.GetWallTime().Add(Retention).ToStandard().UnixMilli()})
	return true
}

// isAtCancellationLimit reports whether the cancellations that are unexpired at clockMillis reach limitFactor times the limit of identity or of the room.
func (w *Writer) isAtCancellationLimit(identity string, clockMillis int64, limitFactor int) bool {
	identityCount, roomCount := 0, 0
	for _, removal := range slices.Concat(w.removals, w.stagedRemovals) {
		if removal.RequestID != "" && clockMillis < removal.ExpiryMillis {
			if roomCount++; removal.Identity == identity {
				identityCount++
			}
		}
	}
	return identityCount >= limitFactor*MaxIdentityCancellations || roomCount >= limitFactor*MaxRoomCancellations
}

// IsJoinCancelled reports whether a staged or committed Removal names the join with identity and requestID.
func (w *Writer) IsJoinCancelled(identity, requestID string) bool {
	return w.getExpiryClockMillis() < w.getRemoval(Removal{Identity: identity, RequestID: requestID}).ExpiryMillis
}
