package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// member is the media side of a room.Member. It implements room.Media.
type member struct {
	*room.Member
	room  *ownedRoom
	media *session.Negotiator
	// unreachableTime is since when the worker has reported the client as unreachable, or 0.
	unreachableTime eventloop.Time
	// wasOfflineAtTakeover means that the previous owner had reported the client as offline.
	wasOfflineAtTakeover bool
}

func (m *member) ResumeSession(request *wire.Attach) {
	switch {
	case m.State.Record.IsSignallingOnly:
	case !m.media.HasSession() && request.SessionID == 0:
		m.room.node.starts.EnqueueStart(m.startFirstSession)
	default:
		m.media.HandleAttach(request.SessionID, request.IsSessionLost)
	}
	m.room.sendSpeakers(m.Member)
}

func (m *member) HandleSessionMessage(message *protocol.ClientMessage) {
	switch {
	case message.Answer != nil:
		m.media.HandleAnswer(message.Answer)
	case message.Quality != nil:
		m.Quality.HandleClientReport(*message.Quality)
		m.room.standbys.MarkChanged(m.State.Record.ID, false)
	case message.Rejoin != nil:
		m.room.rejoinTime = m.room.node.loop.Now()
		m.checkDeparture()
		// A new session is counted when it gets its ID.
		hasRestarted := m.media.HandleRejoin(message.Rejoin)
		if hasRestarted {
			m.Quality.HandleRejoin()
		} else if m.room.node.isMediaSilent() {
			// A standby that reached the client would have taken over before this second request.
			m.room.standbys.RotateStandbys()
		}
	}
}

func (m *member) ApplyState()       { m.media.UpdateWorker() }
func (m *member) IsConnected() bool { return m.media.IsPathAlive() }
func (m *member) EndSession()       { m.media.EndSession() }

func (m *member) CloseMedia() {
	m.media.EndSession()
	m.room.members.Delete(m.State.Record.ID)
}

func (m *member) startFirstSession() (hasStarted bool) {
	// A detached member is queued again when it attaches.
	r := m.room
	if r.isClosed || r.members.Get(m.State.Record.ID) != m || !m.IsAttached() || m.media.HasSession() {
		return false
	}
	m.media.StartSession()
	return true
}

func (m *member) isProtected() bool { return m.room.standbys.IsProtected(&m.State) }
