package wire

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// maxCommandRefusals exceeds the commands that a client can have pending, and can so repeat.
const maxCommandRefusals = 2 * protocol.MaxPendingCommands

// CommandRefusals holds the final errors of one member's latest commands. A refusal leaves no change in the log, and
// its command must not succeed when a further copy arrives. The zero value is empty.
type CommandRefusals struct{ entries []commandRefusal }

type commandRefusal struct {
	command protocol.Command
	err     protocol.Error
}

// AddResult records err unless it is nil, or permits a repetition of command.
func (r *CommandRefusals) AddResult(command protocol.Command, err *protocol.Error) {
	if err != nil && err.Code != protocol.ErrorUnavailable && err.Code != protocol.ErrorRateLimited && r.FindRefusal(command) == nil {
		r.entries = append(r.entries[max(0, len(r.entries)+1-maxCommandRefusals):], commandRefusal{command, *err})
	}
}

// FindRefusal returns a copy of the error of command, or nil.
func (r *CommandRefusals) FindRefusal(command protocol.Command) *protocol.Error {
	index := slices.IndexFunc(r.entries, func(entry commandRefusal) bool { return entry.command == command })
	if index < 0 {
		return nil
	}
	return new(r.entries[index].err)
}
