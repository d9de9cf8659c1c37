package control

import (
	"cmp"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
	"github.com/curvato/steadycall/protocol"
)

// sessionHost implements session.Host.
type sessionHost struct{ member *member }

func (h sessionHost) IsAttached() bool                       { return h.member.IsAttached() }
func (h sessionHost) SendCommand(command mediaplane.Command) { h.member.room.sendCommand(command) }
func (h sessionHost) MarkChanged(isUrgent bool) {
	h.member.room.standbys.MarkChanged(h.member.State.Record.ID, isUrgent)
}

func (h sessionHost) SendMessage(message protocol.ServerMessage) {
	h.member.SendMessage(message)
}

func (h sessionHost) RunAfterReplication(callback func()) {
	h.member.room.standbys.RunAfterReplication(func(bool) { callback() })
}

func (h sessionHost) AllocateSessionID(isRejoin bool) uint64 {
	r := h.member.room
	h.member.unreachableTime = 0
	if isRejoin {
		r.node.rejoinCount++
		h.member.Quality.HandleRejoin()
	}
	return r.AllocateSerial()
}

func (h sessionHost) ListStandbys() []session.Standby {
	standbys := make([]session.Standby, len(h.member.room.standbys.Links))
	for index, link := range h.member.room.standbys.Links {
		standbys[index] = session.Standby{
			Epoch: link.Epoch, Candidates: wireconv.DecodeCandidates(link.Candidates),
			IsLive: link.IsLive(), CanReach: link.CanReach(&h.member.State), HasChecked: link.HasChecked(&h.member.State),
		}
	}
	return standbys
}

func (m *member) handleReplica(replica *mediaplane.Replica) {
	m.unreachableTime = cmp.Or(m.unreachableTime, m.room.node.loop.Now())
	if !replica.Media.IsUnreachable {
		m.unreachableTime = 0
	}
	m.media.HandleReplica(replica)
	if replica.Media.IsUnreachable {
		m.room.redirectIfSuperseded()
	}
}
