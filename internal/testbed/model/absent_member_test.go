package model

import (
	"math/bits"
	"testing"
)

// This models a store of three members, whose leader may remove any voter as absent. A quorum commits atomically, and
// the other members lag. A member that is down or cut off takes no step. One disk may return with any earlier content.

const storeMemberCount, maxClusterCount, maxWriteCount = 3, 3, 2

type storeMember struct {
	// cluster is 0 while the member waits. Each recovery starts another.
	cluster, writeCount int8
	// voters are those that the member has applied.
	voters set
	// hasProof means that it has stopped, without ending, because the other of two voters had given up its identity.
	hasProof bool
}

type storeCluster struct {
	voters     set
	writeCount int8
}

type absenceState struct {
	members                          [storeMemberCount]storeMember
	clusters                         [maxClusterCount + 1]storeCluster
	clusterCount, acknowledgedCount  int8
	hasStaleDisk, isLost, isMinority bool
}

type absenceModel struct{ mutant string }

const allStoreMembers set = 1<<storeMemberCount - 1

func countMembers(members set) int { return bits.OnesCount8(uint8(members)) }

func (absenceModel) getInitialState() absenceState {
	state := absenceState{clusterCount: 1}
	state.clusters[1].voters = allStoreMembers
	for index := range state.members {
		state.members[index] = storeMember{cluster: 1, voters: allStoreMembers}
	}
	return state
}

func (absenceModel) findViolation(state absenceState) string {
	switch {
	case state.isLost:
		return "a cluster serves without an acknowledged write"
	case state.isMinority:
		return "a minority of the members has acknowledged a write"
	}
	return ""
}

func (s *absenceState) listRunning(cluster int8) (running set) {
	for index, member := range s.members {
		if member.cluster == cluster {
			running = running.add(index)
		}
	}
	return running
}

// copyCluster gives members what cluster has committed.
func (s *absenceState) copyCluster(cluster int8, members set) {
	for index := range s.members {
		if members.contains(index) {
			s.members[index] = storeMember{cluster: cluster, writeCount: s.clusters[cluster].writeCount, voters: s.clusters[cluster].voters}
		}
	}
}

// startCluster recovers the store on the member at leaderIndex, from the disks of sources.
func (s *absenceState) startCluster(leaderIndex int, sources set, endsProofs bool) {
	s.clusterCount++
	cluster := &s.clusters[s.clusterCount]
	cluster.voters = set(0).add(leaderIndex)
	for index := range s.members {
		if member := &s.members[index]; sources.contains(index) {
			cluster.writeCount, member.hasProof = max(cluster.writeCount, member.writeCount), member.hasProof && !endsProofs
		}
	}
	leader := &s.members[leaderIndex]
	leader.cluster, leader.voters, leader.hasProof = s.clusterCount, cluster.voters, false
}

func (m absenceModel) listSuccessors(state absenceState, emit func(step, absenceState)) {
	next, apply := newStepper(state, emit)
	for cluster := int8(1); cluster <= state.clusterCount; cluster++ {
		voters := state.clusters[cluster].voters
		for quorum := range allStoreMembers + 1 {
			if quorum&^(voters&state.listRunning(cluster)) == 0 && countMembers(quorum) > countMembers(voters)/2 {
				m.listCommits(&state, next, apply, cluster, quorum)
			}
		}
	}
	waiting, canRecover, endsProofs := state.listRunning(0), state.clusterCount < maxClusterCount, m.mutant != "a recovery ends no proof"
	for index, member := range state.members {
		apply(true, step{"%d restarts", index, 0}, func() {
			next.members[index].cluster, next.members[index].hasProof = 0, m.mutant == "a restart leaves a proof" && countMembers(member.voters) == 2
		})
		apply(!state.hasStaleDisk, step{"%d restarts with an empty disk", index, 0}, func() {
			next.members[index], next.hasStaleDisk = storeMember{voters: member.voters, hasProof: m.mutant == "a restart leaves a proof"}, true
		})
		remaining := member.voters & state.listRunning(member.cluster)
		apply(member.cluster != 0 && remaining != member.voters, step{"%d stops", index, 0}, func() {
			next.members[index].cluster = 0
			next.members[index].hasProof = countMembers(member.voters) == 2 || m.mutant == "one of three voters has a proof"
		})
		apply(canRecover && waiting == allStoreMembers, step{"%d recovers with all", index, 0}, func() { next.startCluster(index, waiting, endsProofs) })
		for other := range state.members {
			apply(canRecover && member.hasProof && other != index && waiting.contains(other) && member.voters.contains(other), step{"%d recovers with %d", index, other},
				func() { next.startCluster(index, set(0).add(index).add(other), endsProofs) })
		}
	}
}

func (m absenceModel) listCommits(state, next *absenceState, apply func(bool, step, func()), cluster int8, quorum set) {
	current := state.clusters[cluster]
	hasServed := countMembers(current.voters) > 1 || m.mutant == "removes all but one voter" && cluster == 1
	apply(hasServed && current.writeCount < maxWriteCount, step{"the members %d commit a write", int(quorum), 0}, func() {
		next.isLost, next.isMinority = current.writeCount < state.acknowledgedCount, countMembers(quorum) <= storeMemberCount/2
		next.clusters[cluster].writeCount++
		next.acknowledgedCount = current.writeCount + 1
		next.copyCluster(cluster, quorum)
	})
	for index, member := range state.members {
		canRemove := countMembers(current.voters) == storeMemberCount || m.mutant == "removes all but one voter"
		apply(canRemove && current.voters.contains(index), step{"the members %d remove %d", int(quorum), index}, func() {
			next.clusters[cluster].voters = current.voters.remove(index)
			next.copyCluster(cluster, quorum.remove(index))
		})
		apply(member.cluster == 0 && !current.voters.contains(index), step{"the members %d promote %d", int(quorum), index}, func() {
			next.clusters[cluster].voters = current.voters.add(index)
			next.copyCluster(cluster, quorum.add(index))
		})
	}
}

func TestStoreBesideAnAbsentMember(t *testing.T) {
	for _, mutant := range []string{
		"a recovery ends no proof", "a restart leaves a proof", "one of three voters has a proof",
		"removes all but one voter",
	} {
		checkMutant(t, mutant, absenceModel{mutant})
	}
	checkSmallModel(t, "3 members, 2 recoveries, 2 writes", absenceModel{})
}
