// Package cleanup keeps the store bounded. Each node scans a share of the rooms. It deletes those that have been
// released for roster.Retention, and adopts those that have lost owner and clients, whose members then time out.
//
// Invariants:
//   - A room with an owner or an exposure record is never deleted. One with an active revocation keeps that and its header.
//   - Retention is measured on this node's clock, never against a time that another host wrote.
//   - An owner's silence adopts no room. Its denial does, and so does its absence from the registry.
package cleanup

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Interval separates the stepCount steps in which a node scans its share of the rooms. The steps
	// also sample the store's health, so it must be well under the timeout of members.
	Interval  = 5 * time.Second
	stepCount = 12
	// orphanAge is how long a room whose owner is gone waits for its own clients to recover it.
	orphanAge = time.Minute
	// maxRepairCount bounds the rooms that one step claims to repair their headers. More load the store after a long upgrade.
	maxRepairCount = 50
)

// Registry is the node's view of its cell.
type Registry interface {
	GetNode(address string) *registry.Node
	GetRingShare() (first, last uint64)
	GetPeerRingShare(address string) (first, last uint64)
}

// Config is the environment of a Scanner.
type Config struct {
	Loop     *eventloop.Loop
	Logger   *slog.Logger
	Store    store.Store
	Network  wire.Network
	Registry Registry
	// Address is that of this node.
	Address   string
	ListPeers func() []*liveness.Peer
	// GetStoreTime returns a lower bound of the store's clock.
	GetStoreTime func() storeclock.Time
	// IsHeld reports whether this node owns room, or stands by for it.
	IsHeld func(room string) bool
	// TrackRetirement follows the process with grant from now on, and reports whether it is known to be retired.
	TrackRetirement func(grant roster.Grant) bool
	// Locate starts a lookup, which may claim the room.
	Locate func(request *wire.Locate)
}

// Scanner scans one node's share of the rooms.
type Scanner struct {
	config   Config
	step     int
	rooms    roster.RoomLister
	releases releaseTracker
	// queriedOwners holds, by room, the owners that the latest step has asked.
	queriedOwners map[string]roster.Grant
}

// Start returns a Scanner that takes one step every Interval.
func Start(config Config) *Scanner {
	s := &Scanner{
		config: config, rooms: roster.RoomLister{Store: config.Store},
		// The first step follows from the wall clock, so that a restarted node continues its scan.
		step:     int(uint64(config.Loop.GetWallTime()) / uint64(Interval) % stepCount),
		releases: releaseTracker{loop: config.Loop, observations: map[string]releaseObservation{}},
	}
	config.Loop.RunEvery(roster.Retention, s.releases.removeStaleObservations)
	config.Loop.RunEvery(Interval, s.runStep)
	return s
}

func (s *Scanner) runStep() {
	s.step = (s.step + 1) % stepCount
	s.queriedOwners = map[string]roster.Grant{}
	s.scanShare(s.config.Registry.GetRingShare())
	// A peer that cannot reach the store stays registered, and so keeps its share.
	for _, peer := range s.config.ListPeers() {
		if peer.Load.IsStoreIsolated && s.config.Registry.GetNode(peer.Address) != nil {
			s.scanShare(s.config.Registry.GetPeerRingShare(peer.Address))
		}
	}
}

func (s *Scanner) scanShare(first, last uint64) {
	bucketCount := getBucket(last) + 1 - getBucket(first)
	start, end := getBucket(first)+bucketCount*s.step/stepCount, getBucket(first)+bucketCount*(s.step+1)/stepCount
	// In a large cluster the range of most steps is empty, and the read only samples the store's health.
	handleRooms := func(headers []roster.Header, expiries map[string]storeclock.Time, err error) {
		if err != nil {
			s.config.Logger.Warn("room scan failed", "error", err)
		}
		s.cleanRooms(headers, expiries)
	}
	s.rooms.ListRooms(start, end, handleRooms)
}

// getBucket returns the bucket of rooms at a position of the ring.
func getBucket(position uint64) int { return int(position / (1 << 64 / schema.BucketCount)) }

func (s *Scanner) cleanRooms(headers []roster.Header, removalExpiries map[string]storeclock.Time) {
	var expired, exposed []roster.Header
	// unrecorded keeps the rooms whose header does not account for their Removals.
	unrecorded := maps.Clone(removalExpiries)
	expiryClock := s.config.GetStoreTime()
	for _, header := range headers {
		isRecorded := removalExpiries[header.Room] <= header.RemovalExpiry
		if isRecorded || header.Owner.Address != "" {
			delete(unrecorded, header.Room)
		}
		switch {
		case header.Owner.Address != "":
			if s.config.Loop.Now().Sub(header.WriteTime).Abs() > orphanAge {
				s.adoptIfOrphaned(header)
			}
		case !header.Exposure.IsEmpty():
			exposed = append(exposed, header)
		case !isRecorded, header.HasActiveRemovals(expiryClock) && header.TrimmedVersion == header.Version:
		case s.releases.observeHeader(header) >= roster.Retention:
			expired = append(expired, header)
		}
	}
	s.deleteRooms(expired, expiryClock)
	s.adoptExposedRooms(exposed)
	// An owner rewrites the header, and deletes the expired Removals.
	for _, name := range slices.Sorted(maps.Keys(unrecorded))[:min(len(unrecorded), maxRepairCount)] {
		s.config.Locate(&wire.Locate{Room: name, IsAdmitted: true})
	}
}

// adoptIfOrphaned claims a room whose owner is not registered, or denies holding it. After a failure the next scan
// repeats it.
func (s *Scanner) adoptIfOrphaned(header roster.Header) {
	isOwner := func(node *registry.Node) bool {
		return node != nil && node.State == registry.StateActive && node.Incarnation == header.Owner.Incarnation
	}
	checkOwner := func(node *registry.Node, err error) {
		switch {
		case err != nil:
		case !isOwner(node):
			s.adoptRoom(header.Room, header.Owner.Epoch)
		case node.Address != s.config.Address:
			// A rollback of the store, or a claim that timed out and committed, names an owner that does not know of the room.
			s.queriedOwners[header.Room] = header.Owner
			s.config.Network.Send(node.Address, &wire.Envelope{Query: &wire.Query{Room: header.Room}})
		case !s.config.IsHeld(header.Room):
			s.adoptRoom(header.Room, header.Owner.Epoch)
		}
	}
	if node := s.config.Registry.GetNode(header.Owner.Address); isOwner(node) {
		checkOwner(node, nil)
	} else {
		registry.ReadNode(s.config.Store, header.Owner.Address, checkOwner)
	}
}

// HandleHolding takes the answer to a Query of the scan. An owner's silence proves nothing.
func (s *Scanner) HandleHolding(address string, holding *wire.Holding) {
	if owner := s.queriedOwners[holding.Room]; owner.Address == address && holding.Owner.Address == "" {
		delete(s.queriedOwners, holding.Room)
		s.adoptRoom(holding.Room, owner.Epoch)
	}
}

func (s *Scanner) adoptRoom(name string, lostEpoch profile.Epoch) {
	s.config.Locate(&wire.Locate{Room: name, LostEpoch: lostEpoch, IsAdmitted: true, HasNoJoin: true})
}

// deleteRooms deletes one room at a time, apart from its revocations at clockTime. After a failure the next scan finds the rest.
func (s *Scanner) deleteRooms(headers []roster.Header, clockTime storeclock.Time) {
	if len(headers) == 0 {
		return
	}
	deleteRoom := roster.DeleteRoom
	if headers[0].HasActiveRemovals(clockTime) {
		deleteRoom = roster.TrimRoom
	}
	deleteRoom(s.config.Store, headers[0], func(err error) {
		if err == nil {
			s.deleteRooms(headers[1:], clockTime)
		}
	})
}

// releaseTracker measures how long released rooms stay unchanged. A header's WriteTime cannot tell that, because it
// is on another host's clock.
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

// adoptExposedRooms claims the released rooms of headers in which an owner could end a record:
// its node is retired, or is registered and may answer a dismissal.
func (s *Scanner) adoptExposedRooms(headers []roster.Header) {
	adoptedCount := 0
	for _, header := range headers {
		isSettled := len(header.Exposure.Records) == 0
		for _, record := range header.Exposure.Records {
			isRetired := s.config.TrackRetirement(record.Grant)
			isSettled = isSettled || isRetired || s.config.Registry.GetNode(record.Grant.Address) != nil
		}
		if isSettled && adoptedCount < maxRepairCount {
			adoptedCount++
			s.adoptRoom(header.Room, header.Owner.Epoch)
		}
	}
}
