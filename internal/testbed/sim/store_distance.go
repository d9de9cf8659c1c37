package sim

import (
	"cmp"
	"slices"
	"time"
)

// electionRoundTripCount round trips to the farthest member extend a real member's election timeout.
const electionRoundTripCount = 3

// drawHopTime returns what distance, queues and retransmissions add to a small message between two servers.
func (c *storeCluster) drawHopTime(source, destination *process) time.Duration {
	return c.sim.drawTransitTime(newServerRoute(source, destination), messageBytes)
}

// getQuorumTime returns when a majority has answered the leader, if each voter takes getAnswerTime.
func (c *storeCluster) getQuorumTime(getAnswerTime func(voter *process) time.Duration) time.Duration {
	answerTimes := []time.Duration{0}
	for _, voter := range c.listVoters() {
		if voter != c.leader {
			answerTimes = append(answerTimes, getAnswerTime(voter))
		}
	}
	slices.Sort(answerTimes)
	return answerTimes[min(len(c.members)/2, len(answerTimes)-1)]
}

// drawCommitTime returns what the network adds between a client's request to member and its commit at the leader.
func (c *storeCluster) drawCommitTime(client, member *process) time.Duration {
	requestTime := c.drawHopTime(client, member) + c.drawHopTime(member, c.leader)
	return requestTime + c.getQuorumTime(func(voter *process) time.Duration {
		return c.drawHopTime(c.leader, voter) + c.drawHopTime(voter, c.leader)
	})
}

// getReadLatency returns what a client's probes of member measure.
func (c *storeCluster) getReadLatency(client, member *process) time.Duration {
	getRoundTrip := func(a, b *process) time.Duration { return c.sim.getRoundTrip(newServerRoute(a, b)) }
	quorumTime := c.getQuorumTime(func(voter *process) time.Duration { return getRoundTrip(c.leader, voter) })
	return getRoundTrip(client, member) + getRoundTrip(member, c.leader) + quorumTime
}

// drawElectionTime returns the time from the loss of the leader until a voter has replaced it.
func (c *storeCluster) drawElectionTime(voters []*process) time.Duration {
	var roundTrip time.Duration
	for _, member := range c.members {
		roundTrip = max(roundTrip, c.sim.getRoundTrip(newServerRoute(voters[0], member)))
	}
	// etcd draws each timeout from one to two times the configured one.
	margin := electionRoundTripCount * roundTrip
	return c.sim.drawDuration(minElectionTimeout+margin, maxElectionTimeout+2*margin)
}

// findFastestMember models the search of package etcdstore, which probes every member and takes the first that
// answers a linearizable read. It returns nil if none does.
func (c *storeCluster) findFastestMember(client *process) *process {
	serving := slices.DeleteFunc(c.listVoters(), func(member *process) bool { return !canExchange(client, member) })
	if len(serving) == 0 || !c.isAvailable() {
		return nil
	}
	return slices.MinFunc(serving, func(a, b *process) int {
		return cmp.Compare(c.getReadLatency(client, a), c.getReadLatency(client, b))
	})
}
