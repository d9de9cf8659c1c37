package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/sizelimit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// layerStopTime is how far a layer may fall behind the others before it counts
	// as turned off. A shorter time shortens that stall and mistakes loss for it.
	layerStopTime = 140 * time.Millisecond
	// LayerBlockTime is how long an upper layer may wait for repairs before its receivers leave it.
	LayerBlockTime = 350 * time.Millisecond
	// Each keyframe costs every receiver of the track, so a large audience gets fewer.
	keyframeInterval         = 1300 * time.Millisecond
	audienceKeyframeInterval = 2200 * time.Millisecond
	// A long chain of the fallback stream is still small enough to replay.
	audienceFallbackInterval = 8 * time.Second
	largeAudienceSize        = 32
	// SilenceTime without packets makes a camera's tiles report a paused sender.
	SilenceTime = 1500 * time.Millisecond
)

// Audience is the tiles of one event loop that show a track.
type Audience interface {
	// OfferFrame takes each decodable frame, which the track's cache owns.
	OfferFrame(now eventloop.Time, f *frames.Frame)
	// HandleChainStart precedes the offer of a keyframe of the lowest layer, and any allocation that it causes.
	HandleChainStart()
	// HandleCachedFrame reports that a frame of layer has entered the cache without an offer.
	HandleCachedFrame(layer int)
	// HandleReset reports that the track's frames and clocks are no longer valid.
	HandleReset()
	// HandleLayerChange reports that a layer has become available or has stopped.
	HandleLayerChange()
	CountTiles() int
	MeasureDemand(now eventloop.Time) Demand
	// PrefetchOffer runs stage 0 or 1 for an imminent OfferFrame of layer; see package prefetch.
	PrefetchOffer(stage, layer int)
}

// Track is one video source of one member. It caches the frames and offers each to its audience.
type Track struct {
	engine   *Engine
	audience Audience
	// Sender is nil while the member has no session.
	Sender      *Uplink
	isPublished bool
	// isScreen and isFallback follow ID.Source, whose bytes would be a cache miss.
	isScreen, isFallback bool
	// HasKeyframeRequest means that a tile may be waiting for a keyframe.
	HasKeyframeRequest bool
	PacketTime         eventloop.Time
	FrameTime          eventloop.Time
	// MinFrameAge is the lowest recent age of an arriving frame, of any layer.
	MinFrameAge time.Duration
	LastFrameID frames.ID
	Codec       frames.Codec
	ID          protocol.Track

	Cache frames.Cache

	// Costs is zero for each layer that is not available.
	Costs  allocator.Costs
	Layers [allocator.LayerCount]layer

	// RemoteDemand is that of the tiles in the room's other partitions. The relay sets it.
	RemoteDemand Demand

	// HasOldChain means that the cached chain starts with a frame that IsCached, which a previous owner may have forwarded.
	HasOldChain bool
	// CachedFrameTime is the arrival of the latest frame that IsCached, or 0.
	CachedFrameTime eventloop.Time
	// originTimestamp is that of a mirrored screen's latest picture at its sender's node, or 0. copiedTimestamp was
	// so for that copy. The stream's clock cannot tell, since sender reports advance it.
	originTimestamp, copiedTimestamp uint32
	sendDelay                        sendDelay

	keyframes keyframe.Scheduler
	// PrefetchTime is that of the latest PrefetchKeyframe, or 0.
	PrefetchTime eventloop.Time
	// unansweredCount is the requests since a screen's latest packet or new tile, of which the latest was at requestTime.
	unansweredCount int
	requestTime     eventloop.Time
	chainExchange
}

// Initialize prepares a track without a sender.
func (t *Track) Initialize(engine *Engine, id protocol.Track, audience Audience) {
	*t = Track{engine: engine, audience: audience, ID: id, Cache: frames.Cache{Pool: &engine.Pool}}
	t.isScreen, t.isFallback = id.Source == protocol.SourceScreen, id.Source == protocol.SourceFallback
	t.keyframes.Interval, t.Cache.IsScreen = keyframeInterval, t.IsScreen()
	t.resetLayers()
}

// HandleNewTile restarts the prompt keyframe requests to a screen.
func (t *Track) HandleNewTile() { t.unansweredCount = 0 }

// IsPublished reports whether the sender has turned the source on.
func (t *Track) IsPublished() bool { return t.isPublished }

// IsScreen reports whether the track is a screen share.
func (t *Track) IsScreen() bool { return t.isScreen }

func (t *Track) getDefaults() *[allocator.LayerCount]profile.DefaultLayer {
	if t.IsScreen() {
		return &profile.ScreenDefaults
	}
	if t.IsFallback() {
		return &profile.FallbackDefaults
	}
	return &profile.CameraDefaults
}

func (t *Track) issueFrameID() frames.ID {
	t.LastFrameID++
	return t.LastFrameID
}

// resetLayers forgets the frames and layers of a sender that has stopped or changed.
func (t *Track) resetLayers() {
	for index, defaults := range t.getDefaults() {
		t.Layers[index] = newLayer(defaults)
	}
	now := t.engine.Loop.Now()
	t.Cache.RecycleFrames(now)
	t.PacketTime, t.unansweredCount, t.chainCopy = now, 0, nil
	t.audience.HandleReset()
	t.updateLayers(now)
}

// IsSilent reports whether the sender sends no video. An idle screen sends none and stays visible.
// A member without a session may be about to get one, so its tracks have SilenceTime to start.
func (t *Track) IsSilent(now eventloop.Time) bool {
	if t.Sender != nil && (!t.isPublished || t.Sender.client.Presence.IsOffline) {
		return true
	}
	return (!t.IsScreen() || !t.isPublished) && now.Sub(t.PacketTime) > SilenceTime
}

// IsStalled reports whether packets have long arrived without yielding a frame.
// Its tiles then pause, so that a slow receiver spends its link on other senders.
func (t *Track) IsStalled(now eventloop.Time) bool {
	return t.Layers[0].IsAvailable && t.Layers[0].getBlockedDuration(now) > SilenceTime && now.Sub(t.FrameTime) > SilenceTime
}

// HandlePacket notes a packet of a frame that has not been committed yet.
func (t *Track) handlePacket(now eventloop.Time, stream *VideoStream, info *frames.PacketInfo) {
	if !t.isPublished {
		return
	}
	layer := &t.Layers[info.Layer]
	if layer.blockedTime == 0 || now.Sub(layer.PacketTime) > LayerBlockTime {
		layer.blockedTime = now
	}
	if layer.stream != stream {
		layer.stream, layer.IsBroken = stream, true
	}
	t.Codec, t.PacketTime, layer.PacketTime = stream.codec, now, now
	if info.IsKey {
		t.keyframes.HandleKeyframeStart(now, 2*t.Sender.getKeyframeRTT()+100*time.Millisecond+t.getScreenTransferTime())
	}
}

// handleUndecodableFrame notes a frame whose references were skipped.
func (t *Track) handleUndecodableFrame(_ eventloop.Time, f *frames.Frame) {
	// An upper temporal layer's frame may follow one that the encoder dropped. No repair is awaited then, and no keyframe needed.
	if layer := &t.Layers[f.Layer]; f.Temporal == 0 {
		layer.IsBroken = true
	} else if !layer.IsBroken {
		layer.blockedTime = 0
	}
}

// HandleFrame takes ownership of a decodable frame and offers it to every tile.
func (t *Track) handleFrame(now eventloop.Time, f *frames.Frame) {
	if !t.isPublished {
		t.engine.Pool.PutFrame(f)
		return
	}
	if f.IsCached {
		t.handleCachedFrame(now, f)
		return
	}
	layer := &t.Layers[f.Layer]
	maxGap := 400 * time.Millisecond
	if t.IsScreen() {
		maxGap = 5 * time.Second
		layer.skipEndTime = max(layer.skipEndTime, now.Add(min(profile.ScreenDefaults[f.Layer].Bitrate.GetDuration(len(f.Data)), maxFrameSkipTime)))
	}
	layer.measureFrame(f, maxGap)
	t.MinFrameAge = min(now.Sub(f.CaptureTime), t.MinFrameAge+now.Sub(t.FrameTime)/2)
	layer.blockedTime, layer.IsBroken, t.FrameTime = 0, false, now
	if f.IsKey && f.Layer == 0 {
		t.HasOldChain = false
		t.audience.HandleChainStart()
	}
	if f.Layer == 0 || !layer.IsAvailable {
		t.updateLayers(now)
	}
	t.Cache.AddFrame(now, f)
	t.audience.OfferFrame(now, f)
	t.Cache.DiscardIfUnused(f)
}

// updateLayers learns from the packets which layers exist. The lowest one that
// arrives is always available, since there is nothing to fall back to.
func (t *Track) updateLayers(now eventloop.Time) {
	hasChanged, hasLower := false, false
	for index := range t.Layers {
		layer := &t.Layers[index]
		stopTime := max(layerStopTime, 4*layer.frameInterval)
		if index == 0 {
			stopTime += time.Second
		}
		isAvailable := layer.stream != nil && t.PacketTime.Sub(layer.PacketTime) < stopTime
		if t.IsScreen() {
			isAvailable = layer.isScreenLayerRunning(now) && (index != 1 || !t.LacksLastPicture(now, index))
		}
		if hasLower && !layer.IsBroken && !t.IsScreen() && layer.getBlockedDuration(now) > max(LayerBlockTime, t.Layers[0].getBlockedDuration(now)+layerStopTime) {
			isAvailable = false
		}
		if hasLower && isAvailable && t.Sender.encodings.isLayerStopped(t, index) {
			isAvailable = false
		}
		// Without a sender report, its timestamps would misorder a layer among the frames of the fallback stream.
		if hasLower && isAvailable && !layer.stream.Clock.HasReport && t.HasFallback(now) {
			isAvailable = false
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
		t.audience.HandleLayerChange()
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

func (t *Track) handleTick(now eventloop.Time) {
	t.Cache.ExpireFrames(now)
	if !t.isPublished {
		return
	}
	if t.Sender.client.Presence.IsUnreachable {
		t.unansweredCount = 0
	}
	t.keyframes.Interval = keyframeInterval
	t.HasKeyframeRequest = t.HasKeyframeRequest || t.getRemoteDemand().Urgency != keyframe.None || t.needsNewChain(now)
	if t.IsFallback() && t.Sender.tracks[0].HasLargeAudience() {
		t.keyframes.Interval = audienceFallbackInterval
	} else if t.HasLargeAudience() {
		t.keyframes.Interval = audienceKeyframeInterval
	}
	t.limitIdleCosts(now)
	t.updateLayers(now)
	for index := range t.Layers {
		layer := &t.Layers[index]
		t.HasKeyframeRequest = t.HasKeyframeRequest || layer.IsAvailable && t.NeedsKeyframe(now, layer)
	}
}

// awaitsPackets reports whether a camera has had no frame, or a layer has waited for a repair, for sizelimit.MinSizeLossSpan.
func (t *Track) awaitsPackets(now eventloop.Time) bool {
	isWaiting := !t.IsScreen() && t.Sender.encodings.isCameraLayerActive(0) && now.Sub(t.FrameTime) > sizelimit.MinSizeLossSpan
	for index := range t.Layers {
		isWaiting = isWaiting || !t.Sender.encodings.isLayerStopped(t, index) && t.Layers[index].getBlockedDuration(now) > sizelimit.MinSizeLossSpan
	}
	return t.isPublished && isWaiting
}
