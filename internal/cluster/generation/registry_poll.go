package generation

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A gateway reads the registry during a wait each minPollInterval, plus pollIntervalPerNode for each record.
	// A node does so only to name the missing nodes, and so nodePollFactor times less often.
	minPollInterval     = 50 * time.Millisecond
	pollIntervalPerNode = time.Millisecond
	nodePollFactor      = 20
	// firstLogDelay exceeds a wait for which no node is missing. logInterval spaces the later messages.
	firstLogDelay = 2 * time.Second
	logInterval   = 30 * time.Second
)

// registryPoll awaits a report with id in the record of every node that is not retired.
type registryPoll struct {
	guard *Guard
	id    string
	// isActive is false once the wait has ended.
	isActive           func() bool
	startTime, logTime eventloop.Time
	// isExempt, if it is set, selects the nodes whose reports are not needed.
	isExempt func(*registry.Node) bool
	// records is from the latest read of the registry.
	records []*registry.Node
	// isCurrent means that the latest read has succeeded.
	isCurrent bool
}

func (g *Guard) newRegistryPoll(id string, isActive func() bool) registryPoll {
	now := g.config.Loop.Now()
	return registryPoll{guard: g, id: id, isActive: isActive, startTime: now, logTime: now.Add(firstLogDelay)}
}

// getRegistryPoll returns that of the present wait, or nil.
func (g *Guard) getRegistryPoll() *registryPoll {
	switch {
	case g.wait != nil:
		return &g.wait.registryPoll
	case g.restartWait != nil:
		return &g.restartWait.registryPoll
	}
	return nil
}

// repeatUntilSuccess abandons attempt, and does not call done, once the wait has ended.
func (p *registryPoll) repeatUntilSuccess(attempt func(done func(error)), done func()) {
	if !p.isActive() {
		return
	}
	attempt(func(err error) {
		if err != nil {
			p.guard.config.Loop.RunAfter(roster.RetryInterval, func() { p.repeatUntilSuccess(attempt, done) })
		} else if p.isActive() {
			done()
		}
	})
}

// pollRegistry repeats until the wait ends. A gateway calls endWait if no node is missing, and hasRegistry held before the read.
func (p *registryPoll) pollRegistry(hasRegistry func() bool, endWait func(done func(error))) {
	if !p.isActive() {
		return
	}
	g, isComplete := p.guard, hasRegistry()
	repeat := func() { p.pollRegistry(hasRegistry, endWait) }
	registry.ReadRecords(g.GetUnguarded(), func(records []*registry.Node, err error) {
		if !p.isActive() {
			return
		}
		if p.isCurrent = err == nil; p.isCurrent {
			p.records = records
		}
		p.logIfDue()
		interval := minPollInterval + time.Duration(len(p.records))*pollIntervalPerNode
		switch {
		case g.config.Reporter != nil:
			g.config.Loop.RunAfter(nodePollFactor*interval, repeat)
		case err == nil && isComplete && len(p.listMissingNodes()) == 0:
			endWait(func(error) { g.config.Loop.RunAfter(interval, repeat) })
		default:
			g.config.Loop.RunAfter(interval, repeat)
		}
	})
}

func (p *registryPoll) listMissingNodes() []*registry.Node {
	return slices.DeleteFunc(ListMissingNodes(p.records, p.id), func(node *registry.Node) bool {
		return p.isExempt != nil && p.isExempt(node)
	})
}

// ListMissingNodes returns the records that the generation id awaits.
func ListMissingNodes(records []*registry.Node, id string) []*registry.Node {
	return slices.DeleteFunc(slices.Clone(records), func(node *registry.Node) bool {
		return node.State == registry.StateRetired || node.Generation == id
	})
}

func (p *registryPoll) logIfDue() {
	if g := p.guard; g.config.Loop.Now() >= p.logTime {
		p.logTime = g.config.Loop.Now().Add(logInterval)
		g.config.Logger.Error(g.DescribeWait())
	}
}
