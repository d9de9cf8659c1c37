package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// RetirementTimeout bounds how long a working standby is kept for a client that
// knows of the other standby, and does not reach it.
const RetirementTimeout = 10 * time.Second

// CheckStandbys appoints standbys for the vacant ranks, and in place of dispensable ones.
func (g *Group) CheckStandbys() {
	g.cancelFailedReplacement()
	g.updateReadiness()
	var kept []*Link
	for index, link := range g.standbys {
		if link.HasFailed() {
			if !link.hasExited() {
				g.lossTime = max(g.lossTime, link.Peer.AnsweredTime)
			}
			if link.releaseWaiters(); link.isReturnAwaited() {
				kept = append(kept, link)
			}
			continue
		}
		if link.Peer.Load.IsDraining {
			link.retire()
		}
		if !link.IsRetiring() || g.source.GetMove().Target == link ||
			!link.isCoveredBy(slices.Concat(kept, g.standbys[index+1:])) {
			kept = append(kept, link)
		}
	}
	g.sendCopiesToAppointed()
	// A node that hears nobody must not revoke the grant that is about to replace it.
	hasNoClusterInput := len(g.standbys) > 0 && g.peers.config.HasNoInput()
	if len(kept) == wire.MaxStandbys || hasNoClusterInput || g.source.GetWriter() == nil || g.appointed != nil {
		return
	}
	var taken []wire.Standby
	for _, link := range kept {
		taken = append(taken, link.Standby)
	}
	var chosen []*registry.Node
	for len(taken) < wire.MaxStandbys && g.source.NeedsStandbys() {
		node := g.peers.chooseStandby(g.peers.candidates, taken)
		if node == nil {
			break
		}
		chosen = append(chosen, node)
		taken = append(taken, wire.Standby{Grant: roster.Grant{Address: node.Address}, Zone: node.Zone})
	}
	hasReleasable := len(kept) > 0 && g.source.NeedsStandbys() && slices.ContainsFunc(g.standbys, func(link *Link) bool {
		return link.Peer.Load.IsDraining && !slices.Contains(kept, link)
	})
	if len(chosen) > 0 || hasReleasable || g.mustDropStandby() {
		g.appointStandbys(kept, chosen...)
	}
}

// mustDropStandby reports whether the header names a failed standby that is to be dropped even without a replacement.
// One that is only silent may return until its grant expires, unless a restriction waits for it.
// After a failure of the store, only the commit of such a restriction shows that the drop can commit too.
func (g *Group) mustDropStandby() bool {
	return (g.source.HasStoredRestriction() || !g.peers.config.HasStoreFailed()) &&
		slices.ContainsFunc(g.source.GetWriter().GetHeader().ListStandbys(), func(grant roster.Grant) bool {
			link := g.GetLink(grant.Epoch)
			return link == nil || link.isDeclined ||
				link.HasFailed() && (g.source.HasWaitingRestriction() || link.Peer.GetDelay() >= detector.GrantLifetime)
		})
}

// GetReplaceableLink returns the first standby, or nil while it or the owner is being replaced.
func (g *Group) GetReplaceableLink() *Link {
	if first := g.GetLiveLink(); g.source.GetWriter() != nil && g.appointed == nil && !g.source.GetMove().IsPending &&
		first != nil && first.rank == 0 {
		return first
	}
	return nil
}

func (g *Group) getLastLink() *Link { return g.standbys[len(g.standbys)-1] }

// ReplaceFirstStandby gives successor the first rank if a far standby can stay behind it. Otherwise it gives it the
// second, from which it moves up when it can reach the clients.
// If first reaches no client and the second standby does, that one moves up instead.
func (g *Group) ReplaceFirstStandby(first *Link, successor *registry.Node) (hasStarted bool) {
	switch last := g.getLastLink(); {
	case last != first && last.IsLive() && g.canPrecede(last, successor):
		return g.replaceStandby(first, last, successor)
	case last.IsLive() && (last.Address == successor.Address || last.hasBetterPathThan(first.Address)):
		return g.promoteLast(first)
	case !g.replaceStandby(last, first, successor):
		return false
	default:
		first.retire()
		g.appointed[1].isPromoted = true
		g.UpdateLoads()
		return true
	}
}

// promoteLast retires first in favour of the other standby.
func (g *Group) promoteLast(first *Link) (hasStarted bool) {
	first.retire()
	g.getLastLink().isPromoted = true
	g.UpdateLoads()
	return true
}

// replaceStandby appoints successor beside kept, in place of displaced unless that is kept. It does nothing if that would
// release the only standby that reaches some client, or a working one for a successor that has not shown that it works.
func (g *Group) replaceStandby(displaced, kept *Link, successor *registry.Node) (hasStarted bool) {
	if displaced != kept && (!displaced.isCoveredBy([]*Link{kept}) || !g.verifySuccessor(successor)) {
		return false
	}
	g.appointStandbys([]*Link{kept}, successor)
	return true
}

// retire asks for the standby's replacement, once the other one protects its clients.
func (l *Link) retire() {
	if !l.IsRetiring() {
		l.retirementTime = l.group.loop.Now()
	}
}

// isCoveredBy reports whether one of others has the data messages, and can reach every client that this standby can.
// After RetirementTimeout, a live one suffices if those clients know of it. One that has failed to reach any client of this node covers only a
// standby that drains, or reaches none either.
func (l *Link) isCoveredBy(others []*Link) bool {
	isOverdue := l.IsRetiring() && l.group.loop.Now().Sub(l.retirementTime) > RetirementTimeout
	return slices.ContainsFunc(others, func(other *Link) bool {
		if !l.Peer.Load.IsDraining && l.hasBetterPathThan(other.Address) {
			return false
		}
		return other.IsLive() && (isOverdue || other.HasHistory()) && !l.group.hasMember(func(member *wire.MemberState) bool {
			return l.CanReach(member) && !other.CanReach(member) && (!isOverdue || !other.IsKnownTo(member))
		})
	})
}

// appointStandbys commits grants for nodes, which rank after kept unless canPrecede holds. The other standbys
// are released only after that commit, so that they can still take over during a store outage.
func (g *Group) appointStandbys(kept []*Link, nodes ...*registry.Node) {
	g.appointed = append([]*Link{}, kept...)
	for _, node := range nodes {
		writer, index := g.source.GetWriter(), len(g.appointed)
		issueGrant := writer.IssueGrant
		if len(kept) == 1 && g.canPrecede(kept[0], node) {
			issueGrant, index = writer.IssueReservedGrant, 0
		} else if !g.peers.IsNear(node.Address) || len(kept) == 1 && kept[0].isPromoted && kept[0].IsRemote() {
			// After a move to kept, a node of this region is the far standby.
			issueGrant = writer.IssueLastGrant
		}
		link := g.newLink(wire.Standby{
			Grant: issueGrant(node.Address, node.Incarnation), Zone: node.Zone, Region: node.Region, Candidates: node.Candidates,
		})
		link.isUnready, g.appointed = index < len(kept), slices.Insert(g.appointed, index, link)
	}
	var grants [wire.MaxStandbys]roster.Grant
	for index, link := range g.appointed {
		grants[index] = link.Grant
	}
	g.UpdateLoads()
	dropped := slices.DeleteFunc(slices.Clone(g.standbys), func(link *Link) bool { return slices.Contains(kept, link) })
	g.runAfterClaimWindow(dropped, func() {
		g.source.GetWriter().StageStandbys(grants[0], grants[1])
		g.source.GetWriter().RunAfterCommit(func() {
			if !g.isClosed {
				g.installStandbys()
			}
		})
	})
}

func (g *Group) installStandbys() {
	previous := g.standbys
	g.standbys, g.appointed = g.appointed, nil
	for _, link := range g.standbys {
		link.Peer = g.peers.watchStandby(link.Address)
	}
	for _, link := range previous {
		if slices.Contains(g.standbys, link) {
			continue
		}
		g.logger.Info("standby dropped", "address", link.Address, "remaining", len(g.standbys))
		g.observer.HandleDrop(link)
		link.release()
	}
	g.observer.HandleAppointment()
	g.SendChanges()
}

// Adopt continues the grant of the standby that ranked after this node.
func (g *Group) Adopt(standby wire.Standby) {
	link := g.newLink(standby)
	g.peers.recordRegion(standby.Address, standby.Region)
	// Sequence 1 would open the grant again if it has been closed.
	link.sequence = 1
	link.Peer = g.peers.watchStandby(link.Address)
	g.standbys = append(g.standbys, link)
}

// UpdateLoads charges the room to its standbys. The first that is not retiring would inherit it.
func (g *Group) UpdateLoads() {
	rank := 0
	for _, link := range g.listStagedLinks() {
		if link.IsRetiring() {
			link.setLoad(1, 1)
			continue
		}
		link.setLoad(rank, max(1, g.source.GetReservedCount()))
		rank++
	}
}

// sendCopiesToAppointed sends the committed state of a room without a live standby to the nodes whose grants wait
// for the store.
// If the store has lost its data, the owner has the only copy.
func (g *Group) sendCopiesToAppointed() {
	if g.appointed == nil || g.GetLiveLink() != nil || !g.peers.config.HasStoreFailed() {
		return
	}
	writer := g.source.GetWriter()
	for _, link := range g.appointed {
		if !slices.Contains(g.standbys, link) && writer.HasUnsentChanges(link.rosterCursor) {
			link.sendRosterCopy()
		}
		link.scheduleCopy()
	}
}

// sendRosterCopy brings the archive of a node whose grant waits for the store up to the committed state.
func (l *Link) sendRosterCopy() {
	if delta := l.group.source.GetWriter().TakeDelta(&l.rosterCursor); delta != nil {
		l.sendMessage(&wire.Replication{Room: l.group.room, Roster: delta, IsReleased: true})
	}
}
