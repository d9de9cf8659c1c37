package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Each node scans its share of the rooms in cleanupStepCount steps. The steps
	// also sample the store's health, so cleanupInterval must be well under memberTimeout.
	cleanupInterval  = 5 * time.Second
	cleanupStepCount = 12
	// orphanAge is how long a room whose owner is gone waits for its own clients to recover it.
	orphanAge = time.Minute
	// maxRepairCount bounds the rooms that one step claims to repair their headers. More load the store after a long upgrade.
	maxRepairCount = 50
)

// startCleanup keeps the store bounded. It deletes rooms that have been empty for
// roster.Retention, and adopts those that lost owner and clients, whose members then time out.
func (n *Node) startCleanup() {
	// The first step follows from the wall clock, so that a restarted node continues its scan.
	step := int(uint64(n.loop.GetWallTime()) / uint64(cleanupInterval) % cleanupStepCount)
	releases := &releaseTracker{loop: n.loop, observations: map[string]releaseObservation{}}
	n.loop.RunEvery(roster.Retention, releases.removeStaleObservations)
	n.loop.RunEvery(cleanupInterval, func() {
		step = (step + 1) % cleanupStepCount
		n.queriedOwners = map[string]roster.Grant{}
		scanShare := func(first, last uint64) {
			bucketCount := getBucket(last) + 1 - getBucket(first)
			start, end := getBucket(first)+bucketCount*step/cleanupStepCount, getBucket(first)+bucketCount*(step+1)/cleanupStepCount
			// In a large cluster the range of most steps is empty, and the read only samples the store's health.
			roster.ListRooms(n.store, start, end, func(headers []roster.Header, removalExpiries map[string]storeclock.Time, err error) {
				if err != nil {
					n.logger.Warn("room scan failed", "error", err)
				}
				n.cleanRooms(headers, removalExpiries, releases)
			})
		}
		scanShare(n.registry.GetRingShare())
		// A peer that cannot reach the store stays registered, and so keeps its share.
		for _, peer := range n.monitor.ListPeers() {
			if peer.Load.IsStoreIsolated && n.registry.GetNode(peer.Address) != nil {
				scanShare(n.registry.GetPeerRingShare(peer.Address))
			}
		}
	})
}

// getBucket returns the bucket of rooms at a position of the ring.
func getBucket(position uint64) int { return int(position / (1 << 64 / schema.BucketCount)) }

func (n *Node) cleanRooms(headers []roster.Header, removalExpiries map[string]storeclock.Time, releases *releaseTracker) {
	var expired, exposed []roster.Header
	// unrecorded keeps the rooms whose header does not account for their Removals.
	unrecorded := maps.Clone(removalExpiries)
	expiryClock := n.clock.GetLowerBound()
	for _, header := range headers {
		isRecorded := removalExpiries[header.Room] <= header.RemovalExpiry
		if isRecorded || header.Owner.Address != "" {
			delete(unrecorded, header.Room)
		}
		switch {
		case header.Owner.Address != "":
			if n.loop.Now().Sub(header.WriteTime).Abs() > orphanAge {
				n.adoptIfOrphaned(header)
			}
		case !header.Exposure.IsEmpty():
			exposed = append(exposed, header)
		case !isRecorded, header.HasActiveRemovals(expiryClock):
		case releases.observeHeader(header) >= roster.Retention:
			expired = append(expired, header)
		}
	}
	n.deleteRooms(expired)
	n.adoptExposedRooms(exposed)
	// An owner rewrites the header, and deletes the expired Removals.
	for _, name := range slices.Sorted(maps.Keys(unrecorded))[:min(len(unrecorded), maxRepairCount)] {
		n.handleLocate("", &wire.Locate{Room: name, IsAdmitted: true})
	}
}

// adoptIfOrphaned claims a room whose owner is not registered, or denies holding it. After a failure the next scan repeats it.
func (n *Node) adoptIfOrphaned(header roster.Header) {
	isOwner := func(node *registry.Node) bool {
		return node != nil && node.State == registry.StateActive && node.Incarnation == header.Owner.Incarnation
	}
	checkOwner := func(node *registry.Node, err error) {
		switch {
		case err != nil:
		case !isOwner(node):
			n.adoptRoom(header.Room, header.Owner.Epoch)
		case node.Address != n.self.Address:
			// A rollback of the store, or a claim that timed out and committed, names an owner that does not know of the room.
			n.queriedOwners[header.Room] = header.Owner
			n.send(node.Address, &wire.Envelope{Query: &wire.Query{Room: header.Room}})
		case n.getKnownOwner(header.Room).Address == "":
			n.adoptRoom(header.Room, header.Owner.Epoch)
		}
	}
	if node := n.registry.GetNode(header.Owner.Address); isOwner(node) {
		checkOwner(node, nil)
	} else {
		registry.ReadNode(n.store, header.Owner.Address, checkOwner)
	}
}

// handleOwnerHolding takes the answer to a Query of the scan. An owner's silence proves nothing.
func (n *Node) handleOwnerHolding(address string, holding *wire.Holding) {
	if owner := n.queriedOwners[holding.Room]; owner.Address == address && holding.Owner.Address == "" {
		delete(n.queriedOwners, holding.Room)
		n.adoptRoom(holding.Room, owner.Epoch)
	}
}

func (n *Node) adoptRoom(name string, lostEpoch profile.Epoch) {
	n.handleLocate("", &wire.Locate{Room: name, LostEpoch: lostEpoch, IsAdmitted: true, HasNoJoin: true})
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

// releaseTracker measures how long released rooms stay unchanged. A header's WriteTime cannot tell that, because it is on another host's clock.
type releaseTracker struct {
	loop         *eventloop.Loop
	observations map[string]releaseObservation
}

// releaseObservation is the period in which a room's header had writeTime.
type releaseObservation struct{ writeTime, firstTime, lastTime eventloop.Time }

// observeHeader returns the time since the first call with an equal header.
func (t *releaseTracker) observeHeader(header roster.Header) time.Duration {
	observed := t.observations[header.Room]
	if observed.writeTime != header.WriteTime {
		observed = releaseObservation{writeTime: header.WriteTime, firstTime: t.loop.Now()}
	}
	observed.lastTime = t.loop.Now()
	t.observations[header.Room] = observed
	return observed.lastTime.Sub(observed.firstTime)
}

func (t *releaseTracker) removeStaleObservations() {
	maps.DeleteFunc(t.observations, func(_ string, observed releaseObservation) bool {
		return t.loop.Now().Sub(observed.lastTime) > roster.Retention
	})
}
