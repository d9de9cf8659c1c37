package gateway

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// sectionDelay is how long a resume waits for the room's writer, before its section alone answers provisionally.
const sectionDelay = 250 * time.Millisecond

// sectionAttachment is the second attachment of a connection whose member is in a further section of its room. It
// carries the signalling of media, so that a rejoin needs only the section's owner. It implements routeUser.
//
// A client repeats its requests after each Joined, and gets none for a change of this owner. So the gateway repeats them.
type sectionAttachment struct {
	binding
	connection *Connection
	// delayTimer is set while the attachment waits for the writer's Joined.
	delayTimer *eventloop.Timer
	// latest has the client's latest message of each kind that is repeated.
	latest protocol.ClientMessage
	// rights are from the resume token.
	rights protocol.Rights
}

// getMediaBinding returns the binding to the owner that forwards the member's media.
func (c *Connection) getMediaBinding() *binding {
	if c.section != nil {
		return &c.section.binding
	}
	return &c.binding
}

// enterSection starts to locate the member's section, unless that is section 0.
func (c *Connection) enterSection(rights protocol.Rights) {
	g, index := c.gateway, c.state.Member.Section
	if index == 0 || c.section != nil || c.route == nil {
		return
	}
	s := &sectionAttachment{connection: c, rights: rights}
	s.delayTimer, s.servedTime = g.loop.RunAfter(sectionDelay, s.endDelay), g.monitor.GetRunningTime()
	c.section, s.route = s, g.openRoute(schema.FormatSectionName(c.state.Room, index))
	s.route.addUser(c.id, s)
}

func (s *sectionAttachment) endDelay() {
	if s.delayTimer.Stop(); s.route.isUsable() {
		s.attach()
	}
}

func (s *sectionAttachment) leaveRoute() {
	s.delayTimer.Stop()
	s.detach()
	s.route.removeUser(s.connection.id)
}

func (s *sectionAttachment) attach() {
	if s.attachmentID == 0 && !s.delayTimer.IsSet() {
		s.connection.sendAttach(&s.binding)
	}
}

func (s *sectionAttachment) detach()                    { s.connection.sendDetach(&s.binding) }
func (s *sectionAttachment) reportOwnerLoss()           { s.connection.sendHeartbeat() }
func (s *sectionAttachment) isAdmitted() bool           { return true }
func (s *sectionAttachment) hasLostMedia() bool         { return s.connection.reportsMediaLoss() }
func (s *sectionAttachment) refuse(err *protocol.Error) { s.connection.refuse(err) }

func (s *sectionAttachment) handleAttached() {
	c := s.connection
	s.markServed(c.gateway)
	if c.isMediaSilent = false; !c.hasSentJoined {
		c.sendJoined(protocol.Joined{
			Room: c.state.Room, MemberID: c.state.Member.ID, Rights: s.rights, Generation: c.generationID,
			RosterVersion: c.state.Cursor.RosterVersion, IsProvisional: true,
		}, nil)
	}
	if c.rejoinTime == 0 {
		s.latest.Rejoin = nil
	}
	for _, message := range []protocol.ClientMessage{
		{Subscribe: s.latest.Subscribe}, {Update: s.latest.Update}, {Answer: c.lastAnswer},
		{Rejoin: s.latest.Rejoin}, {Leave: s.latest.Leave},
	} {
		if message != (protocol.ClientMessage{}) {
			s.sendRequest(message, 0)
		}
	}
}

// repeatUpdateToWriter follows an attachment to the room's writer. The section forwards what an update turns on, so
// the roster must get it too, even if the client does not repeat it.
func (s *sectionAttachment) repeatUpdateToWriter() {
	if s.latest.Update != nil {
		s.connection.sendRequest(protocol.ClientMessage{Update: s.latest.Update}, 0)
	}
}

// relayMessage passes on what concerns media, and reports whether the room's writer needs message too.
func (s *sectionAttachment) relayMessage(message protocol.ClientMessage, units int) (isForWriter bool) {
	switch {
	case message.Answer != nil:
	case message.Rejoin != nil:
		s.latest.Rejoin = message.Rejoin
	case message.Subscribe != nil:
		s.latest.Subscribe = message.Subscribe
	case message.Update != nil:
		s.latest.Update, isForWriter = message.Update, true
	case message.Leave != nil:
		s.latest.Leave, isForWriter = message.Leave, true
	default:
		return true
	}
	s.sendRequest(message, units)
	return isForWriter
}

// SectionSummary describes a further section of a room, as last committed.
type SectionSummary struct {
	Index          int    `json:"index"`
	MemberCount    int    `json:"memberCount"`
	OwnerAddress   string `json:"ownerAddress"`
	StandbyAddress string `json:"standbyAddress"`
	// DroppedAddresses is as in RoomSummary.
	DroppedAddresses []string `json:"droppedAddresses,omitempty"`
}

func newSectionSummary(index int, h roster.Header) SectionSummary {
	return SectionSummary{index, h.MemberCount, h.Owner.Address, h.Standby.Address, h.Exposure.ListAddresses()}
}

// followStats repeats an AdminGetStats at the section that the room's writer names.
func (g *Gateway) followStats(room, identity string, done func(wire.AdminReply)) func(wire.AdminReply) {
	return func(reply wire.AdminReply) {
		if reply.Section == 0 {
			done(reply)
			return
		}
		name := schema.FormatSectionName(room, reply.Section)
		g.callOwner(wire.AdminRequest{Action: wire.AdminGetStats, Room: name, Identity: identity}, func(reply wire.AdminReply) {
			if reply.Error != nil && reply.Error.Code == protocol.ErrorNotFound {
				// The section has yet to store the join, or has stored a later leave.
				reply = wire.AdminReply{}
			}
			done(reply)
		})
	}
}
