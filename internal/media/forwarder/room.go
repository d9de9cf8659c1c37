package forwarder

import (
	"github.com/curvato/steadycall/internal/media/egress"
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
	openTime             eventloop.Time
	participants         []*Participant
	participantsByMember map[protocol.MemberID]*Participant
	egress               egress.Room
	evidence             roomEvidence
	speakers             speakerSet
	audible              audibleSet
	partitions           partitionSet
	sections             sectionSet
	activity             activityReporter
}

// NewRoom returns an empty Room.
func (e *Engine) NewRoom(config RoomConfig) *Room {
	e.openedCount++
	room := &Room{engine: e, config: config, serial: e.openedCount, openTime: e.worker.Loop.Now()}
	room.participantsByMember, room.evidence.room, room.audible.room = map[protocol.MemberID]*Participant{}, room, room
	room.sections.room, room.activity.room = room, room
	room.speakers = speakerSet{room: room, timer: e.worker.Loop.NewTimer(room.speakers.updateSpeakers)}
	room.egress.Initialize(e.egress, room.partitions.handleNewTrack)
	room.egress.HasPreviousOwnerExited = config.HasPreviousOwnerExited
	e.rooms = append(e.rooms, room)
	return room
}

// Close removes every participant.
func (r *Room) Close() {
	for len(r.participants) > 0 {
		r.participants[len(r.participants)-1].Remove()
	}
	r.partitions.close()
	r.sections.close()
	r.speakers.timer.Stop()
	r.egress.Close()
	r.engine.rooms = sliceutil.RemoveElement(r.engine.rooms, r)
}

// PrefetchKeyframes prepares the tiles of a session whose handshake has begun.
func (r *Room) PrefetchKeyframes(tiles []protocol.Tile) {
	for _, tile := range tiles[:min(len(tiles), protocol.MaxVideoSlots)] {
		if source := r.egress.FindTrack(tile.Track); source != nil {
			source.PrefetchKeyframe(r.engine.worker.Loop.Now())
		}
	}
}

// StopVideo withholds all further video, which would overrun the links together with a new owner's.
func (r *Room) StopVideo() { r.egress.IsVideoStopped = true }
