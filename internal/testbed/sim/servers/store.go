package servers

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The model of the store, after etcd on a local network.
const (
	storeMemberCount   = 3
	storeTickInterval  = 50 * time.Millisecond
	minCommitLatency   = time.Millisecond
	maxCommitLatency   = 8 * time.Millisecond
	minElectionTimeout = 600 * time.Millisecond
	maxElectionTimeout = 1200 * time.Millisecond
	// catchUpTime is how long a restarted member is a learner.
	catchUpTime = 2 * time.Second
	// maxVoterLossShare is the loss at which retransmissions outlast the election timeout.
	maxVoterLossShare = 0.5
)

// Store models the availability of a replicated store around one linearizable database. It does not model the
// consensus protocol.
type Store struct {
	Database *memstore.Database
	// IsStoreDown makes every transaction time out without effect. With AreStoreRepliesLost they take effect and time
	// out.
	IsStoreDown, AreStoreRepliesLost bool
	// StoreReplyJitter is the longest random delay that is added between a transaction and its reply.
	StoreReplyJitter time.Duration
	// WriteCount counts the transactions that changed the database.
	WriteCount int
	// HasLostData means that faults have left no member with a complete disk.
	HasLostData bool
	// HandleOutage, if set, takes each interval in which the store had no quorum.
	HandleOutage func(start, end eventloop.Time)
	// RollbackImage is the disk that a member gets from scenario.ActionRollback.
	RollbackImage *memstore.Database

	cluster *Cluster
	members []*Process
	states  [storeMemberCount]memberState
	leader  *Process
	// electionTime is when the members that miss a leader elect one, or Never.
	electionTime eventloop.Time
}

type memberState struct {
	isLearner       bool
	catchUpProgress time.Duration
	// staleDisk is what a wipe or rollback has left of the database, or nil if the member has all of it.
	staleDisk *memstore.Database
}

func newStore(cluster *Cluster) *Store {
	s := &Store{cluster: cluster, Database: memstore.New(), electionTime: eventloop.Never}
	for range storeMemberCount {
		s.members = append(s.members, cluster.addProcess(harness.RoleStore))
	}
	s.leader = s.members[cluster.Random.IntN(storeMemberCount)]
	cluster.Loop.RunEvery(storeTickInterval, s.updateMembers)
	return s
}

func (s *Store) handleFault(member *Process) {
	if !member.fault.EndsProcess() {
		return
	}
	state := &s.states[member.Index]
	state.isLearner, state.catchUpProgress = true, 0
	switch member.fault {
	case scenario.ActionWipe:
		state.staleDisk = memstore.New()
	case scenario.ActionRollback:
		state.staleDisk = s.RollbackImage
	default:
	}
	// With no complete disk left, the members continue from the most advanced one.
	if !slices.ContainsFunc(s.states[:], func(state memberState) bool { return state.staleDisk == nil }) {
		best := slices.MaxFunc(
			s.states[:],
			func(a, b memberState) int { return cmp.Compare(a.staleDisk.GetRevision(), b.staleDisk.GetRevision()) },
		)
		s.Database.Restore(best.staleDisk)
		s.HasLostData = true
	}
}

func (s *Store) isVoting(member *Process) bool {
	return isHealthy(member) && !s.states[member.Index].isLearner
}

// isHealthy reports whether a store member runs and reaches the others. It has no clients in the sense of a fault.
func isHealthy(member *Process) bool {
	switch member.fault {
	case "", scenario.ActionIsolateClients, scenario.ActionIsolateClientsOutbound, scenario.ActionRateLimit,
		scenario.ActionClockStep:
		return true
	case scenario.ActionPacketLoss:
		return member.lossShare < maxVoterLossShare
	default:
		return false
	}
}

func (s *Store) listVoters() []*Process {
	return slices.DeleteFunc(slices.Clone(s.members), func(member *Process) bool { return !s.isVoting(member) })
}

// HasQuorum reports whether the store has a leader that can commit.
func (s *Store) HasQuorum() bool {
	return s.isVoting(s.leader) && len(s.listVoters()) > storeMemberCount/2
}

// drawCommitTime returns the time from a request's arrival at member until the leader has one follower's reply.
func (s *Store) drawCommitTime(member *Process) time.Duration {
	cluster, quorumTime := s.cluster, maxRetransmissionTimeout
	for _, follower := range s.members {
		if follower != s.leader && (s.isVoting(follower) || !s.HasQuorum()) {
			quorumTime = min(
				quorumTime,
				cluster.drawTransitTime(s.leader, follower)+cluster.drawTransitTime(follower, s.leader),
			)
		}
	}
	return cluster.drawTransitTime(member, s.leader) + quorumTime +
		cluster.DrawDuration(minCommitLatency, maxCommitLatency)
}

func (s *Store) updateMembers() {
	now := s.cluster.Loop.Now()
	if s.HandleOutage != nil && !s.HasQuorum() {
		s.HandleOutage(now.Add(-storeTickInterval), now)
	}
	// Without a quorum, restarted members wait for all the others.
	canCatchUp := s.HasQuorum() ||
		!slices.ContainsFunc(s.members, func(member *Process) bool { return !isHealthy(member) })
	for index, member := range s.members {
		if state := &s.states[index]; state.isLearner && isHealthy(member) && canCatchUp {
			state.catchUpProgress += storeTickInterval
			if state.catchUpProgress >= catchUpTime {
				*state = memberState{}
			}
		}
	}
	voters := s.listVoters()
	switch {
	case s.isVoting(s.leader) || len(voters) <= storeMemberCount/2:
		s.electionTime = eventloop.Never
	case s.electionTime == eventloop.Never:
		// The election timeout includes three round trips, and the pre-vote and the vote take one each.
		votingTime := 5 * s.cluster.getRoundTrip(voters[0], voters[1])
		s.electionTime = now.Add(s.cluster.DrawDuration(minElectionTimeout, maxElectionTimeout) + votingTime)
	case now >= s.electionTime:
		s.leader = voters[s.cluster.Random.IntN(len(voters))]
		s.cluster.Logger.Info("store leader elected", "process", s.leader.Address)
	}
}
