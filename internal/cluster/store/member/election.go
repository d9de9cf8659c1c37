package member

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// campaignIfLeaderEnded starts an election without waiting for the election timeout, if the leader's process has
// ended since the previous poll. An election is safe at any time. A leader that is merely silent is left to Raft.
func (i *instance) campaignIfLeaderEnded(ctx context.Context, states []peerState, pollErr error) {
	previous := i.polledLeader
	i.polledLeader = peerState{}
	if index := slices.IndexFunc(states, func(state peerState) bool { return state.IsLeader }); index >= 0 {
		i.polledLeader = states[index]
		return
	}
	isAlive := slices.ContainsFunc(states, func(state peerState) bool { return state.Address == previous.Address && state.WaitID == "" })
	if previous.MemberID == 0 || isAlive || ctx.Err() != nil || errors.Is(pollErr, context.DeadlineExceeded) {
		return
	}
	// The leader is unknown if the member that noticed first has lost its election to this one's longer log.
	if leaderID := uint64(i.server.Leader()); leaderID == previous.MemberID || leaderID == 0 {
		// This is the message with which a leader hands over. Raft drops it if etcd is stopping.
		_ = i.server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &previous.MemberID, To: new(uint64(i.server.MemberID()))})
	}
}
