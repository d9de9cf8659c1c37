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
	return r.RunCommand(ctx, protocol.Command{Action: protocol.ActionMute, Identity: identity, Sources: sources})
}

// MuteAll turns off sources of every other member. It needs the host right.
func (r *Room) MuteAll(ctx context.Context, sources protocol.Publishing) (protocol.Enforcement, error) {
	return r.RunCommand(ctx, protocol.Command{Action: protocol.ActionMuteAll, Sources: sources})
}

// RemoveMember removes the member with identity, who needs a new token to join again. It needs the host right.
func (r *Room) RemoveMember(ctx context.Context, identity string) (protocol.Enforcement, error) {
	return r.RunCommand(ctx, protocol.Command{Action: protocol.ActionRemove, Identity: identity})
}

// EndRoom removes every member, which ends the Room too, and returns once that is stored. It needs the host right.
func (r *Room) EndRoom(ctx context.Context) error {
	_, err := r.RunCommand(ctx, protocol.Command{Action: protocol.ActionEnd})
	return err
}

// RunCommand sends any protocol.Command, and sets its Sequence. It returns like MuteMember. docs/hosts.md lists the actions.
func (r *Room) RunCommand(ctx context.Context, command protocol.Command) (protocol.Enforcement, error) {
	result, err := r.awaitCommand(ctx, command)
	return result.Enforcement, err
}

// SetHandRaised raises or lowers the member's own hand, and returns once that is stored.
func (r *Room) SetHandRaised(ctx context.Context, isRaised bool) error {
	command := protocol.Command{Action: protocol.ActionLowerHand}
	if isRaised {
		command.Action = protocol.ActionRaiseHand
	}
	_, err := r.RunCommand(ctx, command)
	return err
}

// SetAttributes changes the member's own attributes, and returns once that is stored. An empty value deletes its key.
func (r *Room) SetAttributes(ctx context.Context, patch map[string]string) error {
	_, err := r.RunCommand(ctx, protocol.Command{Action: protocol.ActionSetAttributes, Attributes: protocol.NewAttributes(patch)})
	return err
}

// CreateInvitation returns an access token for one guest, which is valid for protocol.InvitationLifetime. It needs the host right.
func (r *Room) CreateInvitation(ctx context.Context) (token string, err error) {
	result, err := r.awaitCommand(ctx, protocol.Command{Action: protocol.ActionInvite})
	return result.Token, err
}

// ListAudience returns the page of the audience that query selects. It needs the host right.
func (r *Room) ListAudience(ctx context.Context, query protocol.AudienceQuery) (page protocol.AudiencePage, err error) {
	result, err := r.awaitCommand(ctx, protocol.Command{Action: protocol.ActionListAudience, Query: query})
	if result.Audience != nil {
		page = *result.Audience
	}
	return page, err
}

// GetAudience returns the latest AudienceChanged, or the zero value after the Room has ended.
func (r *Room) GetAudience() (audience protocol.Audience) {
	_ = r.runOnLoop(func() error { audience = r.core.GetAudience(); return nil })
	return audience
}

// SendReaction sends every member a reaction of kind, such as an emoji, at most once. It needs the data right.
func (r *Room) SendReaction(kind string) error {
	return r.runOnLoop(func() error { return r.core.SendReaction(kind) })
}

// GetRoomState returns the latest RoomStateChanged, or the zero value after the Room has ended.
func (r *Room) GetRoomState() (state protocol.RoomState) {
	_ = r.runOnLoop(func() error { state = r.core.GetRoomState(); return nil })
	return state
}

func (r *Room) awaitCommand(ctx context.Context, command protocol.Command) (protocol.CommandResult, error) {
	type outcome struct {
		result protocol.CommandResult
		err    error
	}
	if err := ctx.Err(); err != nil {
		return protocol.CommandResult{}, err
	}
	outcomes := make(chan outcome, 1)
	r.runner.Post(func() {
		r.core.SendCommand(command, func(result protocol.CommandResult, err error) { outcomes <- outcome{result, err} })
	})
	last := outcome{err: ErrClosed}
	select {
	case last = <-outcomes:
	case <-r.done:
		if len(outcomes) > 0 {
			last = <-outcomes
		}
	case <-ctx.Done():
		last.err = ctx.Err()
	}
	return last.result, last.err
}
