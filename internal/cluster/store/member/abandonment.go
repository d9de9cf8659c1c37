package member

import (
	"context"
	"errors"
	"slices"
)

// runUntilStopped supervises and closes the instance. etcd cannot stop on a hung disk, so an instance that blocks a recovery
// is abandoned: it sends nothing more, and so its log already holds every entry that it will ever acknowledge.
// The disk counts as unwritable until the instance has closed.
func (i *instance) runUntilStopped(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := i.member.disk.runWriteUntil(func() bool { return i.isBlockingRecovery(ctx) }, func() error {
		defer i.close()
		return i.supervise(ctx)
	})
	if !errors.Is(err, errDiskHung) {
		i.member.survivorProof.Store(i.survivorProof)
		return err
	}
	i.damage.Store(&err)
	i.server.PauseSending()
	i.abandonmentMutex.Lock()
	defer i.abandonmentMutex.Unlock()
	i.isAbandoned = true
	return nil
}

// isBlockingRecovery reports whether the disk hangs, while a member that could recover the store waits without a leader.
// A recovery needs every member. While one is absent, the store returns sooner if this instance keeps its vote.
func (i *instance) isBlockingRecovery(ctx context.Context) bool {
	if i.member.CheckHealth() == nil {
		return false
	}
	states, err := i.member.pollStates(ctx)
	return err == nil && !slices.ContainsFunc(states, func(state peerState) bool { return state.IsLeader }) &&
		slices.ContainsFunc(states, func(state peerState) bool { return state.WaitID != "" && !state.IsUnwritable })
}

func (i *instance) publishUnlessAbandoned(state peerState, status Status) {
	i.abandonmentMutex.Lock()
	defer i.abandonmentMutex.Unlock()
	if !i.isAbandoned {
		i.member.publishState(state, status)
	}
}
