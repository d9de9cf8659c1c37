package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

const (
	// sourceIdleTime without a packet means that a shared screen has not changed.
	sourceIdleTime = 500 * time.Millisecond
	// collapseTime is how long video may still be sent on a path that has failed. A rejoin in that time has the same cause.
	collapseTime = 2500 * time.Millisecond
)

// tileProgress is what a tile contributes to the video watermark.
type tileProgress struct {
	// sentTime is the capture time of the newest frame sent, and playedTime that of the newest that counts as the tile's picture.
	sentTime, playedTime eventloop.Time
	// subscribeTime is when the tile was created.
	subscribeTime eventloop.Time
	// awaitedTime is that of the latest beacon at which the tile waited for its sender or for its first frame.
	awaitedTime eventloop.Time
}

// collectTiles sets the video fields of evidence. It appends to tiles those that the client should be decoding.
func (v *view) collectTiles(now eventloop.Time, evidence *beacon.Evidence, tiles []beacon.Tile) []beacon.Tile {
	p, shared := v.participant, &v.participant.room.evidence
	listTime := p.beacon.watermarks.GetListTime(evidence.RejoinTime)
	oldest, oldestPaused, newest, tileCount, pausedCount := now, now, eventloop.Time(0), 0, 0
	evidence.ListedTime = eventloop.Never
	var newestSlots beacon.Tile
	for _, t := range v.tiles {
		if t.slot == nil || t.paused == protocol.PauseCodec || !shared.isPublished(t.track.id) {
			continue
		}
		progress := &t.progress
		// A snapshot, or an attempt to resume that is abandoned before the client hears of it, does not end a pause.
		if t.paused != protocol.PauseDownlink && t.paused != protocol.PauseOverload {
			progress.playedTime = progress.sentTime
		}
		pictureTime, slots := progress.playedTime, beacon.Tile{uint8(t.slot.index), uint8(t.slot.index)}
		// A tile keeps its reason for the pause while it waits for a keyframe.
		isPaused := t.getState().Paused == protocol.PauseDownlink && t.target.Layer < 0
		if t.target.Layer >= 0 && pictureTime == 0 || t.paused == protocol.PauseSender {
			progress.awaitedTime = now
		}
		if t.isSourceIdle(now, listTime) {
			pictureTime, isPaused = shared.getInput(t.track.id.MemberID).time.Add(-sourceIdleTime), false
		} else if pictureTime > listTime || isPaused && progress.awaitedTime > listTime {
			// That includes a tile that the node has paused before it could send a frame.
			tiles, evidence.ListedTime = append(tiles, slots), min(evidence.ListedTime, pictureTime)
		}
		if isPaused {
			pausedCount, oldestPaused = pausedCount+1, min(oldestPaused, pictureTime)
		}
		// A fault of the node's network lowers the estimate of a link that could carry the tile.
		if !isPaused || max(pictureTime, progress.subscribeTime, evidence.RejoinTime) < evidence.DeliveryTerm.Start {
			oldest = min(oldest, pictureTime)
		}
		if tileCount++; pictureTime >= newest {
			newest, newestSlots = pictureTime, slots
		}
	}
	if tileCount-pausedCount < countOwedTiles(p.downlink.estimate) {
		oldest = min(oldest, oldestPaused)
	}
	evidence.PictureTime = oldest
	if tileCount == 0 || pausedCount < tileCount {
		return tiles
	}
	// The slowest link is still owed one tile.
	evidence.PictureTime, evidence.IsVideoStopped = newest, newest.Sub(evidence.RejoinTime) > collapseTime
	if evidence.IsVideoStopped {
		tiles = append(tiles, newestSlots)
	}
	return tiles
}

// countOwedTiles returns how many tiles must resume after a failure on a link of the given rate.
func countOwedTiles(rate bwe.Bitrate) int {
	const tileRate, reservedRate = 100 * bwe.Kbps, 100 * bwe.Kbps
	return int((rate.Scale(0.7) - reservedRate) / tileRate)
}

// isSourceIdle reports whether the receiver misses no frame because the source produces none: a screen
// that has stopped changing, or a camera that has been silent since before listTime or since the previous owner.
func (t *tile) isSourceIdle(now, listTime eventloop.Time) bool {
	source := t.track
	if !source.isScreen() {
		return source.sender != nil && source.isSilent(now) && source.packetTime < max(listTime, 1)
	}
	if source.frameTime == 0 {
		return source.layers[0].stream == nil && now.Sub(source.packetTime) > sourceIdleTime
	}
	return t.layer >= 0 && !t.hasPictureLoss && len(t.queue) == 0 && now.Sub(t.slot.timeline.sendTime) > sourceIdleTime && !source.layers[t.layer].isBroken
}
