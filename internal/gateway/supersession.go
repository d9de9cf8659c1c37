package gateway

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// An owner that has lost its standbys and the store can learn of a takeover only from a gateway.

// supersession is an announcement that has been passed on to the previous owner, which may not have received it.
type supersession struct {
	location wire.Location
	sendTime eventloop.Time
}

func (g *Gateway) notifyPreviousOwner(location *wire.Location) {
	if link := g.links.Get(location.PreviousOwner.Address); link != nil && link.incarnation == location.PreviousOwner.Incarnation {
		link.sendSupersession(wire.Location{Room: location.Room, Owner: location.Owner})
	}
}

func (l *nodeLink) sendSupersession(location wire.Location) {
	l.supersessions.Put(location.Room, supersession{location, l.gateway.loop.Now()})
	if !l.hasBeenReset {
		l.gateway.config.Network.Send(l.peer.Address, &wire.Envelope{Location: &location})
	}
}

// updateSupersessions drops those that reply confirms or makes needless, and repeats those that may have been lost.
func (l *nodeLink) updateSupersessions(reply *wire.HeartbeatReply, hasRestarted, mayHaveLostMessages bool) {
	for _, sent := range l.supersessions.ListValues() {
		switch {
		case mayHaveLostMessages && !hasRestarted:
			l.sendSupersession(sent.location)
		case hasRestarted || sent.sendTime < reply.SendTime:
			l.supersessions.Delete(sent.location.Room)
		}
	}
}
