package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

// retirementTimeout bounds how long a working standby is kept for a client that
// only it can reach. It outlasts a client's change of gateway.
const retirementTimeout = 10 * time.Second

// getLiveStandby returns the first standby that holds the room and answers, or nil.
func (r *room) getLiveStandby() *standbyLink {
	for _, link := range r.standbys {
		if link.isLive() {
			return link
		}
	}
	return nil
}

// checkStandbys appoints standbys for the vacant ranks, and in place of dispensable ones.
func (r *room) checkStandbys() {
	r.cancelFailedReplacement()
	var kept []*standbyLink
	for index, link := range r.standbys {
		if link.hasFailed() {
			if !r.node.hasHolderExited(link.Grant) {
				r.standbyLossTime = max(r.standbyLossTime, link.peer.AnsweredTime)
			}
			link.releaseWaiters()
			continue
		}
		if link.peer.Load.IsDraining {
			link.retire()
		}
		if link.retirementTime == 0 || r.move != nil && r.move.target == link || !link.isCoveredBy(slices.Concat(kept, r.standbys[index+1:])) {
			kept = append(kept, link)
		}
	}
	r.sendCopiesToAppointed()
	// A node that hears nobody must not revoke the grant that is about to replace it.
	hasNoClusterInput := len(r.standbys) > 0 && r.node.cluster.HasNoInput()
	if len(kept) == wire.MaxStandbys || hasNoClusterInput || r.writer == nil || r.appointed != nil {
		return
	}
	var taken []wire.Standby
	for _, link := range kept {
		taken = append(taken, link.Standby)
	}
	var chosen []*registry.Node
	for len(taken) < wire.MaxStandbys && r.needsStandbys() {
		node := r.node.peers.chooseStandby(r.node.peers.candidates, taken)
		if node == nil {
			break
		}
		chosen, taken = append(chosen, node), append(taken, wire.Standby{Grant: roster.Grant{Address: node.Address}, Zone: node.Zone})
	}
	hasReleasable := len(kept) > 0 && r.needsStandbys() && slices.ContainsFunc(r.standbys, func(link *standbyLink) bool {
		return link.peer.Load.IsDraining && !slices.Contains(kept, link)
	})
	if len(chosen) > 0 || hasReleasable || r.mustDropStandby() {
		r.appointStandbys(kept, chosen...)
	}
}

// mustDropStandby reports whether the header names a failed standby that is to be dropped even without a replacement.
// One that is only silent may return until its grant expires, unless a restriction waits for it.
func (r *room) mustDropStandby() bool {
	return !r.node.store.hasRecentlyFailed() && slices.ContainsFunc(r.writer.GetHeader().ListStandbys(), func(grant roster.Grant) bool {
		link := r.node.getStandbyLink(r.key.Name, grant.Epoch)
		return link == nil || link.isDeclined ||
			link.hasFailed() && (len(r.enforcement.requests) > 0 || link.peer.GetDelay() >= detector.GrantLifetime)
	})
}

// needsStandbys reports whether the room has or awaits members, or has state that must outlast this node and the store.
// replenishCopies covers an ended room only after its release, so until then a changed or inherited roster needs standbys.
func (r *room) needsStandbys() bool {
	return r.participantCount > 0 || r.reservation.isPending || r.rosterVersion > r.loadedVersion || r.takeoverTime != 0 ||
		!r.outbox.IsEmpty() || r.writer.GetHeader().HasActiveRemovals(r.node.clock.GetLowerBound())
}

// getReplaceableStandby returns the first standby, or nil while it or the owner is being replaced.
func (r *room) getReplaceableStandby() *standbyLink {
	if first := r.getLiveStandby(); r.writer != nil && r.appointed == nil && r.move == nil && first != nil && first.rank == 0 {
		return first
	}
	return nil
}

// replaceFirstStandby gives successor the second rank, from which it moves up when it can reach the clients.
// It does nothing if that would release the only standby that reaches some client.
// If first reaches no client and the second standby does, that one moves up instead.
func (r *room) replaceFirstStandby(first *standbyLink, successor *registry.Node) (hasStarted bool) {
	switch last := r.standbys[len(r.standbys)-1]; {
	case last.isLive() && (last.Address == successor.Address || last.hasBetterPathThan(first.Address)):
		first.retire()
		r.updateStandbyLoads()
	case last.isCoveredBy([]*standbyLink{first}):
		first.retire()
		r.appointStandbys([]*standbyLink{first}, successor)
	default:
		return false
	}
	return true
}

// retire asks for the standby's replacement, once the other one protects its clients.
func (l *standbyLink) retire() {
	if l.retirementTime == 0 {
		l.retirementTime = l.room.node.loop.Now()
	}
}

// isCoveredBy reports whether one of others has the data messages, and can reach every client that this standby can.
// After retirementTimeout any live one suffices. One that has failed to reach any client of this node covers only a standby that drains, or reaches none either.
func (l *standbyLink) isCoveredBy(others []*standbyLink) bool {
	isOverdue := l.retirementTime != 0 && l.room.node.loop.Now().Sub(l.retirementTime) > retirementTimeout
	return slices.ContainsFunc(others, func(other *standbyLink) bool {
		if !l.peer.Load.IsDraining && l.hasBetterPathThan(other.Address) {
			return false
		}
		return other.isLive() && (isOverdue || other.hasHistory() && !slices.ContainsFunc(l.room.members.ListValues(), func(m *member) bool {
			return l.canReach(m) && !other.canReach(m)
		}))
	})
}

// appointStandbys commits grants for nodes, which rank after kept. The other standbys
// are released only after that commit, so that they can still take over during a store outage.
func (r *room) appointStandbys(kept []*standbyLink, nodes ...*registry.Node) {
	r.appointed = append([]*standbyLink{}, kept...)
	for _, node := range nodes {
		grant := r.writer.IssueGrant(node.Address, node.Incarnation)
		r.appointed = append(r.appointed, r.newStandbyLink(wire.Standby{Grant: grant, Zone: node.Zone, Candidates: node.Candidates}))
	}
	var grants [wire.MaxStandbys]roster.Grant
	for index, link := range r.appointed {
		grants[index] = link.Grant
	}
	r.updateStandbyLoads()
	dropped := slices.DeleteFunc(slices.Clone(r.standbys), func(link *standbyLink) bool { return slices.Contains(kept, link) })
	r.runAfterClaimWindow(dropped, func() {
		r.writer.StageStandbys(grants[0], grants[1])
		r.writer.RunAfterCommit(func() {
			if !r.isClosed {
				r.installStandbys()
			}
		})
	})
}

func (r *room) installStandbys() {
	previous := r.standbys
	r.standbys, r.appointed = r.appointed, nil
	for _, link := range r.standbys {
		link.peer = r.node.monitor.Watch(link.Address, standbyHeartbeatInterval, 0)
	}
	for _, link := range previous {
		if slices.Contains(r.standbys, link) {
			continue
		}
		r.logger.Info("standby dropped", "address", link.Address, "remaining", len(r.standbys))
		r.broadcast(r.members.ListValues(), protocol.ServerMessage{Revoke: &protocol.Revoke{Epoch: uint32(link.Epoch)}}, wire.Cursor{})
		// Pass any serial that the previous standby issued, in case it took over and died unnoticed.
		r.lastSerial = max(r.lastSerial, uint64(link.Epoch)<<serialBits|1<<(serialBits-1))
		link.release()
	}
	if r.move != nil && !slices.Contains(r.standbys, r.move.target) {
		r.move.target = nil
	}
	r.updateCounts()
	r.sendReplication()
}

// adoptStandby continues the grant of the standby that ranked after this node.
func (r *room) adoptStandby(standby wire.Standby) {
	link := r.newStandbyLink(standby)
	// Sequence 1 would open the grant again if it has been closed.
	link.sequence, link.isAdopted = 1, true
	link.peer = r.node.monitor.Watch(link.Address, standbyHeartbeatInterval, 0)
	r.standbys = append(r.standbys, link)
}

// updateStandbyLoads charges the room to its standbys. The first that is not retiring would inherit it.
func (r *room) updateStandbyLoads() {
	links, rank := r.standbys, 0
	if r.appointed != nil {
		links = r.appointed
	}
	for _, link := range links {
		if link.retirementTime != 0 {
			link.setLoad(1, 1)
			continue
		}
		link.setLoad(rank, max(1, r.reservedCount))
		rank++
	}
}

// dropStandbys ends the replication of a room that closes. Those that rank
// after successor are not released, because it continues their grants.
func (r *room) dropStandbys(successor roster.Grant) {
	for _, link := range r.appointed {
		link.setLoad(0, 0)
	}
	links := r.standbys
	r.standbys, r.appointed = nil, nil
	isAdopted := false
	for _, link := range links {
		if link.waiters = nil; isAdopted {
			link.stop()
		} else {
			link.release()
		}
		isAdopted = isAdopted || link.Grant == successor
	}
}
