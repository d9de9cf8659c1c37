package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Engine holds what the receivers of one event loop share.
type Engine struct {
	*connection.Worker

	ingest   *ingest.Engine
	ready    readyList
	Delivery transmit.DeliveryMonitor

	// Scratch space, valid within one call.
	parityFrames []parity.Frame
}

// NewEngine returns an engine that sends the frames of source.
func NewEngine(source *ingest.Engine) *Engine {
	e := &Engine{Worker: source.Worker, ingest: source}
	e.ready.timer = e.Loop.NewTimer(e.ready.sendPackets)
	return e
}

// Room holds the receivers of one room on one event loop, and the tracks that they can show.
// Its owner sets the exported fields.
type Room struct {
	// Dominant is the dominant speaker, or 0.
	Dominant protocol.MemberID
	// IsVideoStopped means that a new owner has the room.
	IsVideoStopped bool
	// HasPreviousOwnerExited means that the room was taken from a process that can send no more.
	HasPreviousOwnerExited bool
	// Ownership is that of the latest beacon.Proof.
	Ownership []beacon.Term

	engine    *Engine
	receivers []*Receiver
	// tracks outlive their sender's session while anyone subscribes, so a sender's rejoin keeps every tile.
	tracks         map[protocol.Track]*track
	handleNewTrack func(source *ingest.Track)
	// batchTimer sends the frames that are held for the receivers, unless audio comes first.
	batchTimer eventloop.Timer
}

// Initialize prepares an empty room. handleNewTrack is called for each track that the room creates.
func (r *Room) Initialize(engine *Engine, handleNewTrack func(source *ingest.Track)) {
	*r = Room{engine: engine, tracks: map[protocol.Track]*track{}, handleNewTrack: handleNewTrack}
	r.batchTimer = *engine.Loop.NewTimer(r.flushBatches)
}

// Close ends a room whose receivers are closed.
func (r *Room) Close() { r.batchTimer.Stop() }

// AcquireSenderTracks returns the tracks of a member, for its uplink or mirror.
func (r *Room) AcquireSenderTracks(memberID protocol.MemberID) (tracks [len(ingest.TrackSources)]*ingest.Track) {
	for index, source := range ingest.TrackSources {
		tracks[index] = &r.acquireTrack(protocol.Track{MemberID: memberID, Source: source}).Track
	}
	return tracks
}

// ReleaseSenderTracks follows the closing of the member's uplink or mirror.
func (r *Room) ReleaseSenderTracks(memberID protocol.MemberID) {
	for _, source := range ingest.TrackSources {
		if found := r.tracks[protocol.Track{MemberID: memberID, Source: source}]; found != nil {
			r.releaseTrack(found)
		}
	}
}

// FindTrack returns nil for a track that has neither a sender nor a tile.
func (r *Room) FindTrack(id protocol.Track) *ingest.Track {
	if found := r.tracks[id]; found != nil {
		return &found.Track
	}
	return nil
}

// AppendRemoteDemands appends, in no fixed order, the demand for each shown track whose sender is in another partition.
func (r *Room) AppendRemoteDemands(demands []ingest.Demand, now eventloop.Time) []ingest.Demand {
	for _, source := range r.tracks {
		if len(source.tiles) > 0 && !source.HasLocalSender() {
			demand := source.MeasureDemand(now)
			demand.NeedsChain = source.NeedsChain(now)
			demands, source.HasKeyframeRequest = append(demands, demand), demand.Urgency != keyframe.None
		}
	}
	return demands
}

func (r *Room) acquireTrack(id protocol.Track) *track {
	if r.tracks[id] == nil {
		created := &track{room: r, detachedPositions: map[protocol.MemberID]frames.Position{}}
		created.Initialize(r.engine.ingest, id, created)
		r.tracks[id] = created
		r.handleNewTrack(&created.Track)
	}
	return r.tracks[id]
}

func (r *Room) releaseTrack(source *track) {
	if source.Sender == nil && len(source.tiles) == 0 {
		delete(r.tracks, source.ID)
	}
}

// ForwardAudio offers a frame to every receiver, behind the video that is held for it.
func (r *Room) ForwardAudio(now eventloop.Time, source *ingest.Microphone, f *ingest.AudioFrame) {
	r.batchTimer.Stop()
	for receivers := range slices.Chunk(r.receivers, prefetchGroupSize) {
		prefetchSends(receivers, source)
		for _, receiver := range receivers {
			receiver.downlink.flushBatch()
			if receiver.canHear(source) {
				receiver.audio.ForwardFrame(now, source, f)
			}
		}
	}
}

// RemoveAudioSource detaches source from every audio slot.
func (r *Room) RemoveAudioSource(source *ingest.Microphone) {
	for _, receiver := range r.receivers {
		receiver.audio.RemoveSource(source)
	}
}
