package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxMemberLag bounds how outdated the database of a member that votes is.
const maxMemberLag = time.Second

type datedRevision struct {
	revision   int64
	commitTime eventloop.Time
}

func (c *storeCluster) recordRevision() {
	now, revision := c.sim.scheduler.Now(), c.database.GetRevision()
	for len(c.recentRevisions) > 1 && now.Sub(c.recentRevisions[1].commitTime) > maxMemberLag {
		c.recentRevisions = c.recentRevisions[1:]
	}
	if count := len(c.recentRevisions); count == 0 || c.recentRevisions[count-1].revision != revision {
		c.recentRevisions = append(c.recentRevisions, datedRevision{revision, now})
	}
}

// getMemberRevision returns the latest revision whose commit has reached member.
func (c *storeCluster) getMemberRevision(member *process) int64 {
	sendTime := c.sim.scheduler.Now().Add(-c.drawHopTime(c.leader, member))
	for _, dated := range slices.Backward(c.recentRevisions) {
		if dated.commitTime <= sendTime {
			return dated.revision
		}
	}
	return 1
}

// readLocally models store.Transaction.IsLocalRead, which the nearest member that has a leader answers.
func (c *storeClient) readLocally(transaction store.Transaction, done func(store.Result, error)) {
	sim, client := c.cluster.sim, c.instance.process
	timeout := c.instance.loop.RunAfter(requestTimeout, func() { done(store.Result{}, errStoreTimeout) })
	serving := slices.DeleteFunc(c.cluster.listVoters(), func(member *process) bool { return !canExchange(client, member) })
	if len(serving) == 0 || !c.cluster.isAvailable() {
		return
	}
	member := slices.MinFunc(serving, func(a, b *process) int {
		return cmp.Compare(sim.getRoundTrip(newServerRoute(client, a)), sim.getRoundTrip(newServerRoute(client, b)))
	})
	runAfterHop := func(source, destination *process, callback func()) {
		sim.scheduler.RunAfter(c.cluster.drawHopTime(source, destination)+sim.drawDuration(minLatency, maxLatency), callback)
	}
	read := func() {
		gets, revision := slices.Clone(transaction.Then), c.cluster.getMemberRevision(member)
		for index := range gets {
			gets[index].Revision = revision
		}
		result := c.cluster.database.Apply(store.Transaction{Then: gets})
		runAfterHop(member, client, func() {
			c.instance.handleMessage(sim.estimateStoreMessage(), func() {
				if timeout.IsSet() && result.HasSucceeded {
					timeout.Stop()
					done(result, nil)
				}
			})
		})
	}
	c.instance.sendMessage(sim.estimateStoreMessage(), func() { runAfterHop(client, member, read) })
}
