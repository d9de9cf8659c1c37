package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// layerStopTime is how far a layer may fall behind the others before it counts
	// as turned off. A shorter time shortens that stall and mistakes loss for it.
	layerStopTime = 140 * time.Millisecond
	// layerBlockTime is how long an upper layer may wait for repairs before its receivers leave it.
	layerBlockTime = 350 * time.Millisecond
	// Each keyframe costs every receiver of the track, so a large audience gets fewer.
	keyframeInterval         = 1300 * time.Millisecond
	audienceKeyframeInterval = 2600 * time.Millisecond
	// A long chain of the fallback stream is still small enough to replay.
	audienceFallbackInterval = 8 * time.Second
	largeAudienceSize        = 32
	// silenceTime without packets makes a camera's tiles report a paused sender.
	silenceTime = 1500 * time.Millisecond
)

// Audience is the tiles of one event loop that show a track.
type Audience interface {
	// OfferFrame takes a decodable frame, which stays the track's.
	OfferFrame(now eventloop.Time, f *Frame)
	// HandleReset reports that no further frame continues those offered so far.
	HandleReset()
	// HandleLayerChange reports that a layer has started or stopped.
	HandleLayerChange()
	MeasureDemand(now eventloop.Time) Demand
	GetSize() int
	// Prefetch runs stage 0 or 1 for a frame of the given layer; see package prefetch.
	Prefetch(stage, layer int)
}

// Track is one video source of one member.
type Track struct {
	engine *Engine
	ID     protocol.Track
	// Sender is nil while the member has no session.
	Sender      *Uplink
	isPublished bool
	Audience    Audience
	// RemoteDemand is that of the tiles on other event loops.
	RemoteDemand Demand

	Layers [allocator.LayerCount]layer
	// Costs is zero for each layer that is not available.
	Costs      allocator.Costs
	Codec      codec
	packetTime eventloop.Time
	frameTime  eventloop.Time
	// keyframeSize, in bytes, and keyframeTime are those of the lowest layer's latest keyframe.
	keyframeSize int
	keyframeTime eventloop.Time
	lastFrameID  FrameID
	Cache        frameCache

	keyframes keyframe.Scheduler
	// HasKeyframeRequest means that a tile may be waiting for a keyframe.
	HasKeyframeRequest bool
	// PrefetchTime is that of the latest PrefetchKeyframe, or 0.
	PrefetchTime eventloop.Time
}

// Initialize prepares a track that has no sender yet.
func (t *Track) Initialize(engine *Engine, id protocol.Track, audience Audience) {
	// A comparison with a decoded string would cost a cache miss.
	if index := slices.Index(Sources[:], id.Source); index >= 0 {
		id.Source = Sources[index]
	}
	*t = Track{engine: engine, ID: id, Audience: audience, Cache: frameCache{pool: &engine.Pool}}
	t.Cache.maxChainBytes = maxCameraChainBytes
	if t.IsScreen() {
		t.Cache.maxChainBytes = maxScreenChainBytes
	}
	t.keyframes.Interval, t.packetTime = keyframeInterval, engine.Loop.Now()
	t.resetLayers()
}

// GetFrameTime returns when the latest frame was complete.
func (t *Track) GetFrameTime() eventloop.Time { return t.frameTime }

// HasLargeAudience reports whether the track has so many tiles that it gets fewer keyframes.
func (t *Track) HasLargeAudience() bool { return t.getAudienceSize() > largeAudienceSize }

// IsScreen reports whether the track is a screen share.
func (t *Track) IsScreen() bool { return t.ID.Source == protocol.SourceScreen }

func (t *Track) getDefaults() *[allocator.LayerCount]layerDefaults {
	switch t.ID.Source {
	case protocol.SourceScreen:
		return &screenDefaults
	case protocol.SourceFallback:
		return &fallbackDefaults
	default:
		return &cameraDefaults
	}
}

func (t *Track) issueFrameID() FrameID {
	t.lastFrameID++
	return t.lastFrameID
}

// resetLayers forgets the frames and layers of a sender that has stopped or changed.
func (t *Track) resetLayers() {
	for index, defaults := range t.getDefaults() {
		t.Layers[index] = newLayer(defaults)
	}
	now := t.engine.Loop.Now()
	t.Cache.dropChain(now)
	t.Cache.expireFrames(eventloop.Never)
	if t.isPublished {
		t.packetTime = now
	}
	t.Audience.HandleReset()
	t.updateLayers(now)
}

func (t *Track) setPublished(isPublished bool) {
	if isPublished != t.isPublished {
		t.isPublished = isPublished
		t.resetLayers()
	}
}

// IsSilent reports whether the sender sends no video. An idle screen sends none and stays visible.
func (t *Track) IsSilent(now eventloop.Time) bool {
	return (!t.IsScreen() || !t.isPublished) && now.Sub(t.packetTime) > silenceTime ||
		t.Sender != nil && t.Sender.Presence.isOffline
}

// IsStalled reports whether packets have long arrived without yielding a frame.
// Its tiles then pause, so that a slow receiver spends its link on other senders.
func (t *Track) IsStalled(now eventloop.Time) bool {
	return t.Layers[0].IsAvailable && t.Layers[0].getBlockedDuration(now) > silenceTime &&
		now.Sub(t.frameTime) > silenceTime
}

// handlePacket notes a packet of a frame that has not been committed yet.
func (t *Track) handlePacket(now eventloop.Time, stream *VideoStream, info *packetInfo, timestamp int64) {
	if !t.isPublished {
		return
	}
	layer := &t.Layers[info.Layer]
	if layer.blockedTime == 0 || now.Sub(layer.packetTime) > layerBlockTime {
		layer.blockedTime = now
	}
	if layer.stream != stream {
		layer.stream, layer.IsBroken = stream, true
	}
	t.Codec, t.packetTime, layer.packetTime = stream.codec, now, now
	if info.IsKey && !stream.precedesTakeover(timestamp) {
		layer.PendingKeyframeTime = stream.Clock.GetCaptureTime(timestamp)
		t.keyframes.Interval = t.getKeyframeInterval()
		t.keyframes.HandleKeyframeStart(now, 2*t.Sender.getKeyframeRTT()+100*time.Millisecond+t.getScreenTransferTime())
	}
}

// handleUndecodableFrame notes a frame whose references were skipped.
func (t *Track) handleUndecodableFrame(_ eventloop.Time, f *Frame) {
	if f.Temporal == 0 {
		t.Layers[f.Layer].IsBroken = true
	}
}

// handleFrame takes ownership of a decodable frame and offers it to every tile.
func (t *Track) handleFrame(now eventloop.Time, f *Frame) {
	if !t.isPublished {
		t.engine.Pool.putFrame(f)
		return
	}
	layer := &t.Layers[f.Layer]
	maxGap := 400 * time.Millisecond
	if t.IsScreen() {
		maxGap = 5 * time.Second
		skipTime := min(screenDefaults[f.Layer].bitrate.GetDuration(len(f.Data)), maxFrameSkipTime)
		layer.skipEnd = max(layer.skipEnd, now.Add(skipTime))
	}
	layer.measureFrame(f, maxGap)
	wasStalled := t.IsStalled(now)
	layer.blockedTime, layer.IsBroken, t.frameTime = 0, false, now
	if f.IsKey {
		layer.PendingKeyframeTime = 0
	}
	if f.IsKey && f.Layer == 0 {
		t.keyframeSize, t.keyframeTime = len(f.Data), now
	}
	if f.Layer == 0 || !layer.IsAvailable {
		t.updateLayers(now)
	}
	// Paused tiles must resume before f is offered, since a screen's keyframe is soon too old to replay.
	if wasStalled && t.IsScreen() {
		t.Audience.HandleLayerChange()
	}
	t.Cache.addFrame(now, f)
	t.Audience.OfferFrame(now, f)
	t.Cache.discardIfUnused(f)
}

// updateLayers learns from the packets which layers exist. The lowest one that
// arrives is always available, since there is nothing to fall back to.
func (t *Track) updateLayers(now eventloop.Time) {
	hasChanged, hasLower := false, false
	var lowest *VideoStream
	for index := range t.Layers {
		layer := &t.Layers[index]
		stopTime := max(layerStopTime, 4*layer.frameInterval)
		if index == 0 {
			stopTime += time.Second
		}
		isAvailable := layer.stream != nil && t.packetTime.Sub(layer.packetTime) < stopTime
		if t.IsScreen() {
			isAvailable = layer.isScreenLayerRunning(now)
		}
		if hasLower && !layer.IsBroken && !t.IsScreen() &&
			layer.getBlockedDuration(now) > max(layerBlockTime, t.Layers[0].getBlockedDuration(now)+layerStopTime) {
			isAvailable = false
		}
		if hasLower && isAvailable && t.Sender.encodings.isStopped(t, index) {
			isAvailable = false
		}
		// Without a common clock, a switch of layer could move the picture backwards.
		if isAvailable && lowest != nil && !layer.stream.isAlignedWith(lowest) {
			isAvailable = false
		}
		if isAvailable && lowest == nil {
			lowest = layer.stream
		}
		isAvailable = isAvailable || index == 0 && t.Layers[1].stream == nil && t.Layers[2].stream == nil
		hasChanged = hasChanged || isAvailable != layer.IsAvailable
		hasLower = hasLower || isAvailable
		layer.IsAvailable, t.Costs[index] = isAvailable, layer.Costs
		if !isAvailable {
			clear(t.Costs[index][:])
		}
	}
	if hasChanged {
		t.Audience.HandleLayerChange()
	}
}

// FindLayer returns the lowest layer that covers height pixels, or the highest.
func (t *Track) FindLayer(height int) int {
	for index := range t.Layers {
		if t.Layers[index].Height*10 >= height*9 {
			return index
		}
	}
	return len(t.Layers) - 1
}

func (t *Track) getKeyframeInterval() time.Duration {
	switch {
	case t.ID.Source == protocol.SourceFallback && t.Sender.Tracks[cameraTrack].HasLargeAudience():
		return audienceFallbackInterval
	case t.HasLargeAudience():
		return audienceKeyframeInterval
	default:
		return keyframeInterval
	}
}

func (t *Track) handleTick(now eventloop.Time) {
	t.Cache.expireFrames(now)
	if !t.isPublished {
		return
	}
	t.keyframes.Interval = t.getKeyframeInterval()
	t.HasKeyframeRequest = t.HasKeyframeRequest || t.RemoteDemand.Urgency != keyframe.None
	t.updateLayers(now)
	for index := range t.Layers {
		layer := &t.Layers[index]
		t.HasKeyframeRequest = t.HasKeyframeRequest || layer.IsAvailable && t.NeedsKeyframe(now, layer)
	}
}
