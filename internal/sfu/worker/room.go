package worker

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/relay"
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
	// hasPreviousOwnerExited is that of mediaplane.PromoteRoom.
	hasPreviousOwnerExited bool
	// workerIndexes is empty unless the room is spread.
	workerIndexes []int
	// topology is nil unless the room spans nodes, and route unless this worker has its bridge.
	topology *relay.Topology
	route    *relay.Route
}

func newRoom(w *Worker, command mediaplane.OpenRoom) *room {
	r := &room{worker: w, key: command.Room, sessionsByMember: map[protocol.MemberID]*session{}}
	if !command.IsStandby {
		r.promote(false)
	}
	return r
}

func (r *room) isOwner() bool { return r.media != nil }

func (r *room) promote(hasPreviousOwnerExited bool) {
	if r.isOwner() {
		return
	}
	r.isCheckingClients, r.hasPreviousOwnerExited = false, hasPreviousOwnerExited
	r.media = r.worker.engine.NewRoom(forwarder.RoomConfig{
		Epoch: r.key.Epoch, HasPreviousOwnerExited: hasPreviousOwnerExited,
		HandleSpeakers: func(speakers protocol.Speakers) {
			r.worker.config.Emit(mediaplane.SpeakersChanged{Room: r.key, Speakers: speakers})
		},
		HandleOverdueSections: func(indexes []int) {
			r.worker.config.Emit(mediaplane.SectionsOverdue{Room: r.key, Indexes: indexes})
		},
		SendRelay: r.sendRelay, SendDatagram: r.worker.sendRelayDatagram, Random: r.worker.config.Random,
	})
	r.setWorkers(r.workerIndexes)
	if r.topology != nil {
		r.setSections(*r.topology)
	}
	for _, s := range r.sessions {
		s.continueFromReplica()
	}
}

func (r *room) setWorkers(workerIndexes []int) {
	if r.workerIndexes = workerIndexes; r.isOwner() && len(workerIndexes) > 0 {
		r.media.Spread(workerIndexes[0] != r.worker.config.Index)
	}
}

func (r *room) sendRelay(batch *forwarder.RelayBatch) {
	config := &r.worker.config
	for _, index := range r.workerIndexes {
		if index != config.Index {
			config.Router.SendRelay(index, mediaplane.Relay{Room: r.key, SourceIndex: config.Index, Batch: batch})
		}
	}
}

func (r *room) close() {
	if r.isOwner() {
		r.media.Close()
		r.releaseRoute()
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

func (r *room) handleClientResponse(id protocol.MemberID) {
	r.worker.totals.CheckResponses++
	if r.isCheckingClients {
		r.isCheckingClients = false
		r.worker.config.Emit(mediaplane.ClientsResponded{Room: r.key, MemberID: id})
	}
}
