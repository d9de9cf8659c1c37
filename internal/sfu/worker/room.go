package worker

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// room is one term of a room, as standby or owner.
type room struct {
	worker *Worker
	key    mediaplane.RoomKey
	// media is nil on a standby.
	media *forwarder.Room
	// sessions is in creation order, which keeps outputs deterministic.
	sessions          []*session
	sessionsByMember  map[protocol.MemberID]*session
	isCheckingClients bool
	// checks counts those since measurementTime.
	checks          mediaplane.CheckCounts
	measurementTime eventloop.Time
	// name and section are the parts of key.Name.
	name    string
	section int
	// spread is zero unless the room has other partitions.
	spread mediaplane.SpreadRoom
}

func newRoom(w *Worker, command mediaplane.OpenRoom) *room {
	r := &room{worker: w, key: command.Room, sessionsByMember: map[protocol.MemberID]*session{}}
	r.name, r.section = schema.ParseSectionName(r.key.Name)
	if !command.IsStandby {
		r.promote()
	}
	return r
}

func (r *room) isOwner() bool { return r.media != nil }

func (r *room) promote() {
	if r.isOwner() {
		return
	}
	r.isCheckingClients = false
	r.media = r.worker.engine.NewRoom(forwarder.RoomConfig{
		Epoch: r.key.Epoch, Section: r.section, WorkerIndex: r.worker.config.Index,
		HandleSpeakers: func(speakers protocol.Speakers) {
			r.worker.config.Emit(mediaplane.SpeakersChanged{Room: r.key, Speakers: speakers})
		},
		SendRelay: r.sendRelay,
	})
	r.worker.ownedSections[r.name] = append(r.worker.ownedSections[r.name], r)
	r.setSpread(r.spread)
	for _, s := range r.sessions {
		s.continueFromReplica()
	}
}

func (r *room) setSpread(spread mediaplane.SpreadRoom) {
	r.spread = spread
	if r.isOwner() && len(spread.WorkerIndexes) > 0 {
		r.media.Spread(spread.WorkerIndexes[0] == r.worker.config.Index, spread.Topology.Sections)
	}
}

func (r *room) sendRelay(batch *forwarder.RelayBatch) {
	config, topology := &r.worker.config, &r.spread.Topology
	for _, index := range r.spread.WorkerIndexes {
		if index != config.Index {
			config.Router.SendRelay(index, mediaplane.Relay{Room: r.key, Batch: batch})
		}
	}
	if !batch.ConcernsOtherSections() {
		return
	}
	relay := mediaplane.SectionRelay{Room: r.name, Incarnation: topology.Incarnation, Batch: batch}
	if topology.HasLocalSection {
		config.Router.SendToLocalSections(relay)
	}
	if len(topology.Addresses) > 0 {
		r.worker.queueRelay(mediaplane.OutgoingRelay{SectionRelay: relay, Addresses: topology.Addresses})
	}
}

func (r *room) close() {
	if r.isOwner() {
		r.media.Close()
		sections := r.worker.ownedSections
		sections[r.name] = sliceutil.RemoveElement(sections[r.name], r)
		if len(sections[r.name]) == 0 {
			delete(sections, r.name)
		}
	}
	for _, s := range r.sessions {
		s.participant = nil
		s.close()
	}
}

func (r *room) putSession(description mediaplane.PutSession) {
	s := r.sessionsByMember[description.Key.MemberID]
	if s != nil && s.description.Key != description.Key {
		r.removeSession(s)
		s = nil
	}
	if s == nil {
		s = newSession(r, description.Key)
		r.sessions = append(r.sessions, s)
		r.sessionsByMember[description.Key.MemberID] = s
	}
	s.setDescription(description)
}

func (r *room) removeSession(s *session) {
	s.close()
	r.sessions = slices.DeleteFunc(r.sessions, func(other *session) bool { return other == s })
	delete(r.sessionsByMember, s.description.Key.MemberID)
}

func (r *room) checkClients() {
	r.isCheckingClients = true
	for _, s := range r.sessions {
		s.agent.CheckNow()
	}
}

func (r *room) handleClientResponse() {
	r.worker.totals.CheckResponses++
	if r.isCheckingClients {
		r.isCheckingClients = false
		r.worker.config.Emit(mediaplane.ClientsResponded{Room: r.key})
	}
}
