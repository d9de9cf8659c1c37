package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/truth"
	"github.com/curvato/steadycall/protocol"
)

type tileKey struct {
	sender   int
	isScreen bool
}

type tileRecorder struct {
	*Tile
	decoder tileDecoder
}

// ShownTile is a subscribed tile with the identity of its sender.
type ShownTile struct {
	protocol.Tile
	Identity string
}

// HandleLayout records the tiles that the participant has just subscribed to.
func (r *Recorder) HandleLayout(shown []ShownTile) {
	now, members := r.getElapsed(), r.config.Member.Room.Members
	heights := make(map[*Tile]int, len(shown))
	for _, tile := range shown {
		sender, isKnown := r.senders[tile.MemberID]
		if !isKnown {
			position := slices.IndexFunc(members, func(member *scenario.Participant) bool { return member.Identity == tile.Identity })
			if position < 0 {
				continue
			}
			sender = members[position].Index
			r.senders[tile.MemberID] = sender
		}
		heights[r.getTile(sender, tile.Source).Tile] = tile.Height
	}
	for _, tile := range r.record.Tiles {
		tile.Heights = appendStep(tile.Heights, now, heights[tile])
	}
}

func (r *Recorder) handleSlots(slots protocol.Slots) {
	reasons := make(map[*Tile]protocol.PauseReason, len(slots.Tiles))
	for _, state := range slots.Tiles {
		if sender, isKnown := r.senders[state.MemberID]; isKnown {
			reasons[r.getTile(sender, state.Source).Tile] = state.Paused
		}
	}
	now := r.getElapsed()
	for _, tile := range r.record.Tiles {
		reason := reasons[tile]
		if count := len(tile.Pauses); count > 0 && tile.Pauses[count-1].End == scenario.Forever {
			if tile.Pauses[count-1].Reason == reason {
				continue
			}
			tile.Pauses[count-1].End = now
		}
		if reason != "" {
			tile.Pauses = append(tile.Pauses, Pause{Span{now, scenario.Forever}, reason})
		}
	}
}

// HandleSpokenFrame records that the participant captured a spoken frame.
func (r *Recorder) HandleSpokenFrame(captureAt time.Duration) {
	r.record.Spoken.Add(getAudioSpan(captureAt))
}

// HandleEncodedFrame records a video frame that the participant encoded.
func (r *Recorder) HandleEncodedFrame(tag *truth.VideoTag) {
	if sample := &r.getSample(tag.CaptureAt).Uplink; tag.Source == protocol.SourceScreen {
		sample.ScreenLayers |= 1 << tag.Layer
	} else {
		sample.CameraLayers |= 1 << tag.Layer
	}
}

// HandleKeyPicture records that one of the participant's encoders produced keyframes.
func (r *Recorder) HandleKeyPicture() { r.record.KeyframeCount++ }

// HandleAudioFrame records an Opus frame that the participant received.
func (r *Recorder) HandleAudioFrame(frame []byte) {
	tag, isSpoken := truth.ParseAudioTag(frame)
	if !isSpoken || !r.checkSender(tag.Sender) {
		return
	}
	now := r.getElapsed()
	r.record.AudioArrivals.add(tag.CaptureAt, now, r.config.Plan.Faults)
	if now-tag.CaptureAt <= MediaDeadline {
		r.getVoice(tag.Sender).OnTime.Add(getAudioSpan(tag.CaptureAt))
	}
}

// HandleVideoFrame records a frame of size bytes that the receiver of a slot
// takes to be decodable. prefix holds at least the frame's tag. Only a frame
// that ends its picture is shown; the lower spatial layers before it are not.
func (r *Recorder) HandleVideoFrame(slot int, prefix []byte, size int, isPictureEnd bool) {
	now := r.getElapsed()
	tag, isValid := truth.ParseVideoTag(prefix)
	if !isValid || tag.Size != size {
		r.addViolation(PromiseDecodability, now, "slot %d delivered a corrupt frame of %d bytes (tag valid: %t, tagged size %d)", slot, size, isValid, tag.Size)
		return
	}
	if !r.checkSender(tag.Sender) {
		return
	}
	tile := r.getTile(tag.Sender, tag.Source)
	isNew, err := tile.decoder.decodeFrame(&tag)
	if err != nil {
		r.addViolation(PromiseDecodability, now, "slot %d passed an undecodable frame to the decoder: %s: %v", slot, describeFrame(tag), err)
	}
	if isNew && now-tag.CaptureAt <= GetDeadline(tag.Source) {
		tile.OnTimeBytes.add(tag.CaptureAt, tag.Size)
	}
	if isNew && isPictureEnd {
		r.recordPicture(tile.Tile, &tag, now)
	}
}

func (r *Recorder) recordPicture(tile *Tile, tag *truth.VideoTag, now time.Duration) {
	if tag.CaptureAt > tile.Arrivals.LatestCaptureAt {
		tile.Layers = appendStep(tile.Layers, tag.CaptureAt, tag.Layer)
	}
	delay := now - tag.CaptureAt
	tile.Arrivals.add(tag.CaptureAt, now, r.config.Plan.Faults)
	tile.MinDelay = min(tile.MinDelay, delay)
	r.recordDelay(r.config.Plan.Participants[tag.Sender], tag.CaptureAt, delay)
	if delay <= GetDeadline(tag.Source) {
		tile.Playing.addFrame(tag.CaptureAt, GetStallThreshold(tag.Source))
		tile.PlayingByArrival.addFrame(now, GetStallThreshold(tag.Source))
	}
}

func (r *Recorder) recordDelay(sender *scenario.Participant, captureAt, delay time.Duration) {
	if captureAt < r.record.History.AdmissionRequestAt+JoinGracePeriod ||
		min(sender.Up.Rate.GetRate(captureAt), r.config.Member.Down.Rate.GetRate(captureAt)) < MinMeasuredRate {
		return
	}
	histogram := r.record.Delays[sender.Profile]
	if histogram == nil {
		histogram = &DelayHistogram{}
		r.record.Delays[sender.Profile] = histogram
	}
	histogram.add(delay)
}

// checkSender reports whether sender is another member of the participant's room.
func (r *Recorder) checkSender(sender int) bool {
	member, participants := r.config.Member, r.config.Plan.Participants
	if sender < len(participants) && sender != member.Index && participants[sender].Room == member.Room {
		return true
	}
	r.addViolation(PromiseDecodability, r.getElapsed(), "received media of participant %d, who is not another member of the room", sender)
	return false
}

func (r *Recorder) getVoice(sender int) *Voice {
	voice := r.voices[sender]
	if voice == nil {
		voice = &Voice{Sender: sender}
		r.voices[sender] = voice
		r.record.Voices = append(r.record.Voices, voice)
	}
	return voice
}

func (r *Recorder) getTile(sender int, source protocol.Source) *tileRecorder {
	key := tileKey{sender, source == protocol.SourceScreen}
	tile := r.tiles[key]
	if tile == nil {
		tile = &tileRecorder{Tile: &Tile{Sender: sender, Source: source, MinDelay: scenario.Forever}}
		r.tiles[key] = tile
		r.record.Tiles = append(r.record.Tiles, tile.Tile)
	}
	return tile
}

func getAudioSpan(captureAt time.Duration) Span {
	return Span{captureAt, captureAt + truth.AudioFrameDuration}
}
