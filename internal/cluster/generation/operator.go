package generation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// maxNamedCount bounds the nodes in a description of the wait.
const maxNamedCount = 20

// GetRecord returns the latest generation that the process has accepted, open or waiting, or the zero value.
func (g *Guard) GetRecord() Record { return g.tracker.GetRecord() }

// ListWaitRecords returns the registry of the present wait. isRead is false until the process has read it.
func (g *Guard) ListWaitRecords() (records []*registry.Node, isRead bool) {
	if poll := g.getRegistryPoll(); poll != nil {
		return poll.records, poll.records != nil
	}
	return nil, false
}

// ListMissingNodes returns the nodes whose reports the process awaits.
func (g *Guard) ListMissingNodes() []*registry.Node {
	if poll := g.getRegistryPoll(); poll != nil {
		return poll.listMissingNodes()
	}
	return nil
}

// IsWaitingWithoutReports reports whether the store shows a wait that has lasted firstLogDelay, and no running node.
func (g *Guard) IsWaitingWithoutReports() bool {
	poll := g.getRegistryPoll()
	hasReported := func(node *registry.Node) bool {
		return node.State != registry.StateRetired && node.Generation == poll.id
	}
	return poll != nil && poll.isCurrent && g.config.Loop.Now().Sub(poll.startTime) >= firstLogDelay &&
		!slices.ContainsFunc(poll.records, hasReported)
}

// DescribeWait tells an operator why joins wait and what ends that. It is empty unless IsRecovering.
func (g *Guard) DescribeWait() string {
	records, isRead := g.ListWaitRecords()
	switch {
	case !g.IsRecovering():
		return ""
	case !g.tracker.IsRecovering():
		return "The whole store has restarted. Joins wait until the nodes have shown that it was not rolled back." +
			describeMissingNodes(g.ListMissingNodes())
	case !isRead:
		return "The store has lost data. Joins wait until it is reachable and every node has reported its rooms."
	}
	return DescribeWait(g.tracker.GetRecord(), records)
}

// DescribeWait is Guard.DescribeWait for a waiting record and the stored registry.
func DescribeWait(record Record, records []*registry.Node) string {
	text := fmt.Sprintf("The store may have lost data, and joins wait for generation %s.", record.ID)
	missing := ListMissingNodes(records, record.ID)
	text += describeMissingNodes(missing)
	if !record.HasRegistry {
		text += " No process knows every earlier node." +
			" Once each has reported or ended permanently, run `steadycall admin open-generation`."
	} else if len(missing) == 0 {
		text += " Every node has reported, so a gateway that reaches the store opens it."
	}
	return text
}

func describeMissingNodes(missing []*registry.Node) string {
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprintf(" These nodes have not reported their rooms: %s."+
		" Restart or reconnect each, or run `steadycall admin retire NODE` if it has ended permanently.", formatNodes(missing))
}

func formatNodes(nodes []*registry.Node) string {
	var names []string
	for _, node := range nodes[:min(len(nodes), maxNamedCount)] {
		names = append(names, fmt.Sprintf("%q at %s", node.Name, node.Address))
	}
	if len(nodes) > maxNamedCount {
		names = append(names, fmt.Sprintf("and %d more", len(nodes)-maxNamedCount))
	}
	return strings.Join(names, ", ")
}

// AssertWholeRegistry stores an operator's assertion that no node which the store lacks is running.
func (g *Guard) AssertWholeRegistry(done func(error)) {
	if g.wait == nil {
		done(ErrPending)
		return
	}
	g.wait.markRegistryWhole(done)
}

// AcceptEarlierTokens stores an operator's assertion that no access token from before the open generation needs to be refused.
func (g *Guard) AcceptEarlierTokens(done func(error)) {
	g.Execute(store.Transaction{}, func(_ store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		g.updateRecord(g.openRecord.ID, func(record *Record) { record.MinIssueMillis = 0 }, done)
	})
}
