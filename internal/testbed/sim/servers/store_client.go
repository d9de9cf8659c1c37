package servers

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// abandonProbability is the chance, in each tick, that a stuck request is
// lost for good. Otherwise it may commit long after its caller's timeout.
const abandonProbability = 0.03

// maxWatchRetryDelay bounds the delay of a watch after an outage, since the real client opens a new one.
const maxWatchRetryDelay = time.Second

var errStoreTimeout = fmt.Errorf("%w: no reply in time", store.ErrUnknownOutcome)

// storeClient implements store.Store for one instance.
type storeClient struct {
	instance *Instance
	// endpoint is the member in use. The client moves on after a timeout or a closed connection.
	endpoint int
	// While isSearching, the requests wait in heldRequests.
	isSearching  bool
	heldRequests []func()
}

func newStoreClient(instance *Instance) *storeClient {
	s := &storeClient{instance: instance}
	s.searchMember()
	return s
}

// searchMember models the selector of package etcdstore. At the start and after each failure, that probes every
// member, and holds the requests until the first has answered a linearizable read.
func (s *storeClient) searchMember() {
	i, c := s.instance, s.instance.cluster
	s.isSearching = true
	serving := slices.DeleteFunc(c.listVoters(), func(member *Process) bool {
		return !c.HasQuorum() || !CanReach(i.Process, member) || !CanReach(member, i.Process)
	})
	if len(serving) == 0 {
		i.Loop.RunAfter(storeTickInterval, s.searchMember)
		return
	}
	fastest := slices.MinFunc(serving, func(a, b *Process) int {
		return cmp.Compare(s.getReadLatency(a), s.getReadLatency(b))
	})
	i.Loop.RunAfter(s.getReadLatency(fastest), func() {
		requests := s.heldRequests
		s.endpoint, s.isSearching, s.heldRequests = fastest.Index, false, nil
		for _, sendRequest := range requests {
			sendRequest()
		}
	})
}

func (s *storeClient) selectMember() *Process {
	members := s.instance.cluster.members
	for range members {
		if fault := members[s.endpoint%len(members)].fault; !fault.EndsProcess() || fault == scenario.ActionCrash {
			break
		}
		s.endpoint++
	}
	return members[s.endpoint%len(members)]
}

// getReadLatency returns what the client's probes of member measure.
func (s *storeClient) getReadLatency(member *Process) time.Duration {
	c, quorumTime := s.instance.cluster, maxRetransmissionTimeout
	for _, follower := range c.members {
		if follower != c.leader {
			quorumTime = min(quorumTime, c.getRoundTrip(c.leader, follower))
		}
	}
	return c.getRoundTrip(s.instance.Process, member) + c.getRoundTrip(member, c.leader) + quorumTime
}

func (s *storeClient) Execute(transaction store.Transaction, done func(store.Result, error)) {
	i, c := s.instance, s.instance.cluster
	i.Process.transactionCount++
	i.passCost += c.Costs.Segment + c.Costs.Envelope
	timeout := i.Loop.RunAfter(etcdstore.GetRequestTimeout(s.getReadLatency(s.selectMember())), func() {
		if !s.isSearching {
			s.searchMember()
		}
		done(store.Result{}, errStoreTimeout)
	})
	sendRequest := func() {
		if timeout.IsSet() {
			s.sendTransaction(transaction, timeout, done)
		}
	}
	if s.isSearching {
		s.heldRequests = append(s.heldRequests, sendRequest)
	} else {
		sendRequest()
	}
}

// sendTransaction calls done if the reply arrives while timeout is set.
func (s *storeClient) sendTransaction(
	transaction store.Transaction, timeout *eventloop.Timer, done func(store.Result, error),
) {
	i, c, member := s.instance, s.instance.cluster, s.selectMember()
	s.commitTransaction(member, transaction, func(result store.Result) {
		delay := c.drawTransitTime(c.leader, member) + c.drawTransitTime(member, i.Process)
		c.Loop.RunAfter(delay+c.DrawDuration(minLatency, maxLatency+c.StoreReplyJitter), func() {
			if c.AreStoreRepliesLost || !CanReach(member, i.Process) {
				return
			}
			s.receiveReply(func() {
				if timeout.IsSet() {
					timeout.Stop()
					done(result, nil)
				}
			})
		})
	})
}

// commitTransaction sends a transaction to member, and calls handleCommit if and when the leader applies it.
func (s *storeClient) commitTransaction(
	member *Process,
	transaction store.Transaction,
	handleCommit func(store.Result),
) {
	i, c := s.instance, s.instance.cluster
	hasArrived := CanReach(i.Process, member)
	var tryCommit func()
	tryCommit = func() {
		hasArrived = hasArrived || CanReach(i.Process, member) && i.IsAlive()
		switch {
		case c.IsStoreDown:
		case hasArrived && c.isVoting(member) && c.HasQuorum():
			result := c.Database.Apply(transaction)
			isWrite := func(operation store.Operation) bool { return operation.Kind != store.Get }
			if result.HasSucceeded && slices.ContainsFunc(transaction.Then, isWrite) {
				c.WriteCount++
			}
			handleCommit(result)
		case c.Random.Float64() >= abandonProbability:
			c.Loop.RunAfter(storeTickInterval, tryCommit)
		}
	}
	c.Loop.RunAfter(c.drawTransitTime(i.Process, member)+c.drawCommitTime(member), tryCommit)
}

func (s *storeClient) receiveReply(handle func()) {
	i := s.instance
	i.goroutines.addJob(i.cluster.Costs.Segment+i.cluster.Costs.Envelope, func() { i.Post(handle) })
}

// Watch delivers no snapshot while IsStoreDown.
func (s *storeClient) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	i, c := s.instance, s.instance.cluster
	if c.IsStoreDown {
		var cancelLater func()
		cancelLater = i.Loop.RunAfter(storeTickInterval, func() { cancelLater = s.Watch(prefix, handle) }).Stop
		return func() { cancelLater() }
	}
	isCancelled := false
	events := c.newPipe(c.leader, i.Process, func() bool {
		return !i.IsAlive() || c.HasQuorum() && CanReach(i.Process, c.leader) && CanReach(c.leader, i.Process)
	})
	events.maxTimeout = maxWatchRetryDelay
	cancelWatch := c.Database.Watch(prefix, func(event store.WatchEvent) {
		if !i.IsAlive() {
			return
		}
		keyCount := len(event.Updated) + len(event.Deleted)
		i.Process.watchedKeyCount += keyCount
		events.source = c.leader
		events.send(keyCount*messageBytes, func() {
			s.receiveReply(func() {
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
