package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A frame of largeFrameSize bytes gets maxKeyframeTransferTime to complete before it is requested again.
	largeFrameSize          = 16 << 10
	maxKeyframeTransferTime = time.Second
	// maxRequestSilence without a packet from a sender stops its requests, since it may have moved to a new owner.
	maxRequestSilence = 80 * time.Millisecond
)

// getKeyframeRTT bounds the round trip by which requests are timed. One that was measured across a stall of this node
// would block them for seconds.
func (u *Uplink) getKeyframeRTT() time.Duration {
	const maxRTT = 700 * time.Millisecond
	return min(u.config.Downlink.GetRTT(), maxRTT)
}

// RequestKeyframe notes the need of one tile or partition. A poll reads every
// tile, so a need that cannot be served yet waits for the sender's next tick.
func (t *Track) RequestKeyframe(now eventloop.Time, urgency keyframe.Urgency) {
	if urgency == keyframe.None {
		return
	}
	t.HasKeyframeRequest = true
	if t.Sender != nil && (t.Audience.GetSize() <= largeAudienceSize || t.canRequestKeyframe(now, urgency)) {
		t.Sender.PollKeyframeRequest(now)
	}
}

// PrefetchKeyframe requests a keyframe for a tile that will exist within two round trips, and can then start from
// the cache. It does nothing unless an upgrade could be requested at once.
func (t *Track) PrefetchKeyframe(now eventloop.Time) {
	if t.Sender == nil || t.HasLargeAudience() {
		return
	}
	t.PrefetchTime = now
	t.RequestKeyframe(now, keyframe.Upgrade)
}

// PollKeyframeRequest merges the needs of all tiles, of every track, into at most one request.
func (u *Uplink) PollKeyframeRequest(now eventloop.Time) {
	if u.config.Session == nil || !u.config.Session.CanRequestKeyframe(now) {
		return
	}
	// A tick sets the screen's limit before it asks for the keyframe.
	if screen := u.Tracks[screenTrack]; screen.isPublished && screen.HasKeyframeRequest &&
		(now != u.tickTime || u.tickCount == 0) {
		return
	}
	var storage [len(u.Tracks)]uint32
	ssrcs, isLimited := storage[:0], false
	for index, source := range u.Tracks {
		layerIndex, isDue := source.pollKeyframeNeed(now)
		if !isDue {
			continue
		}
		if stream := cmp.Or(source.Layers[layerIndex].stream, u.streams[index][0]); stream != nil {
			ssrcs, isLimited = append(ssrcs, stream.ssrc), isLimited || source.isLimited(now)
			source.keyframes.HandleRequestSent(now, u.getKeyframeRTT()+source.getScreenTransferTime())
		}
	}
	if len(ssrcs) == 0 {
		return
	}
	if isLimited {
		u.Requests.HandleRequestSent(now)
	}
	u.engine.Counters.KeyframeRequests++
	if senderSSRC := u.config.Epoch.GetRTCPSSRC(); len(ssrcs) == 1 {
		u.sendRTCP(rtppacket.AppendPLI(u.engine.rtcp[:0], senderSSRC, ssrcs[0]))
	} else {
		u.firSequence++
		u.sendRTCP(rtppacket.AppendFIR(u.engine.rtcp[:0], senderSSRC, u.firSequence, ssrcs...))
	}
}

// pollKeyframeNeed reports whether a keyframe of the track should be requested now, and on which layer.
func (t *Track) pollKeyframeNeed(now eventloop.Time) (layerIndex int, isDue bool) {
	if !t.HasKeyframeRequest || !t.isPublished || !t.canRequestKeyframe(now, keyframe.LongOutage) {
		return 0, false
	}
	demand := t.measureRoomDemand(now)
	if now == t.PrefetchTime {
		demand = demand.Merge(Demand{Urgency: keyframe.Upgrade})
	}
	demand.Urgency = t.escalateUrgency(now, demand.Urgency)
	t.HasKeyframeRequest = demand.Urgency != keyframe.None
	return demand.KeyframeLayer, t.canRequestKeyframe(now, demand.Urgency)
}

// escalateUrgency raises the urgency of a recovery if no tile of this event loop can get a picture.
func (t *Track) escalateUrgency(now eventloop.Time, urgency keyframe.Urgency) keyframe.Urgency {
	switch {
	case urgency < keyframe.Recovery:
		return urgency
	case t.IsStalled(now):
		return keyframe.LongOutage
	case t.frameTime == 0 || t.NeedsKeyframe(now, &t.Layers[0]):
		return max(urgency, keyframe.Outage)
	default:
		return urgency
	}
}

func (t *Track) canRequestKeyframe(now eventloop.Time, urgency keyframe.Urgency) bool {
	// An idle screen sends no packets. Its sender's camera shares the request, even between two frames.
	tracks := &t.Sender.Tracks
	isSending := tracks[screenTrack].isPublished && t.Sender.Presence.silentTicks <= 2 ||
		now.Sub(max(tracks[cameraTrack].packetTime, tracks[fallbackTrack].packetTime)) <= maxRequestSilence
	return isSending && now >= t.keyframes.GetRequestTime(urgency) &&
		(!t.isLimited(now) || now >= t.Sender.Requests.GetRequestTime(urgency)) && !t.isKeyframeArriving(now)
}

// isLimited reports whether the sender's limit covers the track's requests. A keyframe of the fallback stream is one
// packet, so that stream is limited only while a second node may be sending requests too.
func (t *Track) isLimited(now eventloop.Time) bool {
	return t.ID.Source != protocol.SourceFallback || t.Sender.Requests.IsShared(now)
}

// isKeyframeArriving reports whether a keyframe, or a large frame whose first
// packet is missing, is still being received or repaired. Another would queue behind it.
func (t *Track) isKeyframeArriving(now eventloop.Time) bool {
	for index := range t.Layers {
		layer := &t.Layers[index]
		if !layer.IsAvailable || layer.stream == nil || layer.getBlockedDuration(now) > maxKeyframeTransferTime {
			continue
		}
		for _, assembler := range layer.stream.assemblers {
			for _, pending := range assembler.pending {
				if f := pending.frame; pending.completionTime == 0 && (f.IsKey || !pending.hasFirst) &&
					len(f.Data) > largeFrameSize {
					return true
				}
			}
		}
	}
	return false
}

// getScreenTransferTime returns how long a screen's keyframe takes on the sender's
// uplink. A request within that time would only queue a second one behind it.
func (t *Track) getScreenTransferTime() time.Duration {
	if !t.IsScreen() {
		return 0
	}
	return t.Sender.steering.estimator.GetEstimate().GetDuration(max(t.keyframeSize, 2*largeFrameSize))
}

// NeedsKeyframe reports whether repair can no longer be expected to continue the layer.
func (t *Track) NeedsKeyframe(now eventloop.Time, layer *layer) bool {
	return layer.IsBroken || layer.getBlockedDuration(now) > 250*time.Millisecond+2*t.Sender.getKeyframeRTT()
}
