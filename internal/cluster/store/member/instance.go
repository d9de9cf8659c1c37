package member

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	// joinAbortElectionCount is for how many election timeouts a learner outlasts the absence of a leader that lists it.
	joinAbortElectionCount = 6
	// handoverTimeout bounds the stop of a leader whose successor is stopping too.
	handoverTimeout = time.Second
)

// instance is one run of etcd, under one Raft identity.
type instance struct {
	member *Member
	etcd   *embed.Etcd
	server *etcdserver.EtcdServer
	// raftServer serves the other members on raftListener.
	raftServer   *http.Server
	raftListener net.Listener
	directory    string
	startTime    time.Time
	// earlierLogs describe the other generations.
	earlierLogs []recovery.Log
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
	// backoffs and absences are by address.
	backoffs map[string]admissionBackoff
	absences map[string]absence
	// survivorProof may be set when supervise returns.
	survivorProof *survivorProof
	// checkpoint is the latest checksum of the key space, if there is one.
	checkpoint atomic.Pointer[recovery.Checkpoint]
	checksum   atomic.Pointer[liveChecksum]
	// damage is set once the database is known to be damaged.
	damage              atomic.Pointer[error]
	defragmenterAddress string
	// The times are those before which each action is not repeated.
	defragmentTime, quotaLogTime time.Time
	// isAbandoned means that the member waits for a new identity, although this instance has not closed.
	isAbandoned      bool
	abandonmentMutex sync.Mutex
}

func (i *instance) close() {
	i.publishUnlessAbandoned(peerState{}, Status{})
	// A leader hands over first, which lets the requests in flight complete.
	go i.server.Stop()
	select {
	case <-i.server.StopNotify():
	case <-time.After(i.member.addRoundTrips(handoverTimeout, electionRoundTripCount)):
		i.server.HardStop()
	}
	if i.clientServer != nil {
		i.clientServer.Stop()
	}
	i.closeEtcd()
}

// checkCaughtUp sets isCaughtUp once a linearizable read succeeds. etcd's own readiness signal
// is 6 s late whenever the entry that it waits for arrives inside a snapshot.
func (i *instance) checkCaughtUp(ctx context.Context) {
	i.isCaughtUp = i.isCaughtUp || i.tryLinearizableRead(ctx, pollTimeout)
}

func (i *instance) isLeader() bool { return i.server.Leader() == i.server.MemberID() }

// supervise returns when ctx ends or the member has to wait for a new identity.
func (i *instance) supervise(ctx context.Context) error {
	logger := i.member.config.Logger
	leaderSeenTime, logTime := time.Now(), time.Now().Add(waitLogInterval)
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		select {
		case <-i.server.StoppingNotify():
			logger.Warn("etcd has stopped; waiting for a new identity")
			return nil
		default:
			i.checkCaughtUp(ctx)
		}
		if damage := i.damage.Load(); damage != nil {
			logger.Error("stopping, to replace the database with the other members'", "error", *damage)
			return nil
		}
		// Read before the poll, so that no identity in it is newer than the polled states.
		members := i.server.Cluster().Members()
		voters := listVoters(members)
		if i.isCaughtUp {
			if err := i.advanceRole(voters); err != nil {
				return err
			}
		}
		i.publishState(len(voters))
		states, pollErr := i.member.pollStates(ctx)
		if !i.isCaughtUp && time.Now().After(logTime) {
			logger.Warn("store member has not caught up with the leader", "raft_address", offsetPort(i.member.config.Address, raftPortOffset), "error", pollErr)
			logTime = time.Now().Add(waitLogInterval)
		}
		i.recordAbsences(states)
		i.campaignIfLeaderEnded(ctx, states, pollErr)
		leaderIndex := slices.IndexFunc(states, i.isOwnLeader)
		switch {
		case i.isCaughtUp && i.isLeader():
			if err := i.manageMembers(ctx, members, states); errors.Is(err, errDamagedDatabase) {
				i.damage.Store(&err)
				continue
			}
			i.clearSpaceAlarms(ctx, states)
			i.defragmenterAddress = selectDefragmenter(i.defragmenterAddress, states)
			i.publishState(len(voters))
			i.defragmentIfSelected(i.member.getState())
			leaderSeenTime = time.Now()
		case leaderIndex >= 0:
			i.defragmentIfSelected(states[leaderIndex])
			leaderSeenTime = time.Now()
		case i.isCaughtUp && hasLostQuorum(voters, states), i.isJoining && time.Since(leaderSeenTime) > joinAbortElectionCount*i.server.Cfg.ElectionTimeout():
			i.member.exitedAddresses = listExitedVoters(voters, states)
			i.survivorProof = i.newSurvivorProof(voters, i.member.exitedAddresses)
			logger.Warn("the running members cannot elect a leader; stopping to recover with the others")
			return nil
		}
	}
	return nil
}

// isOwnLeader reports whether state is that of a leader which still lists this identity. A second leader may have replaced its admission.
func (i *instance) isOwnLeader(state peerState) bool {
	return state.IsLeader && slices.Contains(state.MemberIDs, uint64(i.server.MemberID()))
}

// advanceRole retires the older generations and opens the client port, each once it is safe.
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
	i.member.isDiskCurrent.Store(true)
	i.server.GoAttach(i.recordChecksums)
	i.server.GoAttach(i.scrubDatabase)
	i.server.GoAttach(i.probeQuorum)
	i.member.config.Logger.Info("store member votes and serves clients", "id", i.server.MemberID().String(), "voters", len(voters))
	identities, err := recovery.ReadIdentities(i.server.Backend())
	if err == nil {
		err = i.member.disk.retireGenerations(i.directory, identities, i.earlierLogs)
	}
	if err != nil {
		i.member.config.Logger.Error("cannot remove the older generations from store.data_directory", "error", err)
	}
	return nil
}

func (i *instance) publishState(voterCount int) {
	var memberIDs []uint64
	for _, listed := range i.server.Cluster().Members() {
		memberIDs = append(memberIDs, uint64(listed.ID))
	}
	i.publishUnlessAbandoned(
		peerState{
			MemberID: uint64(i.server.MemberID()), IsCaughtUp: i.isCaughtUp, IsLeader: i.isLeader(),
			DatabaseBytes: i.server.Backend().Size(), NeedsDefragmentation: i.needsDefragmentation(), AbsentAddresses: i.listAbsentAddresses(),
			Admission: i.admission, MemberIDs: memberIDs, DefragmenterAddress: i.defragmenterAddress,
		},
		Status{
			IsReady:       i.clientServer != nil && i.server.Leader() != 0,
			IsLeader:      i.isLeader(),
			VoterCount:    voterCount,
			AppliedIndex:  i.server.AppliedIndex(),
			DatabaseBytes: i.server.Backend().Size(),
		})
}

func listVoters(members []*membership.Member) []*membership.Member {
	return slices.DeleteFunc(slices.Clone(members), func(other *membership.Member) bool { return other.IsLearner })
}

// hasLostQuorum reports whether so many voters have given up their identities that no majority can form again.
func hasLostQuorum(voters []*membership.Member, states []peerState) bool {
	return len(voters)-len(listExitedVoters(voters, states)) <= len(voters)/2
}

// listExitedVoters returns the addresses of the voters that have given up their identities.
func listExitedVoters(voters []*membership.Member, states []peerState) (addresses []string) {
	for _, state := range states {
		voter := findByAddress(voters, state.Address)
		if voter != nil && (state.WaitID != "" || state.MemberID != 0 && state.MemberID != uint64(voter.ID)) {
			addresses = append(addresses, state.Address)
		}
	}
	return addresses
}
