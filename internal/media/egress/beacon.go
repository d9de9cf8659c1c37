package egress

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// screenIdleTime without a frame means that a shared screen has not changed.
const screenIdleTime = 500 * time.Millisecond

// minSpeechPackets is how many a slot must have sent to count. Fewer may all be lost, just before the next failure.
const minSpeechPackets = 5

// collapseTime is how long video may still be sent on a path that has failed. A rejoin in that time has the same cause.
const collapseTime = 2500 * time.Millisecond

// Senders describes the room's members, also those without a session on this event loop.
type Senders interface {
	IsPublished(track protocol.Track) bool
	// GetInputTime returns when the member sent the latest packet that has arrived.
	GetInputTime(memberID protocol.MemberID) eventloop.Time
}

// GetSpeechTime returns the capture time of the latest speech in the receiver's audio slots, or 0.
// The true time may be later by margin.
func (r *Receiver) GetSpeechTime() (speechTime eventloop.Time, margin time.Duration) {
	for index := range r.audio.slots {
		slot := &r.audio.slots[index]
		if slotTime := slot.getSpeechTime(slot.timeline.sendTime); slotTime > speechTime {
			speechTime, margin = slotTime, slot.source.GetSpeechMargin()
		}
	}
	return speechTime, margin
}

// GetDeliveredSpeechTime returns that of the latest speech which the client has acknowledged after the delivery term.
func (r *Receiver) GetDeliveredSpeechTime() eventloop.Time { return r.downlink.deliveredSpeechTime }

// getSpeechTime returns the capture time of the latest speech that the slot had sent by sendTime, or 0.
func (s *audioSlot) getSpeechTime(sendTime eventloop.Time) eventloop.Time {
	if s.source == nil || s.timeline.packetCount < minSpeechPackets {
		return 0
	}
	return min(sendTime.Add(-s.source.SpeechDelay), s.speechTime)
}

// CollectTiles sets the video fields of evidence. It appends to tiles those that the client should
// be decoding, because the node has sent a frame that was captured after listTime.
func (r *Receiver) CollectTiles(
	now, listTime eventloop.Time, senders Senders, evidence *beacon.Evidence, tiles []beacon.Tile,
) []beacon.Tile {
	oldest, newest, tileCount, pausedCount := now, eventloop.Time(0), 0, 0
	evidence.ListedTime = eventloop.Never
	var newestSlots beacon.Tile
	oldestPaused := now
	for _, t := range r.view.tiles {
		if t.sharp.slot == nil || t.paused == protocol.PauseCodec || !senders.IsPublished(t.track.ID) {
			continue
		}
		sharp, fallback := &t.sharp, cmp.Or(t.fallback, &t.sharp)
		// An attempt to resume may be abandoned before the client hears of it, so its frames do not end a pause.
		if t.paused != protocol.PauseDownlink || t.playedCaptureTime == 0 {
			t.playedCaptureTime = max(sharp.sentCaptureTime, fallback.sentCaptureTime)
		}
		pictureTime := t.playedCaptureTime
		slots := beacon.Tile{uint8(sharp.slot.index), uint8(fallback.slot.index)}
		hasTarget := max(sharp.target.Layer, fallback.target.Layer) >= 0
		// A tile keeps its reason for the pause while it waits for a keyframe.
		isPaused := t.getState().Paused == protocol.PauseDownlink && !hasTarget
		if hasTarget && pictureTime == 0 || t.paused == protocol.PauseSender {
			t.awaitedTime = now
		}
		if sharp.isIdleScreen(now) {
			pictureTime = senders.GetInputTime(t.track.ID.MemberID).Add(-screenIdleTime)
		} else if pictureTime > listTime || isPaused && t.awaitedTime > listTime {
			// That includes a tile that the node has paused before it could send a frame.
			tiles, evidence.ListedTime = append(tiles, slots), min(evidence.ListedTime, pictureTime)
		}
		if isPaused {
			pausedCount, oldestPaused = pausedCount+1, min(oldestPaused, pictureTime)
		}
		// A fault of the node's network lowers the estimate of a link that could carry the tile.
		if !isPaused || max(pictureTime, t.startTime, evidence.RejoinTime) < evidence.DeliveryTerm.Start {
			oldest = min(oldest, pictureTime)
		}
		tileCount++
		if pictureTime >= newest {
			newest, newestSlots = pictureTime, slots
		}
	}
	if tileCount-pausedCount < countOwedTiles(r.downlink.estimate) {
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

// isIdleScreen reports whether the receiver has been sent all of a screen that has stopped changing.
func (s *stream) isIdleScreen(now eventloop.Time) bool {
	return s.track.IsScreen() && s.layer >= 0 && !s.hasPictureLoss && len(s.queue) == 0 &&
		now.Sub(s.slot.timeline.sendTime) > screenIdleTime && !s.track.Layers[s.layer].IsBroken
}

// SendBeacon sends message ahead of any queued video.
func (r *Receiver) SendBeacon(now eventloop.Time, message *beacon.Beacon) {
	r.engine.header = message.Append(r.buildBeaconHeader(now))
	if r.downlink.hasHeadroom(now, len(r.engine.header), controlReserve/2) {
		r.downlink.sendRTP(now, r.engine.header, nil, &sentPacket{kind: sentPadding})
	}
}

// buildBeaconHeader returns the RTP header of the next beacon or parity packet.
func (r *Receiver) buildBeaconHeader(now eventloop.Time) []byte {
	r.beaconSequence++
	header := rtppacket.Header{
		SSRC: r.room.epoch.GetBeaconSSRC(), Sequence: r.beaconSequence, PayloadType: profile.PayloadTypeOpus,
		Timestamp: uint32(now/eventloop.Time(time.Millisecond)) * (profile.AudioClockRate / 1000),
	}
	r.downlink.addExtensions(now, &header)
	return header.Append(r.engine.header[:0])
}
