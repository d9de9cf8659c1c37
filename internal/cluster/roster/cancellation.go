package roster

import (
	"fmt"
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
	return w.stageJoinRecord(Removal{Identity: identity, RequestID: requestID})
}

// newRefusalKey returns a key that no cancellation has, since its RequestID exceeds the limit of a client's.
func newRefusalKey(identity, requestID string) Removal {
	return Removal{Identity: identity, RequestID: fmt.Sprintf("refused%0*x", protocol.MaxNameBytes, hashValue(requestID))}
}

// StageJoinRefusal makes the room refuse, for Retention, the attempts below attempt of the join with identity and
// requestID. Those may still be in flight. The refusals have the same limits as the cancellations, and none is stored beyond them.
func (w *Writer) StageJoinRefusal(identity, requestID string, attempt uint32) {
	if attempt > max(1, w.GetRefusedAttempt(identity, requestID)) {
		refusal := newRefusalKey(identity, requestID)
		refusal.RefusedAttempt = attempt
		w.stageJoinRecord(refusal)
	}
}

// GetRefusedAttempt returns the latest attempt of StageJoinRefusal, or 0.
func (w *Writer) GetRefusedAttempt(identity, requestID string) uint32 {
	if refusal := w.getRemoval(newRefusalKey(identity, requestID)); w.isActive(refusal) {
		return refusal.RefusedAttempt
	}
	return 0
}

// stageJoinRecord stages a cancellation or a refusal, unless the unexpired ones of its kind reach the limit of its
// identity or of the room.
func (w *Writer) stageJoinRecord(record Removal) (isStaged bool) {
	identityCount, roomCount := 0, 0
	for _, removal := range slices.Concat(w.removals, w.stagedRemovals) {
		if removal.RequestID != "" && removal.Identity != "" && (removal.RefusedAttempt == 0) == (record.RefusedAttempt == 0) && w.isActive(removal) {
			if roomCount++; removal.Identity == record.Identity {
				identityCount++
			}
		}
	}
	if identityCount >= MaxIdentityCancellations || roomCount >= MaxRoomCancellations {
		return false
	}
	record.Expiry = w.Clock.GetUpperBound().Add(Retention)
	w.stageRemoval(record)
	return true
}

// IsJoinCancelled reports whether a staged or committed Removal names the join with identity and requestID.
func (w *Writer) IsJoinCancelled(identity, requestID string) bool {
	return w.isActive(w.getRemoval(Removal{Identity: identity, RequestID: requestID}))
}
