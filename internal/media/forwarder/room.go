package forwarder

import (
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// Room forwards media between its participants. Only an owner has one. A large
// room has one on each of several event loops; see Spread.
type Room struct {
	engine               *Engine
	config               RoomConfig
	serial               int
	participants         []*Participant
	participantsByMember map[protocol.MemberID]*Participant
	egress               egress.Room
	speakers             speakerSet
	audible              audibleSet
	relay                relay
	evidence             roomEvidence
	// takeoverTime is when the room inherited its first session, or 0.
	takeoverTime eventloop.Time
}

// NewRoom returns an empty Room.
func (e *Engine) NewRoom(config RoomConfig) *Room {
	e.openedCount++
	room := &Room{
		engine: e, config: config, serial: e.openedCount, participantsByMember: map[protocol.MemberID]*Participant{},
	}
	room.speakers = speakerSet{room: room, timer: e.loop.NewTimer(room.speakers.updateSpeakers)}
	room.audible.room, room.evidence.room = room, room
	room.egress.Initialize(e.egress, config.Epoch, room.relay.handleNewTrack)
	e.rooms = append(e.rooms, room)
	return room
}

// Close removes every participant.
func (r *Room) Close() {
	for len(r.participants) > 0 {
		r.participants[len(r.participants)-1].Remove()
	}
	r.relay.close()
	r.speakers.timer.Stop()
	r.egress.Close()
	r.engine.rooms = sliceutil.RemoveElement(r.engine.rooms, r)
}

// openUplink makes u the sender of its member's tracks.
func (r *Room) openUplink(u *ingest.Uplink, config ingest.Config, replica *ingest.Replica) {
	var tracks [ingest.TrackCount]*ingest.Track
	for index, source := range ingest.Sources {
		tracks[index] = r.egress.AcquireTrack(protocol.Track{MemberID: config.MemberID, Source: source})
	}
	if replica != nil && r.takeoverTime == 0 {
		r.takeoverTime = r.engine.loop.Now()
	}
	config.Epoch, config.Audio = r.config.Epoch, &r.audible
	u.Initialize(&r.engine.ingest, config, tracks, replica)
}

func (r *Room) closeUplink(u *ingest.Uplink, memberID protocol.MemberID) {
	u.Close()
	for _, source := range ingest.Sources {
		r.egress.ReleaseTrack(protocol.Track{MemberID: memberID, Source: source})
	}
}

// PrefetchKeyframes prepares the tiles of a session whose handshake has begun.
func (r *Room) PrefetchKeyframes(tiles []protocol.Tile) { r.egress.PrefetchKeyframes(tiles) }
