package control

import (
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// sectionTimeout is the silence after which section 0 takes another section to have no owner. An owner that is merely
// cut off has been replaced by then, unless its clients' gateways are cut off with it.
const sectionTimeout = 2 * replication.GrantLifetime

// remoteMember is, in section 0, a member whose media session is in another section. It implements room.Media.
type remoteMember struct {
	*room.Member
	room *ownedRoom
	// connectedTime is when that section last reported a working media path.
	connectedTime eventloop.Time
}

func (m *remoteMember) ResumeSession(*wire.Attach) { m.room.sendSpeakers(m.Member) }

// HandleSessionMessage ignores a message that the gateway relayed before it knew the section.
func (m *remoteMember) HandleSessionMessage(*protocol.ClientMessage) {}

func (m *remoteMember) ApplyState() {
	peer := m.room.openSpread().OpenPeer(m.State.Record.Section)
	peer.IsDue, peer.NeedsMembers, peer.MemberVersion = true, true, m.room.RosterVersion
}

func (m *remoteMember) IsConnected() bool {
	return m.room.node.loop.Now().Sub(m.connectedTime) < 2*roomTickInterval
}

func (m *remoteMember) EndSession() { m.ApplyState() }

func (m *remoteMember) CloseMedia() {
	m.ApplyState()
	m.room.remoteMembers.Delete(m.State.Record.ID)
}

func (r *ownedRoom) listSectionMembers(index int) wire.SectionMembers {
	list := wire.SectionMembers{Index: index}
	for _, m := range r.remoteMembers.ListValues() {
		if state := &m.State; state.Record.Section == index {
			listed := wire.SectionMember{Record: state.Record, Update: state.Update, IsLeaving: state.IsLeaving}
			list.Members = append(list.Members, listed)
		}
	}
	return list
}

// handleFollowerUpdate runs in section 0.
func (s *spread) handleFollowerUpdate(update *wire.SectionUpdate) {
	r, now := s.room, s.room.node.loop.Now()
	if s.GetPeer(update.State.Index) == nil {
		// The section has no members, and may not know that yet.
		if update.State.DurableVersion < r.RosterVersion {
			reply := s.newUpdate()
			s.addMembers(reply, update.State.Index)
			r.node.sendSectionUpdate(update.State.Owner.Address, reply)
		}
		return
	}
	s.HandleUpdate(now, update.State)
	isFromOwner := s.GetPeer(update.State.Index).Owner == update.State.Owner
	for _, status := range update.Members {
		if m := r.remoteMembers.Get(status.MemberID); m != nil && isFromOwner {
			m.State.Quality = status.Quality
			r.standbys.MarkChanged(status.MemberID, false)
			if status.IsConnected {
				m.connectedTime = now
			}
		}
	}
	s.finishRemovals()
}

func (s *spread) removeEmptySections() {
	hasMembers := map[int]bool{}
	for _, m := range s.room.remoteMembers.ListValues() {
		hasMembers[m.State.Record.Section] = true
	}
	for _, peer := range s.ListPeers() {
		isInformed := peer.DurableVersion >= peer.MemberVersion ||
			peer.GetSilence(s.room.node.loop.Now()) > sectionTimeout
		if !hasMembers[peer.Index] && isInformed {
			s.RemovePeer(peer.Index)
		}
	}
	s.finishRemovals()
}

// forwardAdminRequest passes a request about a member to the owner of its section,
// which answers the gateway at address.
func (m *remoteMember) forwardAdminRequest(address string, request wire.AdminRequest) {
	n, index := m.room.node, m.State.Record.Section
	owner := m.room.spread.GetPeer(index).Owner
	request.Room = schema.FormatSectionName(request.Room, index)
	request.Epoch, request.ReplyAddress = owner.Epoch, address
	switch owner.Address {
	case "":
		n.send(address, &wire.Envelope{AdminReply: &wire.AdminReply{
			ID: request.ID, Stats: wire.MemberStats{IsAttached: m.IsAttached()},
		}})
	case n.self.Address:
		n.handleAdminRequest(address, &request)
	default:
		n.send(owner.Address, &wire.Envelope{AdminRequest: &request})
	}
}
