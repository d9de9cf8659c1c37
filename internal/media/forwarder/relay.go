package forwarder

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// relayChunkSize is the bytes of relayed packets that share one allocation.
const relayChunkSize = 64 << 10

// firstOutageDelay is how long a partition of newcomers keeps to its senders' keyframe budgets. The partitions that
// open during a burst of joins then share keyframes. One that a takeover has opened does not wait. A longer delay
// would let the video deadline of the first members pass.
const firstOutageDelay = 1800 * time.Millisecond

// relay joins the partitions of a room whose sessions are on several event loops, of one
// node or more. Each partition is a Room. It broadcasts the packets of its senders that
// are audible or shown elsewhere, and what its own tiles need from the others.
// journal/room-partitions.md compares the alternatives.
type relay struct {
	room *Room
	// isSpread means that other partitions exist. The first partition of each section reports to the other sections.
	// That of section 0 chooses the speakers, and all other partitions are followers.
	isSpread, isFirstPartition, isFollower bool
	tickTimer                              *eventloop.Timer
	flushTimer                             *eventloop.Timer

	entries []RelayEntry
	chunk   []byte
	isTick  bool
	// repeatTime is when the state is next repeated for other sections, whose connections can lose batches.
	repeatTime eventloop.Time
	// sentDemands and sharedDominant are what the other partitions know.
	sentDemands, demands []ingest.Demand
	hasNewDemands        bool
	sharedDominant       protocol.MemberID

	// ownerEpochs is RelayEntry.OwnerEpochs. Batches share it, so it is replaced and never modified.
	ownerEpochs map[int]profile.Epoch
	// peers is in the order of their first batches.
	peers     []*relayPeer
	peersByID map[PartitionID]*relayPeer
	// remoteDemands has the sum of the peers' demands for each track.
	remoteDemands map[protocol.Track]ingest.Demand
	isMergeDue    bool
	// senderCount is the number of this partition's senders that are relayed.
	senderCount int
	// mirrors is in creation order, which keeps outputs deterministic.
	mirrors         []*mirror
	mirrorsByMember map[protocol.MemberID]*mirror
}

// Spread declares that the room has other partitions, which RoomConfig.SendRelay reaches.
// isFirstPartition holds for one in each section. Call it again whenever SendRelay reaches others.
func (r *Room) Spread(isFirstPartition bool, sections []Section) {
	relay := &r.relay
	if !relay.isSpread {
		*relay = newRelay(r, isFirstPartition)
		relay.tickTimer = r.engine.loop.NewTimer(relay.handleTick)
		relay.flushTimer = r.engine.loop.NewTimer(relay.flushBatch)
	}
	now := r.engine.loop.Now()
	r.evidence.sections.setSections(now, sections, r.config.Epoch > 1 && now.Sub(r.egress.OpenTime) < discoveryPeriod)
	relay.ownerEpochs = make(map[int]profile.Epoch, len(sections))
	for _, section := range sections {
		relay.ownerEpochs[section.Index] = section.Epoch
	}
	relay.repeatState()
}

func newRelay(room *Room, isFirstPartition bool) relay {
	return relay{
		room: room, isSpread: true, isFirstPartition: isFirstPartition,
		isFollower: !isFirstPartition || room.config.Section != 0,
		peersByID:  map[PartitionID]*relayPeer{}, remoteDemands: map[protocol.Track]ingest.Demand{},
		mirrorsByMember: map[protocol.MemberID]*mirror{},
	}
}

// HandleRelay takes a batch from another partition. One that precedes Spread is ignored.
// clockOffset is this node's time less that of the batch's source.
func (r *Room) HandleRelay(batch *RelayBatch, clockOffset time.Duration) {
	relay := &r.relay
	if !relay.isSpread {
		return
	}
	peer := relay.openPeer(batch.Source)
	peer.clockOffset, peer.sendTime = clockOffset, batch.SendTime.Add(clockOffset)
	if now := r.engine.loop.Now(); !relay.isOwnSection(peer) && peer.queue.addBatch(now, peer.sendTime) {
		r.engine.relayCongestionEndTime = now.Add(congestionHoldTime)
	}
	// After a takeover, only a follower may know the dominant speaker.
	if batch.Dominant != 0 && (batch.IsLeader || r.egress.Dominant == 0) {
		r.egress.Dominant, relay.sharedDominant = batch.Dominant, batch.Dominant
		if !relay.isFollower {
			r.speakers.timer.SetNoLaterThan(r.engine.loop.Now())
		}
	}
	for index := range batch.Entries {
		relay.handleEntry(peer, &batch.Entries[index])
	}
	if batch.IsTick && !relay.isTooLate(peer) {
		r.evidence.handlePartitionReport(peer, batch)
	}
	if batch.HasDemands {
		relay.handleDemands(peer, batch.Demands)
	}
}

// repeatState sends everything that a new partition has missed.
func (r *relay) repeatState() {
	r.hasNewDemands, r.sharedDominant = true, 0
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
		r.tickTimer.SetNoLaterThan(r.room.engine.loop.Now())
	}
}

func (r *relay) handleTick() {
	now := r.room.engine.loop.Now()
	r.tickTimer.SetAt((now + 1).RoundUp(ingest.TickInterval))
	if now >= r.repeatTime {
		r.repeatTime = now.Add(stateTicks * ingest.TickInterval)
		r.removeExpired(now)
		if len(r.room.evidence.sections) > 0 {
			r.hasNewDemands, r.sharedDominant = true, 0
		}
	}
	if r.isMergeDue {
		r.mergeDemands()
	}
	for _, m := range r.mirrors {
		m.uplink.HandleMirrorTick(now)
	}
	r.demands = r.demands[:0]
	canReportOutage := r.room.takeoverTime != 0 || now.Sub(r.room.egress.OpenTime) > firstOutageDelay
	for source := range r.room.egress.VisitShownTracks {
		if r.room.participantsByMember[source.ID.MemberID] == nil {
			demand := source.MeasureRelayedDemand(now, canReportOutage)
			r.demands, source.HasKeyframeRequest = append(r.demands, demand), demand.Urgency != keyframe.None
		}
	}
	slices.SortFunc(r.demands, func(first, second ingest.Demand) int {
		return cmp.Or(cmp.Compare(first.ID.MemberID, second.ID.MemberID), cmp.Compare(first.ID.Source, second.ID.Source))
	})
	r.hasNewDemands = r.hasNewDemands || !slices.Equal(r.demands, r.sentDemands)
	r.isTick = true
	r.flushBatch()
}

// handleDemands applies a higher demand at once. A lower one waits for the next tick, because a merge reads every peer.
func (r *relay) handleDemands(peer *relayPeer, demands []ingest.Demand) {
	if !slices.Equal(peer.demands, demands) {
		peer.demands, r.isMergeDue = demands, true
		for _, demand := range demands {
			previous := r.remoteDemands[demand.ID]
			demand.TileCount = max(demand.TileCount-previous.TileCount, 0)
			r.setRemoteDemand(demand.ID, demand.Merge(previous))
		}
	}
	now := r.room.engine.loop.Now()
	for _, demand := range demands {
		if sender := r.room.participantsByMember[demand.ID.MemberID]; sender != nil {
			sender.extendRelaying(now)
			r.room.egress.FindTrack(demand.ID).RequestKeyframe(now, demand.Urgency)
		}
	}
}

func (r *relay) mergeDemands() {
	r.isMergeDue = false
	for id := range r.remoteDemands {
		r.setRemoteDemand(id, ingest.Demand{})
	}
	clear(r.remoteDemands)
	for _, peer := range r.peers {
		for _, demand := range peer.demands {
			r.remoteDemands[demand.ID] = demand.Merge(r.remoteDemands[demand.ID])
		}
	}
	for id, demand := range r.remoteDemands {
		r.setRemoteDemand(id, demand)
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
func (r *relay) addEntry(entry RelayEntry) {
	if entry.Packet != nil {
		if len(entry.Packet) > cap(r.chunk)-len(r.chunk) {
			r.chunk = make([]byte, 0, relayChunkSize)
		}
		start := len(r.chunk)
		r.chunk = append(r.chunk, entry.Packet...)
		entry.Packet = slices.Clip(r.chunk[start:])
	}
	r.entries = append(r.entries, entry)
	flushTime := r.room.engine.loop.Now()
	if len(r.room.evidence.sections) > 0 {
		flushTime = r.room.engine.getRelayFlushTime()
	}
	r.flushTimer.SetNoLaterThan(flushTime)
}

func (r *relay) flushBatch() {
	config, dominant := &r.room.config, r.room.egress.Dominant
	if len(r.entries) == 0 && !r.isTick && dominant == r.sharedDominant {
		return
	}
	batch := &RelayBatch{
		Source: PartitionID{config.Section, config.Epoch, config.WorkerIndex}, SendTime: r.room.engine.loop.Now(),
		Entries: slices.Clone(r.entries), IsTick: r.isTick, IsLeader: !r.isFollower,
	}
	clear(r.entries)
	r.entries, r.isTick = r.entries[:0], false
	if batch.IsTick {
		batch.VideoInputs, batch.AudioInputs = r.room.evidence.listInputs()
		if r.isFirstPartition && len(r.room.evidence.sections) > 0 {
			batch.Report = r.room.evidence.newSectionReport(batch.SendTime)
		}
	}
	if r.hasNewDemands {
		r.sentDemands, r.hasNewDemands = slices.Clone(r.demands), false
		batch.Demands, batch.HasDemands = r.sentDemands, true
	}
	if dominant != r.sharedDominant {
		batch.Dominant, r.sharedDominant = dominant, dominant
	}
	config.SendRelay(batch)
}
