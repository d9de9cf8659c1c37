package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// minLeadInTileAge excludes the tiles of a takeover, whose audio gap a lead-in would lengthen.
const minLeadInTileAge = 3 * time.Second

// emptyOpusFrame is 20 ms of discontinuous transmission: a table-of-contents byte without data.
var emptyOpusFrame = []byte{0x78}

// getPictureDelay returns the playout delay of a member's camera tile, or 0 without an established tile.
func (v *view) getPictureDelay(now eventloop.Time, memberID protocol.MemberID) time.Duration {
	id := protocol.Track{MemberID: memberID, Source: protocol.SourceCamera}
	index := slices.IndexFunc(v.tiles, func(t *tile) bool { return t.track.ID == id })
	if index < 0 || now.Sub(v.tiles[index].startTime) < minLeadInTileAge {
		return 0
	}
	return v.tiles[index].getPlayoutDelay()
}

// startSource binds source to the slot with index, from its frame f. A browser plays a stream's first packet at once,
// whatever its buffer's target, and then stretches over a second of speech to reach the picture's delay. An unused slot
// therefore starts with a lead-in: an empty frame whose timestamp precedes that of f by this delay.
func (a *audioSlots) startSource(now eventloop.Time, index int, source *ingest.Microphone, f *ingest.AudioFrame) {
	r, slot := a.receiver, &a.slots[index]
	var leadIn time.Duration
	if slot.highestSequence == 0 && r.config.Capabilities.HasPlayoutDelay {
		leadIn = r.view.getPictureDelay(now, source.MemberID)
	}
	if leadIn < playoutMargin || !r.downlink.hasHeadroom(now, 2*typicalAudioPacketSize, controlReserve) {
		a.bindSource(now, slot, source, f)
		return
	}
	const sequence = 1
	slot.highestSequence = sequence
	a.bindSource(now, slot, source, f)
	header := rtppacket.Header{
		SSRC: r.room.epoch.GetAudioSSRC(index), Sequence: sequence, PayloadType: profile.PayloadTypeOpus,
		Timestamp: uint32(f.Timestamp + slot.timeline.offset - rtppacket.ConvertToTicks(leadIn, profile.AudioClockRate)),
		HasCSRC:   true, CSRC: uint32(source.MemberID),
	}
	r.downlink.addExtensions(now, &header)
	r.engine.header = header.Append(r.engine.header[:0])
	record := sentPacket{kind: sentAudio, slot: uint8(index), sequence: sequence}
	r.downlink.sendRTP(now, r.engine.header, emptyOpusFrame, &record)
}
