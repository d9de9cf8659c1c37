package client

import (
	"context"

	"github.com/curvato/steadycall/protocol"
)

// MuteMember turns off sources of the member with identity, who may turn them on again.
//
// Like the other methods that need the host right, it returns once the change is stored, and reports whether it is proven
// to be enforced. A refusal is a *protocol.Error. After ErrorUnavailable, ErrClosed or the end of ctx, the change may still take effect.
func (r *Room) MuteMember(ctx context.Context, identity string, sources protocol.Publishing) (protocol.Enforcement, error) {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionMute, Identity: identity, Sources: sources})
}

// MuteAll turns off sources of every other member. It needs the host right.
func (r *Room) MuteAll(ctx context.Context, sources protocol.Publishing) (protocol.Enforcement, error) {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionMuteAll, Sources: sources})
}

// RemoveMember removes the member with identity, who needs a new token to join again. It needs the host right.
func (r *Room) RemoveMember(ctx context.Context, identity string) (protocol.Enforcement, error) {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionRemove, Identity: identity})
}

// EndRoom removes every member, which ends the Room too, and returns once that is stored. It needs the host right.
func (r *Room) EndRoom(ctx context.Context) error {
	_, err := r.runCommand(ctx, protocol.Command{Action: protocol.ActionEnd})
	return err
}

func (r *Room) runCommand(ctx context.Context, command protocol.Command) (protocol.Enforcement, error) {
	type outcome struct {
		enforcement protocol.Enforcement
		err         error
	}
	if err := ctx.Err(); err != nil {
		return protocol.Enforcement{}, err
	}
	outcomes := make(chan outcome, 1)
	r.runner.Post(func() {
		r.core.SendCommand(command, func(enforcement protocol.Enforcement, err error) { outcomes <- outcome{enforcement, err} })
	})
	result := outcome{err: ErrClosed}
	select {
	case result = <-outcomes:
	case <-r.done:
		if len(outcomes) > 0 {
			result = <-outcomes
		}
	case <-ctx.Done():
		result.err = ctx.Err()
	}
	return result.enforcement, result.err
}
