package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
)

// AnswerHeartbeat implements wire.Responder. Unlike the other methods of Node, it is safe for concurrent use.
func (n *Node) AnswerHeartbeat(now eventloop.Time, heartbeat *wire.Heartbeat) *wire.InterimReply {
	return n.monitor.Responder.AnswerHeartbeat(now, heartbeat, n.config.Workers.GetLongestStall(now))
}

func (n *Node) handleHeartbeat(address string, heartbeat *wire.Heartbeat, replyProbe *wire.RelayProbe) {
	reply := &wire.HeartbeatReply{SendTime: heartbeat.SendTime, Incarnation: n.self.Incarnation}
	if heartbeat.ExitIncarnation != 0 {
		n.handleAnnouncedExit(address, heartbeat.ExitIncarnation)
	}
	if heartbeat.LinkID != 0 {
		link := n.gateways.HandleHeartbeat(address, heartbeat)
		n.rosters.SetDataShare(heartbeat.DataShare)
		if link.IsBroken() {
			reply.BrokenLinkID = heartbeat.LinkID
		}
	} else {
		n.recordUnlistedPeer(address)
	}
	n.workers.RunIfResponsive(address, func() {
		reply.Load, reply.SlotDelay = n.getLoad(), n.gateways.GetSlotDelay(address, n.self.Incarnation)
		reply.Store = n.store.GetStatus()
		if link := n.gateways.Get(address); link != nil {
			reply.RoomVersions = link.TakeRoomVersions(n.listOccupiedRooms())
			reply.DataDemand, reply.DataKeyDigest = n.rosters.GetDataDemand(), n.dataKeys.GetDigest()
		} else {
			reply.Load.OtherDrainCount = n.countOtherDrains(address)
			reply.Load.RemoteCount = n.countRegionStandbys(n.peers.GetRegion(address))
		}
		reply.RegionRoundTrips = n.distances.ListMeasured()
		n.send(address, &wire.Envelope{HeartbeatReply: reply, RelayProbe: replyProbe})
	})
}

func (n *Node) listOccupiedRooms() []wire.RoomVersion {
	occupied := make([]wire.RoomVersion, 0, n.rooms.GetCount())
	for r := range n.rooms.IterateValues() {
		if r.roster.GetMemberCount() > 0 {
			occupied = append(occupied, wire.RoomVersion{Name: r.key.Name, Version: r.roster.GetVersion()})
		}
	}
	return occupied
}

func (n *Node) checkGateways() {
	peers := n.monitor.ListPeers()
	hasExited := func(peer *liveness.Peer) bool { return n.hasAnnouncedExit(peer.Address) }
	announcements := n.gateways.Advance(gatewaylink.ClusterState{
		HasStoreFailed: n.store.HasRecentlyFailed(), SuspectsPartition: n.renewer.GetSuspicionTime() != 0,
		IsScaledDown: !slices.ContainsFunc(peers, n.isPeerLost) && slices.ContainsFunc(peers, hasExited),
	})
	for _, address := range announcements {
		n.sendDirectory(address)
	}
}

func (n *Node) handleAttach(address string, request *wire.Attach) {
	link := n.gateways.Open(address, request.LinkID)
	if link.IsBroken() {
		return
	}
	room := n.getRoom(request.Room, request.Epoch)
	if room == nil {
		n.denyRoom(address, request.Room, request.Epoch)
		return
	}
	room.startQueuedClaim()
	room.roster.AddConnection(link, request)
}

func (n *Node) sendDirectory(address string) {
	directory := &wire.Directory{}
	for _, room := range n.rooms.ListValues() {
		directory.Locations = append(directory.Locations, wire.Location{Room: room.key.Name, Owner: n.newGrant(room.key.Epoch)})
	}
	n.send(address, &wire.Envelope{Directory: directory})
}

// denyRoom tells a gateway that this node does not own a room under epoch.
func (n *Node) denyRoom(address, name string, epoch profile.Epoch) {
	n.send(address, &wire.Envelope{Location: &wire.Location{Room: name, Owner: n.getKnownOwner(name), DeniedEpoch: epoch}})
}
