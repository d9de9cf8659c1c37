package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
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
		step = (step + 1) % cleanupStepCount
		first, last := n.registry.GetRingShare()
		getBucket := func(position uint64) int { return int(position / (1 << 64 / schema.BucketCount)) }
		bucketCount := getBucket(last) + 1 - getBucket(first)
		start, end := getBucket(first)+bucketCount*step/cleanupStepCount, getBucket(first)+bucketCount*(step+1)/cleanupStepCount
		// In a large cluster the range of most steps is empty, and the read only samples the store's health.
		roster.ListHeaders(n.store, start, end, func(headers []roster.Header, err error) {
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
		switch age := n.loop.Now().Sub(header.WriteTime); {
		case header.Owner.Address == "":
			if age > roster.Retention {
				expired = append(expired, header)
			}
		case age > orphanAge:
			n.adoptIfOrphaned(header)
		}
	}
	n.deleteRooms(expired)
}

// adoptIfOrphaned claims a room whose owner is not registered. After a failure the next scan repeats it.
func (n *Node) adoptIfOrphaned(header roster.Header) {
	isOwner := func(node *registry.Node) bool { return node != nil && node.Incarnation == header.Owner.Incarnation }
	if isOwner(n.registry.GetNode(header.Owner.Address)) {
		return
	}
	registry.ReadNode(n.store, header.Owner.Address, func(node *registry.Node, err error) {
		if err == nil && !isOwner(node) {
			n.handleLocate("", &wire.Locate{Room: header.Room, LostEpoch: header.Owner.Epoch, IsAdmitted: true, HasNoJoin: true})
		}
	})
}

// deleteRooms deletes one room at a time. After a failure the next scan finds the rest.
func (n *Node) deleteRooms(headers []roster.Header) {
	if len(headers) == 0 {
		return
	}
	roster.DeleteRoom(n.store, headers[0], func(err error) {
		if err == nil {
			n.deleteRooms(headers[1:])
		}
	})
}
