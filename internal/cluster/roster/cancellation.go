package roster

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// The most unexpired cancellations of one identity and of one room. Each replication of a new one carries them all.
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
	identityCount, roomCount, expiryClockMillis := 0, 0, w.getExpiryClockMillis()
	for _, removal := range slices.Concat(w.removals, w.stagedRemovals) {
		if removal.RequestID != "" && expiryClockMillis < removal.ExpiryMillis {
			if roomCount++; removal.Identity == identity {
				identityCount++
			}
		}
	}
	if identityCount >= MaxIdentityCancellations || roomCount >= MaxRoomCancellations {
		return false
	}
	w.StageRemoval(Removal{Identity: identity, RequestID: requestID, ExpiryMillis: w.loop.GetWallTime().Add(Retention).ToStandard().UnixMilli()})
	return true
}

// IsJoinCancelled reports whether a staged or committed Removal names the join with identity and requestID.
func (w *Writer) IsJoinCancelled(identity, requestID string) bool {
	return w.getExpiryClockMillis() < w.getRemoval(Removal{Identity: identity, RequestID: requestID}).ExpiryMillis
}
