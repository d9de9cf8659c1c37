package egress

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// Some pointers in this file are compared with nil only to replace the compiler's nil check, which would read the object.

const (
	// prefetchGroupSize is the receivers whose cache misses overlap. The sends to a larger group would evict the state of its last ones.
	prefetchGroupSize = 6
	// burstPacketCount is the packets that a receiver is typically sent at once.
	burstPacketCount = 8
	// reportedPacketCount is the packets that one feedback packet typically reports.
	reportedPacketCount = 24
)

// These are the leading bytes of a tile that an offer, a send and an allocation touch.
const (
	tileOfferSize      = unsafe.Offsetof(tile{}.deadlineState)
	tileSendSize       = unsafe.Offsetof(tile{}.fallbackState) + unsafe.Offsetof(fallbackState{}.coverUntil)
	tileAllocationSize = unsafe.Offsetof(tile{}.sentIDs)
)

func prefetchTiles(tiles []*tile, size uintptr) {
	for _, t := range tiles {
		prefetch.Prefix(t, size)
	}
}

// prefetchOffers prefetches what OfferFrame touches for f.
func prefetchOffers(tiles []*tile, f *frames.Frame) {
	prefetchTiles(tiles, tileOfferSize)
	for _, t := range tiles {
		if t.layer == f.Layer && (f.Temporal <= t.target.Temporal || t.isFallback()) {
			t.prefetchOffer()
		}
	}
}

// prefetchOffer follows the pointers from a tile that accepts a frame.
func (t *tile) prefetchOffer() {
	if r := t.receiver; r != nil {
		prefetch.Spare(t.queue, 1)
		prefetch.Prefix(t.parent, 1)
		prefetch.Prefix(r, 1)
		prefetch.Object(&r.Shedding)
		prefetch.Fields(&r.view, &r.view.slots)
		prefetch.Fields(&r.downlink.receiver, &r.downlink.Demand)
		r.downlink.Estimator.PrefetchQueueDelay()
	}
}

// prefetchSendState is stage 0 of everything that sends to r.
func (r *Receiver) prefetchSendState() {
	if r != nil {
		prefetch.Fields(r, &r.SizeLimits)
		prefetch.Fields(&r.view, &r.view.sharpSlots)
		prefetch.Fields(&r.downlink.upgradeTime, &r.downlink.StallBudget)
		r.audio.PrefetchResends()
		r.downlink.Estimator.PrefetchOutputs()
	}
}

// prefetchSends prefetches what sending their queued frames, and a frame of
// speaker unless that is nil, touches. Each loop is one stage; see package prefetch.
func prefetchSends(receivers []*Receiver, speaker *ingest.Microphone) {
	for _, r := range receivers {
		r.prefetchSendState()
		if speaker != nil && r != nil {
			r.audio.PrefetchFrame(0, speaker)
		}
	}
	for _, r := range receivers {
		d := &r.downlink
		r.output.Prefetch(0, false)
		d.PrefetchRecords(min(2+len(r.view.pending)+r.view.queuedBytes/frames.MaxPayloadSize, 2*burstPacketCount))
		if !d.batch.isEnabled {
			d.prefetchRepairs()
		}
		prefetch.Slice(r.view.pending)
		if r.view.queuedBytes > 0 {
			prefetch.Prefix(r.room, unsafe.Offsetof(r.room.engine))
		}
		if speaker != nil {
			r.audio.PrefetchFrame(1, speaker)
		}
	}
	for _, r := range receivers {
		r.output.Prefetch(1, false)
		prefetchTiles(r.view.pending, tileSendSize)
		if !r.downlink.batch.isEnabled {
			r.audio.PrefetchSources()
		}
		if speaker != nil {
			r.audio.PrefetchFrame(2, speaker)
		}
	}
	for stage := range tileQueueStageCount {
		for _, r := range receivers {
			r.output.Prefetch(2+stage, false)
			for _, t := range r.view.pending {
				if len(t.queue) > 0 && t.slot != nil {
					t.prefetchQueue(stage)
				}
			}
		}
	}
}

// prefetchRepairs is stage 1 for the retransmissions, parity and duplicates of an unbatched receiver.
func (d *downlink) prefetchRepairs() {
	r := d.receiver
	prefetch.Slice(d.repair.video)
	prefetch.Slice(d.parity.sequences)
	r.audio.PrefetchSlots()
	if d.Probe.ID != 0 || d.IsLimited() && d.Fill.GetBacklog(r.engine.Loop.Now()) == 0 {
		prefetch.Ring(d.Packets[:], d.History.GetNextSequence()-redundancySpan/2, redundancySpan/2)
		prefetch.Slice(r.view.slots)
	}
}

const tileQueueStageCount = 3

// prefetchQueue follows the pointers from the tile to the data of its first queued frame.
func (t *tile) prefetchQueue(stage int) {
	switch slot := t.slot; stage {
	case 0:
		prefetch.Object(&t.queue[0])
		prefetch.Prefix(t.track, unsafe.Offsetof(t.track.Track)+unsafe.Offsetof(t.track.Cache))
		prefetch.Object(slot)
		prefetch.Prefix(t.parent, unsafe.Offsetof(t.progress))
		prefetch.Prefix(t.fallback, unsafe.Offsetof(t.paused))
	case 1:
		t.queue[0].Frame.PrefetchFields()
		slot.PrefetchNext()
		prefetch.Object(&t.receiver.view.slots[slot.Index])
	case 2:
		f := t.queue[0].Frame
		prefetch.Object(&t.sentIDs[f.ID%sentWindow])
		prefetch.Object(&t.sentIDs[f.References[0]%sentWindow])
		if engine := t.receiver.engine; f.PrefetchTime != engine.Loop.Now() {
			f.PrefetchTime = engine.Loop.Now()
			prefetch.Slice(f.Data[:min(len(f.Data), burstPacketCount*frames.MaxPayloadSize)])
			prefetch.Target(f.Codec)
		}
	}
}

// PrefetchOffer implements ingest.Audience.
func (t *track) PrefetchOffer(stage, layer int) {
	switch tiles := t.tiles[:min(len(t.tiles), prefetchGroupSize)]; {
	case stage == 0:
		prefetch.Slice(tiles)
	case t.tileCounts[layer] > 0:
		prefetchTiles(tiles, tileOfferSize)
	}
}

// PrefetchState is stage 0 of a tick.
func (r *Receiver) PrefetchState() {
	prefetch.Fields(r, &r.downlink.Estimator)
	r.audio.PrefetchResends()
	r.downlink.Estimator.PrefetchOutputs()
}

// PrefetchFeedback runs one stage, of 0 to 2, for imminent transport feedback.
func (r *Receiver) PrefetchFeedback(stage int) {
	d := &r.downlink
	switch stage {
	case 0:
		r.PrefetchState()
		d.Estimator.PrefetchModel(0, 0)
	case 1:
		start := d.History.GetFlightStart()
		count := min(d.History.GetNextSequence()-start, reportedPacketCount)
		d.Estimator.PrefetchModel(1, int(count))
		d.History.PrefetchInFlight()
		prefetch.Ring(d.Packets[:], start, count)
		r.audio.PrefetchSlots()
		prefetch.Slice(r.view.slots)
	case 2:
		previous, start := -1, d.History.GetFlightStart()
		for sequence := start; sequence < min(d.History.GetNextSequence(), start+reportedPacketCount); sequence++ {
			if record := &d.Packets[uint64(sequence)%transmit.HistorySize]; record.Kind == transmit.KindVideo && int(record.Slot) != previous {
				previous = int(record.Slot)
				slot := r.view.slots[previous]
				prefetch.Prefix(slot, unsafe.Offsetof(slot.Numbering))
			}
		}
	}
}

// PrefetchAllocation runs one stage, of 0 to 2, for an imminent allocation.
func (r *Receiver) PrefetchAllocation(stage int) {
	switch v := &r.view; stage {
	case 0:
		prefetch.Slice(v.tiles)
		prefetch.Slice(v.states)
		prefetch.Slice(v.allocation.order)
		prefetch.Slice(v.allocation.tiles)
		r.audio.PrefetchSlots()
	case 1:
		prefetchTiles(v.tiles, tileAllocationSize)
		r.audio.PrefetchSources()
	case 2:
		for _, t := range v.tiles {
			if source := t.track; source != nil {
				source.PrefetchHeader()
				source.PrefetchLayers()
			}
			prefetch.Prefix(t.fallback, tileAllocationSize)
		}
	}
}
