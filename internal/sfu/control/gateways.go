package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// attachment is one client connection. Its member is nil until the Attach is accepted.
type attachment struct {
	*gatewaylink.Connection
	room   *room
	member *member
	// rosterVersion is the latest change that the client has been sent.
	rosterVersion uint64
	// replacedID is the member that the gateway has allowed this join to replace.
	replacedID protocol.MemberID
	// hasProbedStore means that a write has committed since this join arrived.
	hasProbedStore bool
	// isConfirmed means that a commit has confirmed its join or resume. Until then its Joined is provisional.
	isConfirmed bool
	// awaitsReplay means that it is in the node's replayQueue.
	awaitsReplay bool
	// isCancelled means that the client has sent Leave before its join was answered.
	hasStagedJoin, isCancelled bool
	// dataStartIndex is the position in the data log at which the client attached.
	dataStartIndex uint64
}

func (n *Node) handleHeartbeat(address string, heartbeat *wire.Heartbeat) {
	reply := &wire.HeartbeatReply{SendTime: heartbeat.SendTime, Incarnation: n.self.Incarnation}
	if heartbeat.ExitIncarnation != 0 {
		n.handleAnnouncedExit(address, heartbeat.ExitIncarnation)
	}
	if heartbeat.LinkID != 0 {
		link := n.gateways.HandleHeartbeat(address, heartbeat)
		n.data.getBudget().SetShare(heartbeat.DataShare)
		if link.IsBroken() {
			reply.BrokenLinkID = heartbeat.LinkID
		}
	}
	n.workers.RunIfResponsive(address, func() {
		reply.Load, reply.SlotDelay = n.getLoad(), n.gateways.GetSlotDelay(address, n.self.Incarnation)
		reply.Store = n.store.GetStatus()
		if link := n.gateways.Get(address); link != nil {
			reply.RoomVersions = link.TakeRoomVersions(n.listOccupiedRooms())
			reply.DataDemand = n.data.getDemand()
		} else {
			reply.Load.OtherDrainCount = n.countOtherDrains(address)
		}
		n.send(address, &wire.Envelope{HeartbeatReply: reply})
	})
}

func (n *Node) listOccupiedRooms() []wire.RoomVersion {
	occupied := make([]wire.RoomVersion, 0, n.rooms.GetCount())
	for r := range n.rooms.IterateValues() {
		if r.members.GetCount() > 0 {
			occupied = append(occupied, wire.RoomVersion{Name: r.key.Name, Version: r.rosterVersion})
		}
	}
	return occupied
}

func (n *Node) checkGateways() {
	peers := n.monitor.ListPeers()
	hasExited := func(peer *liveness.Peer) bool { return n.hasAnnouncedExit(peer.Address) }
	announcements := n.gateways.Advance(gatewaylink.ClusterState{
		HasStoreFailed: n.store.hasRecentlyFailed(), SuspectsPartition: n.renewer.GetSuspicionTime() != 0,
		IsScaledDown: !slices.ContainsFunc(peers, n.isPeerLost) && slices.ContainsFunc(peers, hasExited),
	})
	for _, address := range announcements {
		n.sendDirectory(address)
	}
}

func (n *Node) getAttachment(address string, id uint64) *attachment {
	found, _ := n.gateways.GetClient(address, id).(*attachment)
	return found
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
	added := &attachment{room: room}
	added.Connection = link.AddConnection(request, added)
	room.attachments[added] = struct{}{}
	room.handleAttach(added)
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

// HandleClose implements gatewaylink.Client.
func (a *attachment) HandleClose() {
	delete(a.room.attachments, a)
	if a.member != nil {
		a.member.attachment, a.member.presenceTime = nil, a.room.node.monitor.GetRunningTime()
	}
}

// GetRelayedBytes implements gatewaylink.Client.
func (a *attachment) GetRelayedBytes() int { return a.room.getRelayedBytes() }

// listConnections returns the connections of those members that are attached.
func listConnections(members []*member) []*gatewaylink.Connection {
	connections := make([]*gatewaylink.Connection, 0, len(members))
	for _, m := range members {
		if m.attachment != nil {
			connections = append(connections, m.attachment.Connection)
		}
	}
	return connections
}

func (r *room) broadcast(message protocol.ServerMessage) {
	gatewaylink.Broadcast(listConnections(r.members.ListValues()), message, wire.Cursor{})
}
