package egress

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// tileProgress is what a tile contributes to the video watermark.
type tileProgress struct {
	// sentTime is the capture time of the newest frame sent, and PlayedTime that of the newest that counts as the tile's picture.
	sentTime, playedTime eventloop.Time
	// previousTime is that of the frame before sentTime, or 0.
	previousTime eventloop.Time
	// IsKeyframe is that of the frame at sentTime.
	isKeyframe bool
	// timelyStart and timelyEnd bound the capture times of the frames that have left in time since the latest sample, or are 0.
	timelyStart, timelyEnd eventloop.Time
	// lateStart and lateEnd bound the capture times of the latest frames that were sent in time, and awaited a repair for too long.
	lateStart, lateEnd eventloop.Time
}

func (p *tileProgress) recordFrame(captureTime eventloop.Time, isKeyframe bool) {
	if captureTime > p.sentTime {
		p.previousTime, p.sentTime, p.isKeyframe = p.sentTime, captureTime, isKeyframe
	}
}

// isFrameIsolated reports whether the newest frame follows a gap, and is the only one since listTime.
// The frame before it is too old for the client's deadline, so listing the tile could cause a rejoin.
func (p *tileProgress) isFrameIsolated(listTime eventloop.Time) bool {
	return p.previousTime != 0 && p.previousTime <= listTime && p.sentTime.Sub(p.previousTime) > ingest.SilenceTime
}

func (t *tile) getBeaconTile() beacon.Tile {
	return beacon.Tile{uint8(t.slot.Index), uint8(cmp.Or(t.fallback, t).slot.Index)}
}

// IsSourceIdle reports whether the receiver misses no frame because the source produces none: a screen
// that has stopped changing, or a camera that has been silent since before listTime or since the previous owner.
func (t *tile) isSourceIdle(now, listTime eventloop.Time) bool {
	source := t.track
	if source.Sender != nil {
		// The first packets after an outage are no evidence of an idle source. Its video takes longer to return.
		state := source.Sender.GetPresence()
		if state.IsOffline || state.HasJustReturned(now) && source.FrameTime < state.ReturnTime {
			return false
		}
	}
	if !source.IsScreen() {
		return source.Sender != nil && source.IsSilent(now) && !t.canUseFallback(now) && source.PacketTime < max(listTime, 1)
	}
	if source.HasOldChain && !source.Layers[0].IsBroken && t.layer < 0 && t.hasPresentPicture() {
		return true
	}
	if source.FrameTime == 0 {
		return !source.Layers[0].HasStream() && now.Sub(source.PacketTime) > SourceIdleTime
	}
	return t.layer >= 0 && !t.hasPictureLoss && len(t.queue) == 0 && now.Sub(t.slot.Timeline.SendTime) > SourceIdleTime && !source.Layers[t.layer].IsBroken
}

// SourceIdleTime without a packet means that a shared screen has not changed.
const SourceIdleTime = 500 * time.Millisecond

// recordDelivery passes the results of one feedback packet to the engine's transmit.DeliveryMonitor.
func (d *downlink) recordDelivery(now eventloop.Time, results []bwe.PacketResult) {
	r, isCongested := d.receiver, d.IsCongested()
	for index := range results {
		result := &results[index]
		if !r.engine.Delivery.RecordResult(now, &d.delivery, result, isCongested) {
			continue
		}
		if record, _ := d.FindOriginal(uint16(result.Sequence)); record != nil && record.Kind == transmit.KindAudio {
			d.speechTime = max(d.speechTime, r.audio.GetSentSpeechTime(int(record.Slot), result.SendTime))
		}
	}
}

// GetSpeechTime returns the capture time of the latest speech that was sent, or 0, and the latest that is known to
// have arrived. The true times may be later by margin.
func (r *Receiver) GetSpeechTime() (sentTime, deliveredTime eventloop.Time, margin time.Duration) {
	sentTime, margin = r.audio.GetSpeechTime()
	return sentTime, r.downlink.speechTime, margin
}

// TileEvidence is what one tile contributes to the video watermark.
type TileEvidence struct {
	MemberID protocol.MemberID
	Slots    beacon.Tile
	// PlayedTime is the capture time of the newest frame that counts as the tile's picture.
	PlayedTime eventloop.Time
	// IsSourceIdle means that the source produces no frame, and IsLinkPaused that the receiver's link has paused the tile.
	IsSourceIdle, IsLinkPaused bool
	// IsKeyframe means that the tile plays, and its newest frame is a keyframe.
	IsKeyframe bool
}

// AppendTileEvidence advances and appends the evidence of each tile that can play and whose track isPublished.
// listTime is that of beacon.Watermarks.
func (r *Receiver) AppendTileEvidence(evidence []TileEvidence, now, listTime eventloop.Time, isPublished func(protocol.Track) bool) []TileEvidence {
	for _, t := range r.view.tiles {
		if t.slot == nil || t.paused == protocol.PauseCodec || !isPublished(t.track.ID) {
			continue
		}
		// A snapshot, or an attempt to resume that is abandoned before the client hears of it, does not end a pause.
		leading := &t.progress
		if t.fallback != nil && t.fallback.progress.sentTime > leading.sentTime {
			leading = &t.fallback.progress
		}
		if t.paused == "" && (t.track.IsScreen() || !leading.isFrameIsolated(listTime)) {
			t.progress.playedTime = max(t.progress.playedTime, leading.sentTime)
		}
		evidence = append(evidence, TileEvidence{
			MemberID: t.track.ID.MemberID, Slots: t.getBeaconTile(), PlayedTime: t.progress.playedTime,
			IsSourceIdle: t.isSourceIdle(now, listTime), IsLinkPaused: t.getState().Paused == protocol.PauseDownlink,
			IsKeyframe: t.paused == "" && leading.isKeyframe,
		})
	}
	return evidence
}
