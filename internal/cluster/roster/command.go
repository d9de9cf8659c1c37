package roster

import (
	"fmt"

	"github.com/curvato/steadycall/protocol"
)

// CommandID identifies a command within a room. It is zero for any other cause of a change.
type CommandID struct {
	SenderID protocol.MemberID `json:"sender"`
	// CallID replaces SenderID in a command of the server API.
	CallID uint64 `json:"call,omitzero"`
	// Command is whole, so that a different one with a used Sequence is not taken for a repetition.
	Command protocol.Command `json:"request"`
}

// StageCommand calls stage, and names id in each Change that it stages.
func (w *Writer) StageCommand(id CommandID, stage func()) {
	previousID := w.commandID
	w.commandID = id
	stage()
	w.commandID = previousID
}

// FindCommand returns the first change in the log that the command with id has made, or nil.
func (s *State) FindCommand(id CommandID) *Change {
	return s.FindChangeAfter(uint64(id.SenderID), func(change *Change) bool { return change.Command == id })
}

// GetEndSequence returns the Sequence of the end by which a member has caused its own leave, or 0 for any other change.
func (c *Change) GetEndSequence() uint32 {
	if c.Reason == protocol.LeaveRoomEnded && c.Command.SenderID == c.Record.ID {
		return c.Command.Command.Sequence
	}
	return 0
}

// CallResult is the outcome of a request of the server API that has ended without a Change.
type CallResult struct {
	// Version is the one whose enforcement the request awaits. WasAbsent means that it has found no member.
	Version   uint64 `json:"version"`
	WasAbsent bool   `json:"absent,omitempty"`
}

// newCallKey returns a key that no cancellation has, since each of those has an identity.
func newCallKey(id CommandID) Removal {
	return Removal{RequestID: fmt.Sprintf("%016x %s %t %s", id.CallID, id.Command.Action, id.Command.RevokesTokens, id.Command.Identity)}
}

// StageCallResult keeps result for Retention.
func (w *Writer) StageCallResult(id CommandID, result CallResult) {
	removal := newCallKey(id)
	removal.Result, removal.Expiry = result, w.Clock.GetUpperBound().Add(Retention)
	w.stageRemoval(removal)
}

// FindCallResult returns what StageCallResult has kept for id.
func (w *Writer) FindCallResult(id CommandID) (result CallResult, isFound bool) {
	removal := w.getRemoval(newCallKey(id))
	return removal.Result, w.isActive(removal)
}
