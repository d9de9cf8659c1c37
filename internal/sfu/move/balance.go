package move

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// moveExcessRoom starts to move one room, the largest that fits, of a node whose rooms have outgrown the guess that placed them.
// Rooms with a size hint, and those that have moved before, stay: a move costs its clients a short gap.
func (p *Planner) moveExcessRoom() {
	var peerLoads []wire.Load
	for _, candidate := range p.Peers.ListCandidates() {
		peer := p.Monitor.GetPeer(candidate.Address)
		if peer.IsUp(detector.StandbyTimeout) && !peer.Load.IsDraining && !peer.Load.IsDegraded() && candidate.Region == p.Self.Region {
			peerLoads = append(peerLoads, peer.Load)
		}
	}
	if len(peerLoads) < replication.MinPeerCount {
		return
	}
	load, rooms := p.GetLoad(), p.rooms.ListValues()
	if !placement.HasExcessLoad(load, peerLoads) {
		return
	}
	isMoving := slices.ContainsFunc(rooms, (*Room).IsPending)
	slices.SortStableFunc(rooms, func(a, b *Room) int { return b.GetState().ParticipantCount - a.GetState().ParticipantCount })
	for _, r := range rooms {
		target, state := r.Standbys.GetMoveTarget(), r.GetState()
		if state.IsHinted || state.TakeoverTime != 0 || target == nil || p.Peers.GetRegion(target.Address) != p.Self.Region ||
			!placement.IsWorthMoving(load, target.Peer.Load.GetSteady(), state.ParticipantCount) {
			continue
		}
		r.requestChange(reasonExcess, func() bool {
			if isMoving {
				return false
			}
			r.startOptionalMove()
			isMoving = true
			return true
		})
	}
}

// reliefInterval lets a worker's measured load show one move before the next starts.
const reliefInterval = 3 * time.Second

// relieveWorker moves one room of a saturated worker, the largest that may, to its first standby. A session cannot change
// its worker, so calls that end or grow unevenly can saturate one beside idle ones.
func (p *Planner) relieveWorker() {
	for _, name := range p.Workers.ListRoomsOfSaturatedWorker() {
		r := p.rooms.Get(name)
		if r == nil || r.isRelocating() {
			continue
		}
		r.requestChange(reasonSaturatedWorker, func() bool {
			target, now := r.Standbys.GetMoveTarget(), p.Loop.Now()
			if now.Sub(p.reliefTime) < reliefInterval || target == nil || !p.Peers.IsNear(target.Address) || !r.moveIfReady(r.fitsRegionalMove) {
				return false
			}
			p.reliefTime = now
			return true
		})
	}
}
