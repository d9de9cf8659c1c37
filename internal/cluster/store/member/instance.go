package member

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"
)

const (
	// joinAbortTimeout is how long a learner outlasts the absence of a leader. It spans a few elections.
	joinAbortTimeout = 3 * time.Second
	// handoverTimeout bounds the stop of a leader whose successor is stopping too.
	handoverTimeout = time.Second
	// A follower defragments once defragmentBytes, and half its database, are
	// unused. It does not serve meanwhile, so a lower threshold stalls it more often.
	defragmentBytes = 256 << 20
)

// instance is one run of etcd, under one Raft identity.
type instance struct {
	member    *Member
	etcd      *embed.Etcd
	server    *etcdserver.EtcdServer
	directory string
	// isCaughtUp means that the member has applied every entry that was committed
	// at its start. Before that, its view of the membership is out of date.
	isCaughtUp bool
	// isJoining is set from the start of a learner until it knows of its promotion.
	isJoining bool
	// clientServer is nil until the member serves clients.
	clientServer *grpc.Server
	// polledLeader is the state of the leader in the previous poll, if it had one.
	polledLeader  peerState
	admission     admission
	admissionTime time.Time
}

func (i *instance) close() {
	i.member.publishState(peerState{}, Status{})
	// A leader hands over first, which lets the requests in flight complete.
	go i.server.Stop()
	select {
	case <-i.server.StopNotify():
	case <-time.After(handoverTimeout):
		i.server.HardStop()
	}
	if i.clientServer != nil {
		i.clientServer.Stop()
	}
	i.etcd.Close()
}

// checkCaughtUp sets isCaughtUp once a linearizable read succeeds. etcd's own readiness signal
// is 6 s late whenever the entry that it waits for arrives inside a snapshot.
func (i *instance) checkCaughtUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if !i.isCaughtUp && i.server.Leader() != 0 {
		i.isCaughtUp = i.server.LinearizableReadNotify(ctx) == nil
	}
}

func (i *instance) isLeader() bool { return i.server.Leader() == i.server.MemberID() }

// supervise returns when ctx ends or the member has to wait for a new identity.
func (i *instance) supervise(ctx context.Context) error {
	logger := i.member.config.Logger
	leaderSeenTime := time.Now()
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		select {
		case <-i.server.StoppingNotify():
			logger.Warn("etcd has stopped; waiting for a new identity")
			return nil
		default:
			i.checkCaughtUp(ctx)
		}
		// Read before the poll, so that no identity in it is newer than the polled states.
		members := i.server.Cluster().Members()
		voters := slices.DeleteFunc(slices.Clone(members), func(other *membership.Member) bool { return other.IsLearner })
		if i.isCaughtUp {
			if err := i.advanceRole(voters); err != nil {
				return err
			}
		}
		i.publishState(len(voters))
		states, pollErr := i.member.pollStates(ctx)
		i.campaignIfLeaderEnded(ctx, states, pollErr)
		switch {
		case i.isCaughtUp && i.isLeader():
			i.manageMembers(ctx, members, states)
			i.publishState(len(voters))
			leaderSeenTime = time.Now()
		case slices.ContainsFunc(states, func(state peerState) bool { return state.IsLeader }):
			i.defragmentIfSparse()
			leaderSeenTime = time.Now()
		case i.isCaughtUp && hasLostQuorum(voters, states), i.isJoining && time.Since(leaderSeenTime) > joinAbortTimeout:
			logger.Warn("the running members cannot elect a leader; stopping to recover with the others")
			return nil
		}
	}
	return nil
}

// advanceRole discards the older generations and opens the client port, each once it is safe.
func (i *instance) advanceRole(voters []*membership.Member) error {
	isVoter := slices.ContainsFunc(voters, func(voter *membership.Member) bool { return voter.ID == i.server.MemberID() })
	i.isJoining = !isVoter
	// With fewer voters, a write would be acknowledged from fewer disks than usual.
	if !isVoter || len(voters) <= len(i.member.config.Endpoints)/2 || i.clientServer != nil {
		return nil
	}
	if err := i.serveClients(); err != nil {
		return err
	}
	i.member.config.Logger.Info("store member votes and serves clients", "id", i.server.MemberID().String(), "voters", len(voters))
	return i.member.disk.removeGenerationsExcept(i.directory)
}

func (i *instance) publishState(voterCount int) {
	i.member.publishState(
		peerState{MemberID: uint64(i.server.MemberID()), IsCaughtUp: i.isCaughtUp, IsLeader: i.isLeader(), Admission: i.admission},
		Status{
			IsReady:       i.clientServer != nil && i.server.Leader() != 0,
			IsLeader:      i.isLeader(),
			VoterCount:    voterCount,
			AppliedIndex:  i.server.AppliedIndex(),
			DatabaseBytes: i.server.Backend().Size(),
		})
}

// hasLostQuorum reports whether so many voters have given up their identities that no majority can form again.
func hasLostQuorum(voters []*membership.Member, states []peerState) bool {
	remainingCount := len(voters)
	for _, state := range states {
		voter := findByAddress(voters, state.Address)
		if voter != nil && (state.WaitID != "" || state.MemberID != 0 && state.MemberID != uint64(voter.ID)) {
			remainingCount--
		}
	}
	return remainingCount <= len(voters)/2
}

func (i *instance) defragmentIfSparse() {
	backend := i.server.Backend()
	if unusedBytes := backend.Size() - backend.SizeInUse(); unusedBytes > max(defragmentBytes, backend.Size()/2) {
		i.member.config.Logger.Info("defragmenting the database", "unused_bytes", unusedBytes)
		if err := i.server.Defragment(); err != nil {
			i.member.config.Logger.Error("cannot defragment the database", "error", err)
		}
	}
}
