package egress

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// Some pointers in this file are compared with nil only to replace the compiler's nil check, which would read the
// object.

const (
	// prefetchGroupSize is the receivers whose cache misses overlap. The state of a much larger group would not fit the
	// cache.
	prefetchGroupSize = 16
	// A receiver is typically sent burstPacketCount packets at once in a batch, and otherwise pacedPacketCount.
	burstPacketCount = 8
	pacedPacketCount = 2
)

func prefetchStreams(streams []*stream) {
	for _, s := range streams {
		prefetch.Prefix(s, unsafe.Offsetof(s.sentIDs))
	}
}

// prefetchOffers prefetches what offerFrame touches for f.
func prefetchOffers(streams []*stream, f *ingest.Frame) {
	prefetchStreams(streams)
	for _, s := range streams {
		if r := s.receiver; s.layer == f.Layer && r != nil {
			prefetch.Spare(s.queue, 1)
			prefetch.Fields(r, &r.room)
			prefetch.Fields(&r.view, &r.view.slots)
			prefetch.Fields(&r.downlink, &r.downlink.history)
			r.downlink.estimator.PrefetchOutputs()
			prefetch.Prefix(s.tile, unsafe.Offsetof(s.tile.sharp)+unsafe.Offsetof(s.hasPictureLoss))
		}
	}
	for _, s := range streams {
		if s.layer == f.Layer {
			prefetch.Spare(s.view.queuedStreams[:0], len(s.view.queuedStreams)+1)
		}
	}
}

// prefetchSends prefetches what sending their queued frames, and a frame of speaker unless that is nil, touches.
func prefetchSends(receivers []*Receiver, speaker *ingest.Microphone) {
	for stage := range SendStageCount {
		for _, r := range receivers {
			r.prefetchSend(stage, speaker)
		}
	}
}

// SendStageCount is the number of stages for anything that may send; see package prefetch.
const SendStageCount = firstQueueStage + 3

const firstQueueStage = 3

// prefetchSend runs one stage of prefetchSends.
func (r *Receiver) prefetchSend(stage int, speaker *ingest.Microphone) {
	if stage > 0 {
		r.output.Prefetch(stage-1, false)
	}
	switch {
	case r == nil:
	case stage == 0:
		prefetch.Fields(r, &r.downlink.repair.packets)
		r.downlink.estimator.PrefetchOutputs()
		for index := range r.audio.slots {
			slot := &r.audio.slots[index]
			prefetch.Fields(slot, &slot.timeline)
		}
	case stage == 1:
		r.downlink.prefetchHistory()
		prefetch.Slice(r.view.queuedStreams)
	case stage == 2:
		prefetchStreams(r.view.queuedStreams)
	default:
		for _, s := range r.view.queuedStreams {
			if len(s.queue) > 0 && s.slot != nil {
				s.prefetchQueue(stage - firstQueueStage)
			}
		}
	}
	if speaker != nil && stage > 0 {
		r.audio.prefetchSlot(stage-1, speaker)
	}
}

// prefetchHistory prefetches the records of the next packets, and those that a duplicate would be chosen from.
func (d *downlink) prefetchHistory() {
	next, packetCount := d.history.GetNextSequence(), int64(pacedPacketCount)
	if d.batch.isEnabled {
		packetCount = burstPacketCount
	}
	d.history.PrefetchNext(int(packetCount))
	prefetch.Ring(d.repair.packets[:], next, packetCount)
	prefetch.Slice(d.repair.video)
	if d.needsRedundancy() && d.fill.GetBacklog(d.receiver.engine.loop.Now()) <= 0 {
		prefetch.Ring(d.repair.packets[:], next-redundancySpan/2, redundancySpan/2)
		prefetch.Slice(d.receiver.view.slots)
	}
}

// prefetchSlot follows the pointers from the slot of source to the storage of its next packet.
func (a *audioSlots) prefetchSlot(stage int, source *ingest.Microphone) {
	index := a.findSlot(source)
	if index < 0 {
		return
	}
	slot := &a.slots[index]
	getNextPacket := func() *audioPacket { return &slot.packets[(slot.highestSequence+1)%ingest.AudioHistorySize] }
	switch stage {
	case 0:
		prefetch.Fields(&slot.timeline, &slot.packets)
	case 1:
		prefetch.Object(getNextPacket())
	case 2:
		prefetch.Slice(getNextPacket().data)
	}
}

// prefetchQueue follows the pointers from the stream to the data of its first queued frame.
func (s *stream) prefetchQueue(stage int) {
	switch slot := s.slot; stage {
	case 0:
		prefetch.Object(&s.queue[0])
		prefetch.Prefix(s.tile, unsafe.Offsetof(s.tile.sharp))
		prefetch.Prefix(s.track, unsafe.Offsetof(s.track.Sender))
		prefetch.Prefix(slot, unsafe.Offsetof(slot.transportSequences))
	case 1:
		prefetch.Object(s.queue[0].Frame)
		prefetch.Object(&slot.transportSequences[(slot.sequence+1)%slotHistorySize])
		prefetch.Object(&s.receiver.view.slots[slot.index])
	case 2:
		f := s.queue[0].Frame
		prefetch.Object(&s.sentIDs[f.ID%sentWindow])
		prefetch.Object(&s.sentIDs[f.References[0]%sentWindow])
		if engine := s.receiver.engine; f.PrefetchTime != engine.loop.Now() {
			f.PrefetchTime = engine.loop.Now()
			prefetch.Slice(f.Data[:min(len(f.Data), burstPacketCount*ingest.MaxPayloadSize)])
			prefetch.Target(f.Codec)
		}
	}
}

// PrefetchFeedback runs one of SendStageCount stages for an RTCP packet.
func (r *Receiver) PrefetchFeedback(stage int) {
	if r == nil {
		return
	}
	d := &r.downlink
	d.estimator.PrefetchModel(stage)
	// Feedback rarely makes a batched receiver send.
	if stage == 0 || !d.batch.isEnabled {
		r.prefetchSend(stage, nil)
	}
	if stage == 1 {
		d.history.PrefetchInFlight()
		start := d.history.GetFlightStart()
		prefetch.Ring(d.repair.packets[:], start, d.history.GetNextSequence()-start)
	}
}

// PrefetchTick runs one of SendStageCount stages for a tick. isFull means that the tick
// sends a beacon and calls AllocateLayers.
func (r *Receiver) PrefetchTick(stage int, isFull bool) {
	if stage == 0 || !r.downlink.batch.isEnabled {
		r.prefetchSend(stage, nil)
	} else if isFull {
		r.output.Prefetch(stage-1, false)
	}
	switch {
	case !isFull:
	case stage == 1:
		r.downlink.history.PrefetchNext(1)
		prefetch.Slice(r.view.streams)
		prefetch.Slice(r.view.tiles)
		prefetch.Slice(r.view.states)
		prefetch.Slice(r.view.allocation.order)
		prefetch.Slice(r.view.allocation.tiles)
		prefetch.Object(r.room)
	case stage == 2:
		prefetchStreams(r.view.streams)
		for _, t := range r.view.tiles {
			prefetch.Prefix(t, unsafe.Offsetof(t.sharp))
		}
	case stage == 3:
		for _, s := range r.view.streams {
			prefetch.Object(s.track)
			prefetch.Prefix(s.slot, 1)
		}
	}
}

// Prefetch implements ingest.Audience.
func (a *audience) Prefetch(stage, layer int) {
	streams := a.streams[:min(len(a.streams), prefetchGroupSize)]
	if stage == 0 {
		prefetch.Slice(streams)
	} else if a.streamCounts[layer] > 0 {
		prefetchStreams(streams)
	}
}
