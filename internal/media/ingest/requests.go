package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A frame of largeFrameSize bytes gets maxKeyframeTransferTime to complete before it is requested again.
	largeFrameSize          = 16 << 10
	maxKeyframeTransferTime = time.Second
	// SpeakerHeadStart delays other senders' keyframes after a takeover.
	SpeakerHeadStart = 20 * time.Millisecond
	// maxRequestSilence without a packet from a sender stops its requests, since it may have moved to a new owner.
	maxRequestSilence = 80 * time.Millisecond
)

// getKeyframeRTT bounds the round trip by which requests are timed. One that was measured across a stall of this node would block them for seconds.
func (u *Uplink) getKeyframeRTT() time.Duration {
	const maxRTT = 700 * time.Millisecond
	return min(u.downlink.Estimator.GetRTT(), maxRTT)
}

// RequestKeyframe notes the need of one tile or partition. A poll reads every
// tile, so a need that cannot be served yet waits for the sender's next tick.
func (t *Track) RequestKeyframe(now eventloop.Time, urgency keyframe.Urgency) {
	if urgency == keyframe.None {
		return
	}
	t.HasKeyframeRequest = true
	if t.Sender != nil && (t.audience.CountTiles() <= largeAudienceSize || t.canRequestKeyframe(now, urgency)) {
		t.Sender.PollKeyframeRequest(now)
	}
}

// PrefetchKeyframe requests a keyframe for a tile that will exist within two round trips, and can then start from
// the cache. It does nothing unless the request can leave at once.
func (t *Track) PrefetchKeyframe(now eventloop.Time) {
	if t.HasLocalSender() && !t.HasLargeAudience() && !t.IsScreen() {
		t.PrefetchTime = now
		t.RequestKeyframe(now, keyframe.Upgrade)
	}
}

// PollKeyframeRequest merges the needs of all tiles, of every track, into at most one request.
func (u *Uplink) PollKeyframeRequest(now eventloop.Time) {
	client := u.client
	// A superseded owner must not add its requests to the new owner's.
	if !client.IsReachable || client.HasJustStalled(now, connection.StallThreshold) ||
		now.Sub(client.Config.RoomOpenTime) < SpeakerHeadStart && !u.observer.IsDominantSpeaker() {
		return
	}
	// A tick sets the screen's limit before it asks for the keyframe.
	if screen := u.tracks[1]; screen.isPublished && screen.HasKeyframeRequest && (now != client.TickTime || client.TickCount == 0) {
		return
	}
	var storage [len(u.tracks)]uint32
	ssrcs, isLimited := storage[:0], false
	for index, source := range u.tracks {
		layerIndex, isDue := source.pollKeyframeNeed(now)
		if !isDue {
			continue
		}
		if stream := cmp.Or(source.Layers[layerIndex].stream, u.streams[index][0]); stream != nil {
			ssrcs, isLimited = append(ssrcs, stream.ssrc), isLimited || source.isRequestLimited(now)
			source.unansweredCount, source.requestTime = source.unansweredCount+1, now
			source.keyframes.HandleRequestSent(now, u.getKeyframeRTT()+source.getScreenTransferTime())
		}
	}
	if len(ssrcs) == 0 {
		return
	}
	if isLimited {
		u.requests.HandleRequestSent(now)
	}
	u.engine.Counters.KeyframeRequests++
	if senderSSRC := client.Config.Epoch.GetRTCPSSRC(); len(ssrcs) == 1 {
		u.downlink.SendRTCP(rtppacket.AppendPLI(u.engine.Rtcp[:0], senderSSRC, ssrcs[0]))
	} else {
		u.firSequence++
		u.downlink.SendRTCP(rtppacket.AppendFIR(u.engine.Rtcp[:0], senderSSRC, u.firSequence, ssrcs...))
	}
}

// pollKeyframeNeed reports whether a keyframe of the track should be requested now, and on which layer.
func (t *Track) pollKeyframeNeed(now eventloop.Time) (layerIndex int, isDue bool) {
	if !t.HasKeyframeRequest || !t.isPublished || !t.canRequestKeyframe(now, keyframe.LongOutage) {
		return 0, false
	}
	demand := t.measureRoomDemand(now)
	switch {
	case demand.Urgency == keyframe.None && (now == t.PrefetchTime || t.needsNewChain(now)):
		demand.Urgency = keyframe.Upgrade
	case demand.Urgency < keyframe.Recovery:
	case t.IsStalled(now):
		demand.Urgency = keyframe.LongOutage
	case t.FrameTime == 0 || t.NeedsKeyframe(now, &t.Layers[0]):
		demand.Urgency = keyframe.Outage
	}
	t.HasKeyframeRequest = demand.Urgency != keyframe.None
	return demand.KeyframeLayer, t.canRequestKeyframe(now, demand.Urgency)
}

func (t *Track) canRequestKeyframe(now eventloop.Time, urgency keyframe.Urgency) bool {
	// An idle screen sends no packets. Its sender's camera shares the request, even between two frames.
	isSending := t.Sender.tracks[1].isPublished && t.Sender.client.Presence.SilentTicks <= 2 || now.Sub(t.getCameraPacketTime()) <= maxRequestSilence ||
		t.canRequestBetweenFrames(now)
	return isSending && now >= max(t.keyframes.GetRequestTime(urgency), t.getIdleRequestTime()) &&
		(!t.isRequestLimited(now) || now >= t.Sender.requests.GetRequestTime(urgency)) && !t.isKeyframeArriving(now)
}

// canRequestBetweenFrames reports whether a request may precede a camera's next frame, while its sender's other packets arrive.
// Waiting would delay the keyframe by a whole frame interval. A retry does wait, since that frame may be the keyframe.
// So does a layer with an incomplete frame: only the next packet reveals a lost tail, which is then repaired.
func (t *Track) canRequestBetweenFrames(now eventloop.Time) bool {
	return !t.IsScreen() && !t.IsSilent(now) && now.Sub(t.Sender.client.ArrivalTime) <= maxRequestSilence &&
		now.Sub(t.requestTime) > SilenceTime &&
		!slices.ContainsFunc(t.Layers[:], func(l layer) bool { return l.IsAvailable && !l.IsBroken && l.blockedTime != 0 })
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
			for _, pending := range assembler.Pending {
				// Nothing requests the start of an upper layer's first frame, which a previous owner may have received.
				f := pending.Frame
				canGetStart := !pending.HasFirst && (index == 0 || uint32(f.Timestamp) != layer.stream.firstTimestamp)
				if pending.CompletionTime == 0 && (f.IsKey || canGetStart) && len(f.Data) > largeFrameSize {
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
	return t.Sender.steering.estimator.GetEstimate().GetDuration(max(t.Layers[0].KeyframeSize, 2*largeFrameSize))
}

// NeedsKeyframe reports whether repair can no longer be expected to continue the layer.
func (t *Track) NeedsKeyframe(now eventloop.Time, layer *layer) bool {
	return layer.IsBroken || layer.getBlockedDuration(now) > 250*time.Millisecond+2*t.Sender.getKeyframeRTT()
}
