package control

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/sfu/move"
)

// This file connects the node and its rooms to package move.

func (n *Node) startPlanner() {
	n.moves = move.NewPlanner(move.Config{
		Loop: n.loop, Logger: n.logger, Interval: maintenanceInterval, Self: &n.self, Registry: n.registry,
		Distances: n.distances, Monitor: n.monitor, Peers: n.peers, Store: n.store, Archive: n.archive,
		MediaPath: n.mediaPath, Workers: n.workers, Restarts: n.restarts, GetOccupancy: n.getOccupancy, GetLoad: n.getLoad,
		GetResources: n.getResources, CountStandbyRooms: n.standbyRooms.GetCount, IsUnserved: n.isUnserved,
		IsRecovering: n.isRecovering, HasRecentTakeover: n.hasRecentTakeover,
		IsRegistered: n.isRegistered, RegisterSelf: n.registerSelf,
	})
}

// Drain refuses new rooms, moves the live calls to other nodes, unregisters the
// node and calls done, after at most 20 s. The process may then exit.
func (n *Node) Drain(done func()) { n.moves.Drain(done) }

func (r *ownedRoom) newMover() *move.Room {
	return r.node.moves.AddRoom(move.RoomConfig{
		Name: r.key.Name, Roster: r.roster, Media: r.media, Standbys: r.standbys,
		ReleaseIfSettled: r.releaseIfSettled, Yield: func() { r.yieldOwnership(roster.Grant{}) },
		TestDestination: r.sections.TestDestination,
		GetState: func() move.RoomState {
			return move.RoomState{
				ParticipantCount: r.participantCount, ReservedCount: r.reservedCount, TakeoverTime: r.takeover.Time,
				IsRecovered: r.isRecovered, IsHinted: r.isHinted,
			}
		},
	})
}
