package forwarder

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// relayChunkSize is the bytes of relayed packets that share one allocation.
const relayChunkSize = 64 << 10

// RelayBatch is what one partition of a room sends to all the others. It is
// immutable once sent, so they may read it on any thread.
type RelayBatch struct {
	entries []relayEntry
	// demands replaces the partition's previous list, unless it is nil. It is in track order.
	demands []ingest.Demand
	// dominant is 0 unless the dominant speaker has changed.
	dominant protocol.MemberID
	// isTick marks the batch that each partition sends every connection.TickInterval, with the inputs of its senders.
	isTick bool
	inputs []memberInput
}

// relayEntry holds the state of a sender, one of its decrypted RTP packets, or neither if its relaying has ended.
type relayEntry struct {
	memberID protocol.MemberID
	state    *ingest.SenderState
	packet   []byte
	// arrivalTime is when packet reached the host.
	arrivalTime eventloop.Time
}

// VisitArrivals calls visit with the time at which each of the batch's packets reached the host.
func (b *RelayBatch) VisitArrivals(visit func(arrivalTime eventloop.Time)) {
	for index := range b.entries {
		if entry := &b.entries[index]; entry.packet != nil {
			visit(entry.arrivalTime)
		}
	}
}

// relay joins the partitions of a room whose sessions are on several event
// loops. Each partition is a Room. It broadcasts the packets of its senders that
// are audible or shown elsewhere, and what its own tiles need from the others.
// journal/room-partitions.md compares the alternatives.
type relay struct {
	room *Room
	// isSpread means that other partitions exist. The first partition chooses the speakers, and the others are followers.
	isSpread, isFollower bool
	tickTimer            *eventloop.Timer
	flushTimer           *eventloop.Timer

	entries []relayEntry
	chunk   []byte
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

// Spread declares that the room has other partitions, which RoomConfig.SendRelay reaches.
// Exactly one of them is not a follower.
func (r *Room) Spread(isFollower bool) {
	if relay := &r.relay; !relay.isSpread {
		*relay = newRelay(r, isFollower)
		relay.tickTimer, relay.flushTimer = r.engine.worker.Loop.NewTimer(relay.handleTick), r.engine.worker.Loop.NewTimer(relay.flushBatch)
		relay.repeatState()
	}
}

func newRelay(room *Room, isFollower bool) relay {
	return relay{
		room: room, isSpread: true, isFollower: isFollower,
		peerDemands: map[int][]ingest.Demand{}, remoteDemands: map[protocol.Track]ingest.Demand{}, mirrorsByMember: map[protocol.MemberID]*mirror{},
	}
}

// HandleRelay takes a batch from the partition with the given index. One that precedes Spread is ignored.
func (r *Room) HandleRelay(partitionIndex int, batch *RelayBatch) {
	relay := &r.relay
	if !relay.isSpread {
		return
	}
	if _, isKnown := relay.peerDemands[partitionIndex]; !isKnown {
		relay.peerDemands[partitionIndex] = nil
		relay.repeatState()
	}
	if batch.dominant != 0 {
		r.egress.Dominant, relay.sharedDominant = batch.dominant, batch.dominant
	}
	for index := range batch.entries {
		relay.handleEntry(partitionIndex, &batch.entries[index])
	}
	if batch.isTick {
		r.evidence.handlePartitionReport(partitionIndex, batch.inputs)
	}
	if batch.demands != nil {
		relay.handleDemands(partitionIndex, batch.demands)
	}
}

// repeatState sends everything that a new partition has missed.
func (r *relay) repeatState() {
	r.hasNewDemands = true
	if !r.isFollower {
		r.sharedDominant = 0
	}
	for _, p := range r.room.participants {
		p.relayState()
	}
	r.scheduleTick()
}

func (r *relay) close() {
	if r.isSpread {
		for len(r.mirrors) > 0 {
			r.removeMirror(r.mirrors[0].memberID)
		}
		r.tickTimer.Stop()
		r.flushTimer.Stop()
	}
}

// scheduleTick reports a new demand without waiting for the next tick.
func (r *relay) scheduleTick() {
	if r.isSpread {
		r.tickTimer.SetNoLaterThan(r.room.engine.worker.Loop.Now())
	}
}

func (r *relay) handleTick() {
	now := r.room.engine.worker.Loop.Now()
	r.tickTimer.SetAt((now + 1).RoundUp(connection.TickInterval))
	for _, m := range r.mirrors {
		m.HandleTick(now)
	}
	r.demands = r.room.egress.AppendRemoteDemands(r.demands[:0], now)
	slices.SortFunc(r.demands, func(first, second ingest.Demand) int {
		return cmp.Or(cmp.Compare(first.ID.MemberID, second.ID.MemberID), cmp.Compare(first.ID.Source, second.ID.Source))
	})
	r.hasNewDemands, r.isTickDue = r.hasNewDemands || !slices.Equal(r.demands, r.sentDemands), r.room.evidence.proof.Ownership != nil
	r.flushBatch()
}

func (r *relay) handleDemands(partitionIndex int, demands []ingest.Demand) {
	r.peerDemands[partitionIndex] = demands
	for id := range r.remoteDemands {
		r.setRemoteDemand(id, ingest.Demand{})
	}
	clear(r.remoteDemands)
	for _, index := range slices.Sorted(maps.Keys(r.peerDemands)) {
		for _, demand := range r.peerDemands[index] {
			r.setRemoteDemand(demand.ID, demand.Merge(r.remoteDemands[demand.ID]))
		}
	}
	now := r.room.engine.worker.Loop.Now()
	for _, demand := range demands {
		if p := r.room.participantsByMember[demand.ID.MemberID]; p != nil {
			p.extendRelaying(now)
			r.room.egress.FindTrack(demand.ID).RequestKeyframe(now, demand.Urgency)
		}
	}
}

func (r *relay) setRemoteDemand(id protocol.Track, demand ingest.Demand) {
	r.remoteDemands[id] = demand
	if source := r.room.egress.FindTrack(id); source != nil {
		source.RemoteDemand = demand
	}
}

func (r *relay) handleNewTrack(source *ingest.Track) {
	source.RemoteDemand = r.remoteDemands[source.ID]
	r.scheduleTick()
}

// addEntry queues an entry. The timer merges those of one loop pass.
func (r *relay) addEntry(entry relayEntry) {
	if entry.packet != nil {
		if len(entry.packet) > cap(r.chunk)-len(r.chunk) {
			r.chunk = make([]byte, 0, relayChunkSize)
		}
		start := len(r.chunk)
		r.chunk = append(r.chunk, entry.packet...)
		entry.packet = slices.Clip(r.chunk[start:])
	}
	r.entries = append(r.entries, entry)
	r.flushTimer.SetNoLaterThan(r.room.engine.worker.Loop.Now())
}

func (r *relay) flushBatch() {
	dominant := r.room.egress.Dominant
	if len(r.entries) == 0 && !r.hasNewDemands && !r.isTickDue && dominant == r.sharedDominant {
		return
	}
	batch := &RelayBatch{entries: slices.Clone(r.entries)}
	clear(r.entries)
	r.entries = r.entries[:0]
	if r.isTickDue {
		batch.isTick, batch.inputs, r.isTickDue = true, r.room.evidence.listInputs(), false
	}
	if r.hasNewDemands {
		r.sentDemands, r.hasNewDemands = append([]ingest.Demand{}, r.demands...), false
		batch.demands = r.sentDemands
	}
	if dominant != r.sharedDominant {
		batch.dominant, r.sharedDominant = dominant, dominant
	}
	r.room.config.SendRelay(batch)
}
