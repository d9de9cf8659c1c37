package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
)

const (
	// reconfigurationTimeout bounds the membership changes of one poll, which hang if the quorum is
	// lost, or if Raft drops them because the leader is new. It must exceed the time of two commits.
	reconfigurationTimeout        = time.Second
	reconfigurationRoundTripCount = 4
	// admissionTimeout is how long an admitted member that has not started delays the next
	// admission, which replaces its own. A poll and a start take several round trips.
	admissionTimeout        = 3 * time.Second
	admissionRoundTripCount = 20
	// The admissions of a member that never comes to vote are spaced by a delay that doubles between these bounds.
	// Each one adds metric series and a removed ID that etcd never frees. A longer delay slows a repaired member's return.
	minAdmissionDelay = 250 * time.Millisecond
	maxAdmissionDelay = 16 * time.Second
	// maxPromotionDelay is how long a member whose exit has ended a quorum waits for the others' promotions.
	// It must cover their copy of the database. A longer one keeps the store down for longer if they cannot join.
	maxPromotionDelay = 20 * time.Second
)

// admissionBackoff is the time of a member's latest admission, and the delay before its next.
type admissionBackoff struct {
	admissionTime time.Time
	delay         time.Duration
}

func findByAddress(members []*membership.Member, address string) *membership.Member {
	raftURL := getRaftURL(address)
	index := slices.IndexFunc(members, func(candidate *membership.Member) bool { return slices.Contains(candidate.PeerURLs, raftURL.String()) })
	if index < 0 {
		return nil
	}
	return members[index]
}

// manageMembers makes at most one membership change, since each invalidates members.
func (i *instance) manageMembers(ctx context.Context, members []*membership.Member, states []peerState) error {
	err := i.changeMembership(ctx, members, states)
	if err != nil {
		i.member.config.Logger.Warn("cannot change the store's membership", "error", err)
	}
	return err
}

func (i *instance) newReconfigurationContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, i.member.addRoundTrips(reconfigurationTimeout, reconfigurationRoundTripCount))
}

func (i *instance) promoteLearner(ctx context.Context, learner peerState) error {
	ctx, cancel := i.newReconfigurationContext(ctx)
	defer cancel()
	_, err := i.server.PromoteMember(ctx, learner.MemberID)
	if err == nil {
		delete(i.backoffs, learner.Address)
	}
	return err
}

// mustDelayPromotion reports whether the exit of learner has ended the last quorum, and another member
// is yet to vote. One of two voters is in every quorum, so a repeated exit would repeat the recovery.
func (i *instance) mustDelayPromotion(learner peerState, members []*membership.Member, states []peerState) bool {
	exitedAddresses := i.member.exitedAddresses
	return slices.Contains(exitedAddresses, learner.Address) && time.Since(i.startTime) < maxPromotionDelay &&
		slices.ContainsFunc(states, func(other peerState) bool {
			listed := findByAddress(members, other.Address)
			// A member that still runs under a removed identity cannot be admitted.
			isJoining := listed == nil && other.MemberID == 0 || listed != nil && listed.IsLearner
			return isJoining && !other.IsUnwritable && !slices.Contains(exitedAddresses, other.Address)
		})
}

func (i *instance) changeMembership(ctx context.Context, members []*membership.Member, states []peerState) error {
	isAnyStarting := false
	for _, state := range states {
		existing := findByAddress(members, state.Address)
		if existing != nil && existing.IsLearner && uint64(existing.ID) == state.MemberID && state.IsCaughtUp && !i.mustDelayPromotion(state, members, states) {
			if err := i.promoteLearner(ctx, state); !errors.Is(err, etcderrors.ErrLearnerNotReady) {
				return err
			}
		}
		isAnyStarting = isAnyStarting || state.MemberID == 0 && (state.WaitID == "" || state.WaitID == i.admission.WaitID)
	}
	if isAnyStarting && time.Since(i.admissionTime) < i.member.addRoundTrips(admissionTimeout, admissionRoundTripCount) {
		return nil
	}
	waiting, isFound := selectWaitingMember(states, i.admission.WaitID, i.backoffs, time.Now())
	if !isFound {
		return i.removeAbsentVoter(ctx, members, states)
	}
	// The learner copies this database, and then deletes its own.
	if err := i.verifyDatabase(0); err != nil {
		return err
	}
	return i.admitLearner(ctx, findByAddress(members, waiting.Address), waiting)
}

// selectWaitingMember returns the member that can be admitted at now and whose latest admission is the oldest.
func selectWaitingMember(states []peerState, admittedWaitID string, backoffs map[string]admissionBackoff, now time.Time) (_ peerState, isFound bool) {
	candidates := slices.DeleteFunc(slices.Clone(states), func(state peerState) bool {
		backoff := backoffs[state.Address]
		return state.WaitID == "" || state.WaitID == admittedWaitID || state.IsUnwritable || now.Before(backoff.admissionTime.Add(backoff.delay))
	})
	if len(candidates) == 0 {
		return peerState{}, false
	}
	return slices.MinFunc(candidates, func(left, right peerState) int {
		return backoffs[left.Address].admissionTime.Compare(backoffs[right.Address].admissionTime)
	}), true
}

// addAdmission returns the backoff after an admission at now.
func (b admissionBackoff) addAdmission(now time.Time) admissionBackoff {
	return admissionBackoff{now, min(max(2*b.delay, minAdmissionDelay), maxAdmissionDelay)}
}

func (i *instance) removeIdentity(ctx context.Context, identity *membership.Member, address string) error {
	// The removal stops Raft until the writes to the identity's streams have ended.
	abortStalledConnections(i.raftListener.Addr().(*net.TCPAddr).Port, i.member.addRoundTrips(electionTimeout, electionRoundTripCount))
	if _, err := i.server.RemoveMember(ctx, uint64(identity.ID)); err != nil {
		return fmt.Errorf("remove the old identity of %s: %w", address, err)
	}
	return nil
}

// admitLearner replaces the old identity of a waiting member, if it has one. The removal
// commits without that member, so afterwards no write depends on its disk.
func (i *instance) admitLearner(ctx context.Context, oldIdentity *membership.Member, waiting peerState) error {
	ctx, cancel := i.newReconfigurationContext(ctx)
	defer cancel()
	if oldIdentity != nil {
		if err := i.removeIdentity(ctx, oldIdentity, waiting.Address); err != nil {
			return err
		}
	}
	learner := membership.NewMemberAsLearner("", []url.URL{getRaftURL(waiting.Address)}, waiting.WaitID, new(time.Now()))
	members, err := i.server.AddMember(ctx, *learner)
	if err != nil {
		return fmt.Errorf("add %s as a learner: %w", waiting.Address, err)
	}
	var initialCluster []string
	for _, listed := range members {
		name := listed.ID.String()
		if listed.ID == learner.ID {
			name = waiting.Address
		}
		initialCluster = append(initialCluster, name+"="+listed.PeerURLs[0])
	}
	i.admission = admission{waiting.WaitID, uint64(learner.ID), uint64(i.server.Cluster().ID()), strings.Join(initialCluster, ",")}
	i.admissionTime, i.backoffs[waiting.Address] = time.Now(), i.backoffs[waiting.Address].addAdmission(time.Now())
	i.member.config.Logger.Info("admitted a store member as a learner", "address", waiting.Address, "id", learner.ID.String())
	return nil
}
