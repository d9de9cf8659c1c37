package member

import (
	"context"
	"errors"
	"fmt"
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
	reconfigurationTimeout = time.Second
	// admissionTimeout is how long an admitted member that has not started delays the
	// next admission. A starting etcd waits for each listed member that is starting too.
	admissionTimeout = 3 * time.Second
)

func findByAddress(members []*membership.Member, address string) *membership.Member {
	raftURL := getRaftURL(address)
	index := slices.IndexFunc(members, func(candidate *membership.Member) bool { return slices.Contains(candidate.PeerURLs, raftURL.String()) })
	if index < 0 {
		return nil
	}
	return members[index]
}

// manageMembers makes at most one membership change, since each invalidates members.
func (i *instance) manageMembers(ctx context.Context, members []*membership.Member, states []peerState) {
	ctx, cancel := context.WithTimeout(ctx, reconfigurationTimeout)
	defer cancel()
	if err := i.changeMembership(ctx, members, states); err != nil && !errors.Is(err, etcderrors.ErrLearnerNotReady) {
		i.member.config.Logger.Warn("cannot change the store's membership", "error", err)
	}
}

func (i *instance) changeMembership(ctx context.Context, members []*membership.Member, states []peerState) error {
	if findByAddress(members, i.member.config.Address) == nil {
		// The data directory has moved to a new address.
		self, raftURL := i.server.Cluster().Member(i.server.MemberID()), getRaftURL(i.member.config.Address)
		self.PeerURLs = []string{raftURL.String()}
		_, err := i.server.UpdateMember(ctx, *self)
		return err
	}
	isAnyStarting := false
	for _, state := range states {
		existing := findByAddress(members, state.Address)
		if existing != nil && existing.IsLearner && uint64(existing.ID) == state.MemberID && state.IsCaughtUp {
			_, err := i.server.PromoteMember(ctx, state.MemberID)
			return err
		}
		isAnyStarting = isAnyStarting || state.MemberID == 0 && (state.WaitID == "" || state.WaitID == i.admission.WaitID)
	}
	if isAnyStarting && time.Since(i.admissionTime) < admissionTimeout {
		return nil
	}
	for _, state := range states {
		if state.WaitID != "" && state.WaitID != i.admission.WaitID {
			return i.admitLearner(ctx, findByAddress(members, state.Address), state)
		}
	}
	return nil
}

// admitLearner replaces the old identity of a waiting member, if it has one. The removal
// commits without that member, so afterwards no write depends on its disk.
func (i *instance) admitLearner(ctx context.Context, oldIdentity *membership.Member, waiting peerState) error {
	if oldIdentity != nil {
		if _, err := i.server.RemoveMember(ctx, uint64(oldIdentity.ID)); err != nil {
			return fmt.Errorf("remove the old identity of %s: %w", waiting.Address, err)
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
	i.admission, i.admissionTime = admission{waiting.WaitID, strings.Join(initialCluster, ",")}, time.Now()
	i.member.config.Logger.Info("admitted a store member as a learner", "address", waiting.Address, "id", learner.ID.String())
	return nil
}
