package member

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// A recovery needs every member that may have been in a quorum. So the leader removes a voter that stays absent. Of two
// voters, each is in every quorum: one whose process has kept running has every write, whatever the other's disk holds.
// It is the survivor, and may recover the store without the absent members. See journal/absent-store-members.md.

// A member reports another as absent once its host has refused connections for refusalTimeout, or has not answered for silenceTimeout.
// A refusal means that the identity has ended anyway. A silent one may return, and must then copy the database before it votes.
const refusalTimeout, silenceTimeout = time.Second, time.Minute

// survivorStoreSize is the only number of members to which this applies. Its two remaining voters both store every write,
// and are a majority. Of five members, three remaining voters would acknowledge a write from two disks.
const survivorStoreSize = 3

var errAbsentMembers = errors.New("waiting for a leader, or for every member of store.endpoints")

// absence is the period in which a member has not answered the polls.
type absence struct {
	startTime time.Time
	// refusalTime is zero unless every poll since then was refused.
	refusalTime time.Time
}

// addPoll returns the absence after an unanswered poll at now.
func (a absence) addPoll(now time.Time, isRefused bool) absence {
	if a.startTime.IsZero() {
		a.startTime = now
	}
	if !isRefused {
		a.refusalTime = time.Time{}
	} else if a.refusalTime.IsZero() {
		a.refusalTime = now
	}
	return a
}

func (a absence) hasTimedOut(now time.Time) bool {
	return !a.startTime.IsZero() && now.Sub(a.startTime) >= silenceTimeout || !a.refusalTime.IsZero() && now.Sub(a.refusalTime) >= refusalTimeout
}

func (i *instance) recordAbsences(states []peerState) {
	for address, other := range i.member.peers {
		if findState(states, address).Address == "" {
			i.absences[address] = i.absences[address].addPoll(time.Now(), other.isRefusing.Load())
		} else {
			delete(i.absences, address)
		}
	}
}

func (i *instance) listAbsentAddresses() []string {
	return slices.DeleteFunc(slices.Clone(i.member.config.Endpoints), func(address string) bool { return !i.absences[address].hasTimedOut(time.Now()) })
}

// removeAbsentVoter removes a voter only if both other voters report it as absent. One that the follower
// still reaches forms a quorum with it if the leader fails.
func (i *instance) removeAbsentVoter(ctx context.Context, members []*membership.Member, states []peerState) error {
	if len(i.member.config.Endpoints) != survivorStoreSize {
		return nil
	}
	voters, reportCounts := listVoters(members), map[string]int{}
	for _, state := range states {
		if voter := findByAddress(voters, state.Address); voter != nil && uint64(voter.ID) == state.MemberID {
			for _, address := range state.AbsentAddresses {
				reportCounts[address]++
			}
		}
	}
	for _, address := range i.member.config.Endpoints {
		voter := findByAddress(voters, address)
		if voter != nil && reportCounts[address] == survivorStoreSize-1 && findState(states, address).Address == "" {
			i.member.config.Logger.Warn("removing an absent store member from the voters until it returns", "address", address)
			ctx, cancel := i.newReconfigurationContext(ctx)
			defer cancel()
			return i.removeIdentity(ctx, voter, address)
		}
	}
	return nil
}

// survivorProof describes an instance that has stopped because the other of two voters has given up its identity.
type survivorProof struct {
	logName, otherAddress string
	voterIDs              []uint64
}

// newSurvivorProof returns nil unless this instance and the member at the only one of exitedAddresses are the voters.
func (i *instance) newSurvivorProof(voters []*membership.Member, exitedAddresses []string) *survivorProof {
	self := findByAddress(voters, i.member.config.Address)
	if len(i.member.config.Endpoints) != survivorStoreSize || len(voters) != 2 || len(exitedAddresses) != 1 || self == nil || self.ID != i.server.MemberID() {
		return nil
	}
	return &survivorProof{filepath.Base(i.directory), exitedAddresses[0], []uint64{uint64(voters[0].ID), uint64(voters[1].ID)}}
}

// omitRemovedMember drops the state of a member that still runs etcd, but is no voter of the survivorProof. It may never
// learn of its removal. This is as safe as the loss of its reply.
func (w *waiter) omitRemovedMember(states []peerState) []peerState {
	proof := w.member.survivorProof.Load()
	return slices.DeleteFunc(slices.Clone(states), func(state peerState) bool {
		return proof != nil && state.MemberID != 0 && state.Address != proof.otherAddress
	})
}

// planSurvivorRecovery is planRecovery for states, which are waiting, and lack some members. It needs the other voter: the request
// for that one's disk ends its proof, so the two never recover apart.
func (w *waiter) planSurvivorRecovery(ctx context.Context, states []peerState) (recovery.Plan, error) {
	proof := w.member.survivorProof.Load()
	if proof == nil || findState(states, proof.otherAddress).Address == "" {
		return recovery.Plan{}, errAbsentMembers
	}
	if err := w.updateDisks(ctx, states); err != nil {
		return recovery.Plan{}, err
	}
	disks := slices.Clone(w.disks)
	for _, address := range w.member.config.Endpoints {
		if findState(states, address).Address == "" {
			disks = append(disks, recovery.Disk{Address: address, WriteError: "it does not answer"})
		}
	}
	plan, err := recovery.NewSurvivorPlan(disks, recovery.Log{Address: w.disk.Address, Name: proof.logName, VoterIDs: proof.voterIDs})
	if err != nil {
		err = fmt.Errorf("%w: %w", errAbsentMembers, err)
	}
	return plan, err
}
