package forwarder

import (
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Room forwards media between its participants. Only an owner has one. A large
// room has one on each of several event loops; see Spread.
type Room struct {
	engine               *Engine
	config               RoomConfig
	serial               int
	openTime             eventloop.Time
	participants         []*Participant
	participantsByMember map[protocol.MemberID]*Participant
	evidence             roomEvidence
	// tracks outlive their sender's session while anyone subscribes, so a sender's rejoin keeps every tile.
	tracks   map[protocol.Track]*track
	speakers speakerSet
	audible  audibleSet
	relay    relay
	// isVideoStopped means that a new owner has the room.
	isVideoStopped bool
	// batchTimer sends the frames that are held for the participants, unless audio comes first.
	batchTimer eventloop.Timer
}

// NewRoom returns an empty Room.
func (e *Engine) NewRoom(config RoomConfig) *Room {
	e.openedCount++
	room := &Room{engine: e, config: config, serial: e.openedCount, openTime: e.loop.Now(), tracks: map[protocol.Track]*track{}}
	room.participantsByMember, room.evidence.room = map[protocol.MemberID]*Participant{}, room
	room.speakers = speakerSet{room: room, timer: e.loop.NewTimer(room.speakers.updateSpeakers)}
	room.batchTimer = *e.loop.NewTimer(room.flushBatches)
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
	r.batchTimer.Stop()
	r.engine.rooms = removeElement(r.engine.rooms, r)
}

func (r *Room) acquireTrack(id protocol.Track) *track {
	if r.tracks[id] == nil {
		r.tracks[id] = newTrack(r, id)
		r.relay.scheduleTick()
	}
	return r.tracks[id]
}

func (r *Room) releaseTrack(source *track) {
	if source.sender == nil && len(source.tiles) == 0 {
		delete(r.tracks, source.id)
	}
}

// StopVideo withholds all further video, which would overrun the links together with a new owner's.
func (r *Room) StopVideo() { r.isVideoStopped = true }
