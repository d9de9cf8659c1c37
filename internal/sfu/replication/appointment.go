package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
	"github.com/curvato/steadycall/protocol"
)

// retirementTimeout bounds how long a working standby is kept for a client that
// only it can reach. It outlasts a client's change of gateway.
const retirementTimeout = 10 * time.Second

// rotationInterval is how long a new standby has to reach the clients and take over.
const rotationInterval = 1500 * time.Millisecond

// CheckStandbys appoints standbys for the vacant ranks, and in place of dispensable
// ones. A silent standby is kept while no other peer could replace it.
func (g *Group) CheckStandbys(isCutOff, needsStandbys bool) {
	var kept []*Link
	for index, link := range g.Links {
		if link.hasFailed() {
			link.releaseWaiters()
			continue
		}
		if link.Peer.Load.IsDraining {
			link.retire()
		}
		if link.retirementTime == 0 || !link.isCoveredBy(slices.Concat(kept, g.Links[index+1:])) {
			kept = append(kept, link)
		}
	}
	// A node that hears nobody must not revoke the grant that is about to replace it.
	if len(kept) == wire.MaxStandbys || isCutOff && len(g.Links) > 0 || !needsStandbys || !g.canAppoint() {
		return
	}
	var taken []wire.Standby
	for _, link := range kept {
		taken = append(taken, link.Standby)
	}
	var chosen []*registry.Node
	for len(taken) < wire.MaxStandbys {
		node := g.config.Peers.ChooseStandby(taken)
		if node == nil {
			break
		}
		chosen, taken = append(chosen, node), append(taken, wire.Standby{
			Grant: roster.Grant{Address: node.Address}, Zone: node.Zone,
		})
	}
	hasReleasable := len(kept) > 0 && slices.ContainsFunc(g.Links, func(link *Link) bool {
		return link.Peer.Load.IsDraining && !slices.Contains(kept, link)
	})
	if len(chosen) > 0 || hasReleasable {
		g.appointStandbys(kept, chosen...)
	}
}

// RotateStandbys appoints another peer because no standby reaches the clients, at most once in each rotationInterval.
// If no rank is vacant, the peer replaces the first standby.
func (g *Group) RotateStandbys() {
	now := g.config.Loop.Now()
	if !g.canAppoint() || now.Sub(g.rotationTime) < rotationInterval {
		return
	}
	var taken []wire.Standby
	for _, link := range g.Links {
		taken = append(taken, link.Standby)
	}
	if node := g.config.Peers.chooseCandidate(taken, true); node != nil {
		g.rotationTime = now
		g.appointStandbys(g.Links[max(len(g.Links)+1-wire.MaxStandbys, 0):], node)
	}
}

func (g *Group) canAppoint() bool { return g.config.Room.Writer != nil && g.appointed == nil }

// retire asks for the standby's replacement, once the other one protects its clients.
func (l *Link) retire() {
	if l.retirementTime == 0 {
		l.retirementTime = l.group.config.Loop.Now()
	}
}

// isCoveredBy reports whether one of others can reach every client that this standby can.
func (l *Link) isCoveredBy(others []*Link) bool {
	isOverdue := l.retirementTime != 0 && l.group.config.Loop.Now().Sub(l.retirementTime) > retirementTimeout
	return slices.ContainsFunc(others, func(other *Link) bool {
		return other.IsLive() && (isOverdue ||
			!slices.ContainsFunc(l.group.config.Room.ListMembers(), func(m *room.Member) bool {
				return l.CanReach(&m.State) && !other.CanReach(&m.State)
			}))
	})
}

// appointStandbys commits grants for nodes, which rank after kept. The other standbys
// are released only after that commit, so that they can still take over during a store outage.
func (g *Group) appointStandbys(kept []*Link, nodes ...*registry.Node) {
	g.appointed = slices.Clone(kept)
	for _, node := range nodes {
		grant := g.config.Room.Writer.IssueGrant(node.Address, node.Incarnation)
		standby := wire.Standby{Grant: grant, Zone: node.Zone, Candidates: wireconv.EncodeCandidates(node.Candidates)}
		g.appointed = append(g.appointed, g.newLink(standby))
	}
	var grants [wire.MaxStandbys]roster.Grant
	for index, link := range g.appointed {
		grants[index] = link.Grant
	}
	g.config.Room.Writer.StageStandbys(grants[0], grants[1])
	g.updateStandbyLoads()
	g.config.Room.Writer.RunAfterCommit(func() {
		if !g.isClosed {
			g.installStandbys()
		}
	})
}

func (g *Group) installStandbys() {
	previous := g.Links
	g.Links, g.appointed = g.appointed, nil
	for _, link := range g.Links {
		link.Peer = g.config.Peers.monitor.Watch(link.Address, standbyHeartbeatInterval, 0)
	}
	for _, link := range previous {
		if slices.Contains(g.Links, link) {
			continue
		}
		g.config.Logger.Info("standby replaced", "previous", link.Address, "last", g.Links[len(g.Links)-1].Address)
		g.scheduleOwnershipCheck(link)
		g.GrantExpiryTime = g.config.Loop.Now().Add(GrantLifetime)
		g.config.Room.SendToSessions(protocol.ServerMessage{Revoke: &protocol.Revoke{Epoch: uint32(link.Epoch)}})
		// Pass any serial that the previous standby issued, in case it took over and died unnoticed.
		g.config.Room.LastSerial = max(g.config.Room.LastSerial, uint64(link.Epoch)<<SerialBits|1<<(SerialBits-1))
		link.release()
	}
	if !slices.Contains(g.Links, g.handoverTarget) {
		g.CancelHandover()
	}
	g.SendChanges()
}

// AdoptStandby continues the grant of the standby that ranked after this node.
func (g *Group) AdoptStandby(standby wire.Standby) {
	link := g.newLink(standby)
	// Sequence 1 would open the grant again if it has been closed.
	link.sequence = 1
	link.Peer = g.config.Peers.monitor.Watch(link.Address, standbyHeartbeatInterval, 0)
	g.Links = append(g.Links, link)
}

// SetReservedCount sets the number of participants for which the standbys keep capacity.
func (g *Group) SetReservedCount(reservedCount int) {
	g.reservedCount = reservedCount
	g.updateStandbyLoads()
}

// updateStandbyLoads charges the room to its standbys. The first that is not retiring would inherit it.
func (g *Group) updateStandbyLoads() {
	links, rank := g.Links, 0
	if g.appointed != nil {
		links = g.appointed
	}
	for _, link := range links {
		if link.retirementTime != 0 {
			link.setLoad(1, 1)
			continue
		}
		link.setLoad(rank, max(1, g.reservedCount))
		rank++
	}
}

// Close ends the replication of a room that closes. Those that rank
// after successor are not released, because it continues their grants.
func (g *Group) Close(successor roster.Grant) {
	for _, link := range g.appointed {
		link.setLoad(0, 0)
	}
	links := g.Links
	g.Links, g.appointed, g.isClosed = nil, nil, true
	isAdopted := false
	for _, link := range links {
		link.waiters = nil
		if isAdopted {
			link.stop()
		} else {
			link.release()
		}
		// A successor that has long been out of reach has adopted them already, or has replaced them.
		isAdopted = isAdopted || link.Grant == successor && g.config.Loop.Now().Sub(link.ReplyTerm.End) < GrantLifetime
	}
}

// PreferStandby starts to make best the first standby, if the present one shares this node's zone, is
// unhealthy or full, or if best is underloaded. So the next failure fills a node that has returned
// empty. ownerCount is the participants of this node.
func (g *Group) PreferStandby(best *registry.Node, ownerCount int) (hasStarted bool) {
	first, peers := g.GetLiveStandby(), g.config.Peers
	if !g.canAppoint() || first == nil || first.rank != 0 {
		return false
	}
	presentScore := peers.scoreLastingLoad(first.Address, first.Zone, -1)
	bestScore := peers.scoreLastingLoad(best.Address, best.Zone, g.reservedCount)
	isWorthwhile := placement.IsWorthReplacing(presentScore, bestScore, ownerCount) ||
		bestScore < presentScore && placement.IsWorthRelieving(first.Peer.Load, peers.monitor.GetPeer(best.Address).Load)
	return isWorthwhile && g.PromoteStandby(best)
}

// PromoteStandby takes the next step towards making best the first standby, which it must not be yet.
func (g *Group) PromoteStandby(best *registry.Node) (hasStarted bool) {
	first := g.GetLiveStandby()
	if !g.canAppoint() || first == nil || first.rank != 0 {
		return false
	}
	// The best peer takes the second rank, and moves up when it can reach the clients.
	switch last := g.Links[len(g.Links)-1]; {
	case last.Address == best.Address && last.IsLive():
		first.retire()
		g.updateStandbyLoads()
	case last.isCoveredBy([]*Link{first}):
		first.retire()
		g.appointStandbys([]*Link{first}, best)
	default:
		return false
	}
	return true
}
