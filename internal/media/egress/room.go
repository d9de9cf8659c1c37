package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Room holds the receivers of one room on one event loop, and the tracks that they can show.
type Room struct {
	// Dominant is the dominant speaker, or 0.
	Dominant protocol.MemberID
	// OpenTime is the origin of the outgoing timestamps.
	OpenTime eventloop.Time

	engine    *Engine
	epoch     profile.Epoch
	receivers []*Receiver
	// audiences outlive their sender's session while anyone subscribes, so a sender's rejoin keeps every tile.
	audiences      map[protocol.Track]*audience
	handleNewTrack func(source *ingest.Track)
	// batchTimer sends the frames that are held for the receivers, unless audio comes first.
	batchTimer eventloop.Timer
}

// Initialize prepares an empty room. handleNewTrack is called for each track that the room creates.
func (r *Room) Initialize(engine *Engine, epoch profile.Epoch, handleNewTrack func(source *ingest.Track)) {
	*r = Room{
		OpenTime: engine.loop.Now(), engine: engine, epoch: epoch,
		audiences: map[protocol.Track]*audience{}, handleNewTrack: handleNewTrack,
	}
	r.batchTimer = *engine.loop.NewTimer(r.flushBatches)
}

// Close ends a room whose receivers are closed.
func (r *Room) Close() { r.batchTimer.Stop() }

// AcquireTrack returns the track with the given id, for its sender.
func (r *Room) AcquireTrack(id protocol.Track) *ingest.Track { return &r.acquireAudience(id).track }

// FindTrack returns nil for a track that has neither a sender nor a tile.
func (r *Room) FindTrack(id protocol.Track) *ingest.Track {
	if found := r.audiences[id]; found != nil {
		return &found.track
	}
	return nil
}

// VisitShownTracks yields each track that has a tile, in no fixed order.
func (r *Room) VisitShownTracks(yield func(*ingest.Track) bool) {
	for _, shown := range r.audiences {
		if len(shown.streams) > 0 && !yield(&shown.track) {
			return
		}
	}
}

// ReleaseTrack deletes a track unless it has a sender or a tile.
func (r *Room) ReleaseTrack(id protocol.Track) {
	if found := r.audiences[id]; found.track.Sender == nil && len(found.streams) == 0 {
		delete(r.audiences, id)
	}
}

func (r *Room) acquireAudience(id protocol.Track) *audience {
	if r.audiences[id] == nil {
		created := &audience{ready: &r.engine.ready}
		created.track.Initialize(r.engine.ingest, id, created)
		r.audiences[id] = created
		r.handleNewTrack(&created.track)
	}
	return r.audiences[id]
}

// ForwardAudio offers a frame to every receiver, behind the video that is held for it.
func (r *Room) ForwardAudio(now eventloop.Time, source *ingest.Microphone, f *ingest.AudioFrame) {
	r.batchTimer.Stop()
	for receivers := range slices.Chunk(r.receivers, prefetchGroupSize) {
		prefetchSends(receivers, source)
		for _, receiver := range receivers {
			receiver.downlink.flushBatch()
			if receiver.config.MemberID != source.MemberID && receiver.IsReachable && receiver.config.CanSubscribe {
				receiver.audio.forwardFrame(now, source, f)
			}
		}
	}
}

// RemoveAudioSource detaches source from every audio slot.
func (r *Room) RemoveAudioSource(source *ingest.Microphone) {
	for _, receiver := range r.receivers {
		receiver.audio.removeSource(source)
	}
}
