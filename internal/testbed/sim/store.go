package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The model of the store, after etcd on a local network.
const (
	storeTickInterval  = 50 * time.Millisecond
	minCommitLatency   = time.Millisecond
	maxCommitLatency   = 8 * time.Millisecond
	minElectionTimeout = 600 * time.Millisecond
	maxElectionTimeout = 1200 * time.Millisecond
	// catchUpTime is how long a restarted member is a learner.
	catchUpTime    = 2 * time.Second
	requestTimeout = 500 * time.Millisecond
	// maxRedialDelay is that of etcdstore, whose watch restarts on the first member that answers.
	maxRedialDelay = 400 * time.Millisecond
	// maxReconnectDelay bounds its wait after a partition: gRPC ends a connection whose data is unacknowledged for 5 s, and a
	// dial after 3 s. The longest measured wait was 2.2 s (journal/promise-3-causes.md).
	maxReconnectDelay = 2400 * time.Millisecond
	// abandonProbability is the chance, in each tick, that a stuck request is
	// lost for good. Otherwise it may commit long after its caller's timeout.
	abandonProbability = 0.03
)

var errStoreTimeout = fmt.Errorf("%w: no reply within the request timeout", store.ErrUnknownOutcome)

// storeCluster models the availability of a replicated store around one
// linearizable database. It does not model the consensus protocol.
type storeCluster struct {
	sim      *simulation
	database *memstore.Database
	members  []*process
	states   []memberState
	leader   *process
	// rollbackImage is the database of scenario.RollbackAge before the latest rollback.
	rollbackImage *memstore.Database
	hasLostData   bool
	// lossRevision is the revision with which the store continued after its latest loss.
	lossRevision int64
	// restartCount counts the faults that have left the store to recover from its disks.
	restartCount uint32
	// electionTime is when the members that miss a leader elect one, or Never.
	electionTime eventloop.Time
	// recentRevisions is in the order of the commits, and covers maxMemberLag.
	recentRevisions []datedRevision
}

type memberState struct {
	isLearner       bool
	catchUpProgress time.Duration
	// staleDisk is what a wipe or rollback has left of the database, or nil if the member has all of it.
	staleDisk *memstore.Database
}

func newStoreCluster(sim *simulation, members []*process) *storeCluster {
	cluster := &storeCluster{
		sim: sim, database: memstore.New(), members: members, leader: members[sim.random.IntN(len(members))], electionTime: eventloop.Never,
	}
	cluster.states = make([]memberState, len(members))
	sim.scheduler.RunEvery(storeTickInterval, cluster.updateMembers)
	for _, fault := range sim.plan.Faults {
		if fault.Action == scenario.ActionRollback {
			sim.scheduler.NewTimer(func() {
				image := cluster.database.Clone()
				sim.scheduler.NewTimer(func() { cluster.rollbackImage = image }).SetAt(startTime.Add(fault.At - 1))
			}).SetAt(startTime.Add(max(0, fault.At-scenario.RollbackAge) - 1))
		}
	}
	return cluster
}

func (c *storeCluster) handleFault(member *process) {
	if !member.fault.EndsProcess() {
		return
	}
	state := &c.states[member.index]
	state.isLearner, state.catchUpProgress = true, 0
	switch member.fault {
	case scenario.ActionWipe:
		state.staleDisk = memstore.New()
	case scenario.ActionRollback:
		state.staleDisk = c.rollbackImage
	default:
	}
	// With no complete disk left, the members continue from the most advanced one.
	if !slices.ContainsFunc(c.states, func(state memberState) bool { return state.staleDisk == nil }) {
		best := slices.MaxFunc(c.states, func(a, b memberState) int { return cmp.Compare(a.staleDisk.GetRevision(), b.staleDisk.GetRevision()) })
		c.database.Restore(best.staleDisk)
		c.hasLostData, c.lossRevision = true, c.database.GetRevision()
	}
	learners := slices.DeleteFunc(slices.Clone(c.states), func(state memberState) bool { return !state.isLearner })
	if len(c.states)-len(learners) <= len(c.states)/2 {
		c.restartCount++
		c.database.ID = store.NewRestartID(0, c.restartCount)
	}
}

func (c *storeCluster) readGeneration() (generation.Record, error) {
	result := c.database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GenerationKey}}})
	return generation.DecodeRecord(result.Entries[0])
}

// isUnverified reports whether processes wait for the nodes' reports after a restart.
func (c *storeCluster) isUnverified() bool {
	record, err := c.readGeneration()
	return err == nil && record.RestartRevision != 0
}

func (c *storeCluster) isVoting(member *process) bool {
	return c.isHealthy(member) && !c.states[member.index].isLearner
}

// isHealthy reports whether a store member runs and reaches the others. It has no clients in the sense of a fault.
func (c *storeCluster) isHealthy(member *process) bool {
	isCutOff := func(other *process) bool {
		return other.partitionSide != member.partitionSide && other.partitionSide != "" && c.isInMajorityRegion(other)
	}
	if slices.ContainsFunc(c.members, isCutOff) {
		return false
	}
	switch member.fault {
	case "", scenario.ActionIsolateClients, scenario.ActionIsolateClientsOutbound, scenario.ActionRateLimit:
		return true
	case scenario.ActionPacketLoss:
		return member.device.lossShare < 1
	case scenario.ActionPartition:
		return c.isInMajorityRegion(member)
	default:
		return false
	}
}

// isInMajorityRegion reports whether a partition has left member with its own region, and that holds a majority.
func (c *storeCluster) isInMajorityRegion(member *process) bool {
	sideCount := 0
	for _, other := range c.members {
		if other.partitionSide == member.partitionSide {
			sideCount++
		}
	}
	_, isRegion := scenario.Target(member.partitionSide).GetRegion()
	return isRegion && sideCount > len(c.members)/2
}

func (c *storeCluster) listVoters() []*process {
	return slices.DeleteFunc(slices.Clone(c.members), func(member *process) bool { return !c.isVoting(member) })
}

func (c *storeCluster) isAvailable() bool {
	return c.isVoting(c.leader) && len(c.listVoters()) > len(c.members)/2
}

func (c *storeCluster) updateMembers() {
	// Without a quorum, restarted members wait for all the others.
	canCatchUp := c.isAvailable() || !slices.ContainsFunc(c.members, func(member *process) bool { return !c.isHealthy(member) })
	for index, member := range c.members {
		if state := &c.states[index]; state.isLearner && c.isHealthy(member) && canCatchUp {
			if state.catchUpProgress += storeTickInterval; state.catchUpProgress >= catchUpTime {
				*state = memberState{}
			}
		}
	}
	now, voters := c.sim.scheduler.Now(), c.listVoters()
	switch {
	case c.isVoting(c.leader) || len(voters) <= len(c.members)/2:
		c.electionTime = eventloop.Never
	case c.electionTime == eventloop.Never:
		c.electionTime = now.Add(c.drawElectionTime(voters))
	case now >= c.electionTime:
		c.leader = voters[c.sim.random.IntN(len(voters))]
		c.sim.logger.Info("store leader elected", "process", c.leader.name)
	}
}

// storeClient implements store.Store for one instance.
type storeClient struct {
	cluster  *storeCluster
	instance *instance
	// endpoint is the member in use. The client moves on after a timeout or a closed connection.
	endpoint int
	// isSearching is set at the start and after a timeout. It matters where the members differ in distance.
	isSearching bool
}

func (c *storeClient) selectMember() *process {
	members := c.cluster.members
	isRefusing := func() bool {
		fault := members[c.endpoint%len(members)].fault
		return fault.EndsProcess() && fault != scenario.ActionCrash
	}
	for count := 0; count < len(members) && isRefusing(); count++ {
		c.endpoint, c.isSearching = c.endpoint+1, true
	}
	if c.isSearching && c.cluster.sim.plan.Scenario.Cluster.HasDistance() {
		if fastest := c.cluster.findFastestMember(c.instance.process); fastest != nil {
			// The endpoint only grows, so that the timeout of an earlier request does not move it.
			c.endpoint, c.isSearching = (c.endpoint/len(members)+1)*len(members)+fastest.index, false
		}
	}
	return members[c.endpoint%len(members)]
}

func (c *storeClient) Execute(transaction store.Transaction, done func(store.Result, error)) {
	c.instance.process.traffic.transactions++
	if transaction.IsLocalRead {
		c.readLocally(transaction, done)
		return
	}
	sim, member, endpoint := c.cluster.sim, c.selectMember(), c.endpoint
	timeout := c.instance.loop.RunAfter(requestTimeout+2*c.cluster.getReadLatency(c.instance.process, member), func() {
		if c.endpoint == endpoint {
			c.endpoint, c.isSearching = endpoint+1, true
		}
		done(store.Result{}, errStoreTimeout)
	})
	hasArrived := canReach(c.instance.process, member)
	var tryCommit func()
	tryCommit = func() {
		hasArrived = hasArrived || canReach(c.instance.process, member) && c.instance.isAlive()
		if !hasArrived || !c.cluster.isVoting(member) || !c.cluster.isAvailable() {
			if sim.random.Float64() >= abandonProbability {
				sim.scheduler.RunAfter(storeTickInterval, tryCommit)
			}
			return
		}
		result := c.cluster.database.Apply(transaction)
		c.cluster.recordRevision()
		replyTime := c.cluster.drawHopTime(c.cluster.leader, member) + c.cluster.drawHopTime(member, c.instance.process)
		sim.scheduler.RunAfter(replyTime+sim.drawDuration(minLatency, maxLatency), func() {
			if !canReach(member, c.instance.process) {
				return
			}
			c.instance.handleMessage(sim.estimateStoreMessage(), func() {
				if timeout.IsSet() {
					timeout.Stop()
					done(result, nil)
				}
			})
		})
	}
	c.instance.sendMessage(sim.estimateStoreMessage(), func() {
		networkTime := c.cluster.drawCommitTime(c.instance.process, member)
		sim.scheduler.RunAfter(networkTime+sim.drawDuration(minCommitLatency, maxCommitLatency), tryCommit)
	})
}

// getWatchRetryDelay models a watch of etcdstore whose snapshot had entryCount entries. A process that is cut off waits
// for TCP's retransmission timeout or a new connection; any other finds a quorum within maxRedialDelay. The restart then takes a random delay,
// whose window doubles with each failed snapshot, and not while the watch waits for a quorum. The model assumes one such failure.
func (c *storeClient) getWatchRetryDelay(timeout time.Duration, entryCount int) time.Duration {
	if !c.cluster.isAvailable() {
		timeout = min(timeout, maxRedialDelay)
	}
	return min(timeout, maxReconnectDelay) + 2*etcdstore.GetWatchRetryWindow(entryCount)
}

func (c *storeClient) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	isCancelled, entryCount := false, 0
	getRetryDelay := func(timeout time.Duration) time.Duration { return c.getWatchRetryDelay(timeout, entryCount) }
	events := pipe{sim: c.cluster.sim, getRetryDelay: getRetryDelay, isPathUp: func() bool {
		return !c.instance.isAlive() || c.cluster.isAvailable() && canExchange(c.instance.process, c.cluster.leader)
	}}
	cancelWatch := c.cluster.database.Watch(prefix, func(event store.WatchEvent) {
		if !c.instance.isAlive() {
			return
		}
		if event.IsSnapshot {
			entryCount = len(event.Updated)
		}
		keyCount := len(event.Updated) + len(event.Deleted)
		c.instance.process.traffic.watchedKeys += keyCount
		events.route = newServerRoute(c.cluster.leader, c.instance.process)
		events.send(keyCount*messageBytes, func() {
			c.instance.handleMessage(c.cluster.sim.estimateStoreMessage(), func() {
				if !isCancelled {
					handle(event)
				}
			})
		})
	})
	return func() {
		isCancelled = true
		cancelWatch()
	}
}
