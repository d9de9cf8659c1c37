package forwarder

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// relayChunkSize is the bytes of relayed packets that share one allocation.
const relayChunkSize = 64 << 10

// RelayBatch is what one partition of a room sends to all the others on its node.
type RelayBatch = relay.Batch

// The partition indexes of the bridge's batches, and of this partition's own at the bridge.
const (
	bridgeIndex = -1
	ownIndex    = -2
)

// partitionSet joins the partitions of a room whose sessions are on several event
// loops. Each partition is a Room. It broadcasts the packets of its senders that
// are audible or shown elsewhere, and what its own tiles need from the others.
// journal/room-partitions.md compares the alternatives.
type partitionSet struct {
	room *Room
	// isSpread means that other partitions exist. The first partition chooses the speakers, and the others are followers.
	// The bridge to other sections counts as a partition.
	isSpread, isFollower bool
	tickTimer            *eventloop.Timer
	flushTimer           *eventloop.Timer

	entries []relay.Entry
	chunk   []byte
	// activities are sent with the next batch.
	activities []activity.Report
	// sentDemands and sharedDominant are what the other partitions know.
	sentDemands, demands     []ingest.Demand
	hasNewDemands, isTickDue bool
	sharedDominant           protocol.MemberID

	// peerDemands has the latest list of each other partition, and remoteDemands their sum for each track.
	peerDemands   map[int][]ingest.Demand
	remoteDemands map[protocol.Track]ingest.Demand
	// mirrors is in creation order, which keeps outputs deterministic.
	mirrors         []*mirror
	mirrorsByMember map[protocol.MemberID]*mirror
}

// Spread declares that the room has other partitions on this node, which RoomConfig.SendRelay reaches.
// Exactly one of them is not a follower. It must precede SetSections.
func (r *Room) Spread(isFollower bool) {
	if s := &r.partitions; !s.isSpread {
		loop := r.engine.worker.Loop
		*s = partitionSet{
			room: r, isSpread: true, isFollower: isFollower, peerDemands: map[int][]ingest.Demand{},
			remoteDemands: map[protocol.Track]ingest.Demand{}, mirrorsByMember: map[protocol.MemberID]*mirror{},
			tickTimer: loop.NewTimer(s.handleTick), flushTimer: loop.NewTimer(s.flushBatch),
		}
		s.repeatState()
	}
}

// HandleRelay takes a batch from the partition with the given index. One that precedes Spread is ignored.
func (r *Room) HandleRelay(partitionIndex int, batch *RelayBatch) {
	s := &r.partitions
	if !s.isSpread {
		return
	}
	if _, isKnown := s.peerDemands[partitionIndex]; !isKnown {
		s.peerDemands[partitionIndex] = nil
		s.repeatState()
	}
	if batch.IsRemote {
		partitionIndex = bridgeIndex
	} else if bridge := r.sections.bridge; bridge != nil {
		bridge.HandleBatch(partitionIndex, batch)
	}
	if batch.Dominant != 0 {
		s.setDominant(batch.Dominant)
	}
	for index := range batch.Entries {
		s.handleEntry(partitionIndex, &batch.Entries[index])
	}
	if batch.IsTick {
		r.evidence.handlePartitionReport(partitionIndex, batch.Inputs)
	}
	for index := range batch.Reports {
		r.sections.handleReport(&batch.Reports[index])
	}
	r.activity.handleBatch(batch)
	if batch.Demands != nil {
		s.handleDemands(partitionIndex, batch.Demands)
	}
}

// setDominant takes a choice that the other partitions know too.
func (s *partitionSet) setDominant(id protocol.MemberID) {
	s.room.egress.Dominant, s.sharedDominant = id, id
}

// repeatState sends everything that a new partition has missed.
func (s *partitionSet) repeatState() {
	s.hasNewDemands = true
	if !s.isFollower {
		s.sharedDominant = 0
	}
	for _, p := range s.room.participants {
		p.relayState()
	}
	s.scheduleTick()
}

func (s *partitionSet) close() {
	if s.isSpread {
		for len(s.mirrors) > 0 {
			s.removeMirror(s.mirrors[0].memberID)
		}
		s.tickTimer.Stop()
		s.flushTimer.Stop()
	}
}

// scheduleTick reports a new demand without waiting for the next tick.
func (s *partitionSet) scheduleTick() {
	if s.isSpread {
		s.tickTimer.SetNoLaterThan(s.room.engine.worker.Loop.Now())
	}
}

func (s *partitionSet) handleTick() {
	now := s.room.engine.worker.Loop.Now()
	s.tickTimer.SetAt((now + 1).RoundUp(connection.TickInterval))
	for _, m := range s.mirrors {
		m.HandleTick(now)
	}
	s.demands = s.room.egress.AppendRemoteDemands(s.demands[:0], now)
	s.room.sections.completeDemands(now, s.demands)
	slices.SortFunc(s.demands, relay.CompareDemands)
	s.hasNewDemands, s.isTickDue = s.hasNewDemands || !slices.Equal(s.demands, s.sentDemands), s.room.evidence.proof.Ownership != nil
	s.flushBatch()
	s.room.sections.sendReport(now)
}

func (s *partitionSet) handleDemands(partitionIndex int, demands []ingest.Demand) {
	s.peerDemands[partitionIndex] = demands
	for id := range s.remoteDemands {
		s.setRemoteDemand(id, ingest.Demand{})
	}
	clear(s.remoteDemands)
	for _, index := range slices.Sorted(maps.Keys(s.peerDemands)) {
		for _, demand := range s.peerDemands[index] {
			s.setRemoteDemand(demand.ID, demand.Merge(s.remoteDemands[demand.ID]))
		}
	}
	now := s.room.engine.worker.Loop.Now()
	for _, demand := range demands {
		if p := s.room.participantsByMember[demand.ID.MemberID]; p != nil {
			p.extendRelaying(now)
			s.room.egress.FindTrack(demand.ID).HandleRemoteDemand(now)
		}
	}
}

func (s *partitionSet) setRemoteDemand(id protocol.Track, demand ingest.Demand) {
	s.remoteDemands[id] = demand
	if source := s.room.egress.FindTrack(id); source != nil {
		source.RemoteDemand = demand
	}
}

func (s *partitionSet) handleNewTrack(source *ingest.Track) {
	source.RemoteDemand = s.remoteDemands[source.ID]
	s.scheduleTick()
}

// addEntry queues an entry. The timer merges those of one loop pass.
func (s *partitionSet) addEntry(entry relay.Entry) {
	if entry.Packet != nil {
		if len(entry.Packet) > cap(s.chunk)-len(s.chunk) {
			s.chunk = make([]byte, 0, relayChunkSize)
		}
		start := len(s.chunk)
		s.chunk = append(s.chunk, entry.Packet...)
		entry.Packet = slices.Clip(s.chunk[start:])
	}
	s.entries = append(s.entries, entry)
	s.flushTimer.SetNoLaterThan(s.room.engine.worker.Loop.Now())
}

func (s *partitionSet) flushBatch() {
	dominant := s.room.egress.Dominant
	if len(s.entries) == 0 && len(s.activities) == 0 && !s.hasNewDemands && !s.isTickDue && dominant == s.sharedDominant {
		return
	}
	batch := &RelayBatch{Entries: slices.Clone(s.entries), Activities: s.activities, HasRecorder: len(s.room.activity.recorders) > 0}
	clear(s.entries)
	s.entries, s.activities = s.entries[:0], nil
	if s.isTickDue {
		batch.IsTick, batch.Inputs, s.isTickDue = true, s.room.evidence.listInputs(), false
	}
	if s.hasNewDemands {
		s.sentDemands, s.hasNewDemands = append([]ingest.Demand{}, s.demands...), false
		batch.Demands = s.sentDemands
	}
	if dominant != s.sharedDominant {
		batch.Dominant, s.sharedDominant = dominant, dominant
	}
	s.room.config.SendRelay(batch)
	if bridge := s.room.sections.bridge; bridge != nil {
		bridge.HandleBatch(ownIndex, batch)
	}
}
