package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	allocationInterval = 200 * time.Millisecond
	// demandHeadroom lets a node's demand grow between two allocations, unless the budget is short.
	demandHeadroom = 2
	// minEntryFraction of the entries remains for messages during a surge of joins.
	minEntryFraction = 0.5
)

// allocateDataBudget divides the store's budget for data messages among the nodes, by their reported demand.
// Each node follows the latest heartbeat of any gateway, and all gateways hear the same demands.
func (g *Gateway) allocateDataBudget() {
	if g.loop.Now().Sub(g.allocationTime) < allocationInterval {
		return
	}
	g.allocationTime = g.loop.Now()
	entries, bytes, entryFraction := make([]float64, len(g.linkList)), make([]float64, len(g.linkList)), 1.0
	for index, link := range g.linkList {
		if !link.isDown {
			entries[index], bytes[index] = link.dataDemand.Entries, link.dataDemand.Bytes
			entryFraction -= link.dataDemand.Joins
		}
	}
	entries, bytes = divideBudget(entries, max(entryFraction, minEntryFraction)), divideBudget(bytes, 1)
	for index, link := range g.linkList {
		link.peer.DataShare = wire.DataShare{Entries: entries[index], Bytes: bytes[index]}
	}
}

// divideBudget returns a limit for each of demands, by max-min fairness. The demands within their limits sum to at
// most budget. A node without demand gets an even share, so that its first messages do not wait for an allocation.
func divideBudget(demands []float64, budget float64) (limits []float64) {
	level, remaining := budget, budget
	for index, demand := range slices.Sorted(slices.Values(demands)) {
		if level = remaining / float64(len(demands)-index); demand > level {
			break
		}
		remaining -= demand
	}
	evenShare := budget / float64(len(demands))
	for _, demand := range demands {
		limits = append(limits, min(level, evenShare+demandHeadroom*demand))
	}
	return limits
}
