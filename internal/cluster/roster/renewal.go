package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// ParseState decodes the result of NewReadTransaction. An absent room is empty, at version 0.
func ParseState(result store.Result) (*State, error) {
	stored, err := parseRoom(result.Entries)
	if stored.Header.IsIncomplete {
		err = ErrIncomplete
	}
	if err != nil {
		return nil, err
	}
	return newState(stored), nil
}

// FindReversibleLeave returns the leave of a former member who may return on the strength of that membership, or nil.
// The member must have left or timed out, and since then neither has the identity joined nor the room been ended.
func (s *State) FindReversibleLeave(id protocol.MemberID) *Change {
	leave := s.FindLeave(id)
	if leave == nil || leave.Reason != protocol.LeaveRequested && leave.Reason != protocol.LeaveTimeout {
		return nil
	}
	laterChanges, _ := s.GetChanges(leave.Version)
	if slices.ContainsFunc(laterChanges, func(change Change) bool {
		return change.Record.Identity == leave.Record.Identity || change.Reason == protocol.LeaveRoomEnded
	}) {
		return nil
	}
	return leave
}
