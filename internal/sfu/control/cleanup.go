package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// Each node scans its share of the rooms in cleanupStepCount steps. The steps
	// also sample the store's health, so cleanupInterval must be well under memberTimeout.
	cleanupInterval  = 5 * time.Second
	cleanupStepCount = 12
	// orphanAge is how long a room whose owner is gone waits for its own clients to recover it.
	orphanAge = time.Minute
)

// startCleanup keeps the store bounded. It deletes rooms that have been empty for
// roster.Retention, and adopts those that lost owner and clients, whose members then time out.
func (n *Node) startCleanup() {
	step := 0
	n.loop.RunEvery(cleanupInterval, func() {
		nodes := n.registry.ListNodes()
		index := slices.IndexFunc(nodes, func(node *registry.Node) bool { return node.Address == n.self.Address })
		step = (step + 1) % cleanupStepCount
		getBucket := func(part int) int { return part * schema.BucketCount / (max(1, len(nodes)) * cleanupStepCount) }
		part := max(0, index)*cleanupStepCount + step
		roster.ListHeaders(n.store, getBucket(part), max(getBucket(part)+1, getBucket(part+1)), func(headers []roster.Header, err error) {
			if err != nil {
				n.logger.Warn("room scan failed", "error", err)
			}
			n.cleanRooms(headers)
		})
	})
}

func (n *Node) cleanRooms(headers []roster.Header) {
	var expired []roster.Header
	for _, header := range headers {
		age, owner := n.loop.Now().Sub(header.WriteTime), n.registry.GetNode(header.Owner.Address)
		switch {
		case header.Owner.Address == "":
			if age > roster.Retention {
				expired = append(expired, header)
			}
		case age > orphanAge && (owner == nil || owner.Incarnation != header.Owner.Incarnation):
			n.handleLocate("", &wire.Locate{Room: header.Room, LostEpoch: header.Owner.Epoch, IsAdmitted: true})
		}
	}
	n.deleteRooms(expired)
}

// deleteRooms deletes one room at a time. After a failure the next scan finds the rest.
func (n *Node) deleteRooms(headers []roster.Header) {
	if len(headers) == 0 {
		return
	}
	n.store.Execute(roster.NewDeleteTransaction(headers[0]), func(_ store.Result, err error) {
		if err == nil {
			n.deleteRooms(headers[1:])
		}
	})
}
