package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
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

// RevokesTokens reports whether the change is a leave whose end has also revoked the room's tokens.
func (c *Change) RevokesTokens() bool {
	return c.Reason == protocol.LeaveRoomEnded && c.Command.Command.RevokesTokens
}

// resultSlotCount is the number of results that are kept for the commands of one identity. It exceeds the commands that
// a client can have pending, and can so repeat.
const resultSlotCount = 2 * protocol.MaxPendingCommands

// CallResult is the outcome of a command or of a request of the server API that has ended without a Change.
type CallResult struct {
	// Version is the one whose enforcement the request awaits. WasAbsent means that it has found no member.
	Version   uint64 `json:"version"`
	WasAbsent bool   `json:"absent,omitempty"`
	// Refusal, unless it is nil, is the answer, which awaits no enforcement. It is immutable.
	Refusal *protocol.Error `json:"refusal,omitempty"`
	// Digest is that of the CommandID, and Serial counts the results under one key. StageCallResult sets both.
	Digest uint64 `json:"digest"`
	Serial uint32 `json:"serial"`
}

// hashValue returns a digest of the JSON encoding of value.
func hashValue(value any) uint64 {
	digest := sha256.Sum256(schema.Encode(schema.BaseFormat, value))
	return binary.BigEndian.Uint64(digest[:])
}

// callKeyPrefix starts the RequestID of each result of the server API.
const callKeyPrefix = "call "

// CountServerResults returns the number of unexpired results of the server API, including the staged ones.
func (w *Writer) CountServerResults() (count int) {
	start, _ := slices.BinarySearchFunc(w.removals, Removal{RequestID: callKeyPrefix}, compareRemovals)
	end, _ := slices.BinarySearchFunc(w.removals, Removal{RequestID: store.GetPrefixEnd(callKeyPrefix)}, compareRemovals)
	clockTime := w.Clock.GetLowerBound()
	for _, removals := range [][]Removal{w.removals[start:end], w.stagedRemovals} {
		for index := range removals {
			if removal := &removals[index]; clockTime < removal.Expiry && removal.Identity == "" && strings.HasPrefix(removal.RequestID, callKeyPrefix) {
				count++
			}
		}
	}
	return count
}

// getCallKey returns a key that no cancellation has, since each of those has an identity. A sender that has left has
// none: each of its commands is refused.
func (w *Writer) getCallKey(id CommandID) (key Removal, hasKey bool) {
	if id.SenderID == 0 {
		return Removal{RequestID: fmt.Sprintf("%s%016x", callKeyPrefix, hashValue(id))}, true
	}
	sender := w.Staged.GetMember(id.SenderID)
	if sender == nil {
		return Removal{}, false
	}
	return Removal{RequestID: fmt.Sprintf("command %d %s", id.Command.Sequence%resultSlotCount, sender.Identity)}, true
}

// StageCallResult keeps result for Retention, unless id has one already.
func (w *Writer) StageCallResult(id CommandID, result CallResult) {
	removal, hasKey := w.getCallKey(id)
	if _, isFound := w.FindCallResult(id); hasKey && !isFound {
		result.Digest, result.Serial = hashValue(id), w.getRemoval(removal).Result.Serial+1
		removal.Result, removal.Expiry = result, w.Clock.GetUpperBound().Add(Retention)
		w.stageRemoval(removal)
	}
}

// FindCallResult returns what StageCallResult has kept for id.
func (w *Writer) FindCallResult(id CommandID) (result CallResult, isFound bool) {
	key, hasKey := w.getCallKey(id)
	removal := w.getRemoval(key)
	// A room that is restored over another of its name keeps that one's keys, whose versions it may not have reached.
	isOwn := removal.Result.Digest == hashValue(id) && removal.Result.Version <= w.Staged.version
	return removal.Result, hasKey && w.isActive(removal) && isOwn
}
