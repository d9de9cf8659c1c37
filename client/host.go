package client

import (
	"context"

	"github.com/curvato/steadycall/protocol"
)

// PromoteMember adds rights to those of a member. Like the other methods that need the
// host right, it returns once the change is committed, or with a *protocol.Error.
func (r *Room) PromoteMember(ctx context.Context, id protocol.MemberID, rights protocol.Rights) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionPromote, MemberID: id, Rights: rights})
}

// DemoteMember takes rights from a member. It needs the host right.
func (r *Room) DemoteMember(ctx context.Context, id protocol.MemberID, rights protocol.Rights) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionDemote, MemberID: id, Rights: rights})
}

// MuteMember turns off sources of a member, who may turn them on again. It needs the host right.
func (r *Room) MuteMember(ctx context.Context, id protocol.MemberID, sources protocol.Publishing) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionMute, MemberID: id, Sources: sources})
}

// MuteAll turns off sources of every other member. It needs the host right.
func (r *Room) MuteAll(ctx context.Context, sources protocol.Publishing) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionMuteAll, Sources: sources})
}

// RemoveMember removes a member, who needs a new token to join again. It needs the host right.
func (r *Room) RemoveMember(ctx context.Context, id protocol.MemberID) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionRemove, MemberID: id})
}

// RaiseHand raises the hand of the Room's own member.
func (r *Room) RaiseHand(ctx context.Context) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionRaiseHand, MemberID: r.GetMemberID()})
}

// LowerHand lowers a member's hand. It needs the host right, unless id is the Room's own.
func (r *Room) LowerHand(ctx context.Context, id protocol.MemberID) error {
	return r.runCommand(ctx, protocol.Command{Action: protocol.ActionLowerHand, MemberID: id})
}

// runCommand waits for the answer to command. If ctx ends first, the command may still take effect.
func (r *Room) runCommand(ctx context.Context, command protocol.Command) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	r.runner.Post(func() { r.core.SendCommand(command, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-r.done:
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}
