package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

const (
	// gatewayTimeout is the silence after which a gateway's clients count as detached.
	gatewayTimeout = 5 * time.Second
	// A gateway whose link has broken is told of this node every announcementInterval, for
	// restartPeriod. By then the node has noticed an outage of the store, which prolongs that.
	announcementInterval = 400 * time.Millisecond
	restartPeriod        = 2 * cleanup.Interval
	// gatewayMemory is how long a broken link is remembered, for a gateway that was only paused.
	gatewayMemory = 10 * time.Minute
	// minSlotDelay lets a heartbeat that is a tick early count for its slot.
	minSlotDelay = 75 * time.Millisecond
)

// gatewayLink is one link ID of one gateway, and the client connections that it carries.
type gatewayLink struct {
	node     *Node
	address  string
	id       uint64
	isBroken bool
	// hasExited means that the connection closed sooner than a silence would have closed it.
	hasExited bool
	// isSaturated is from the latest heartbeat.
	isSaturated bool
	// reportedVersions holds the roster versions that the gateway has been told, by room. It is nil before the first reply.
	reportedVersions map[string]uint64
	// snapshotID is that of the roster snapshot which the gateway holds, or 0.
	snapshotID  uint64
	attachments sorted.Map[uint64, *attachment]
	data        gatewayData
	verdicts    detector.GatewayVerdicts

	receiveTime, announcementTime eventloop.RunningTime
}

// attachment is one client connection. Its member is nil until the Attach is accepted.
type attachment struct {
	link     *gatewayLink
	request  *wire.Attach
	room     *room
	member   *member
	isClosed bool
	// rosterVersion is the latest change that the client has been sent.
	rosterVersion uint64
	arrivalTime   eventloop.Time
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
	data                       attachmentData
}

// getGatewayLink returns the link with linkID, which replaces any earlier link of that gateway.
func (n *Node) getGatewayLink(address string, linkID uint64) *gatewayLink {
	link := n.gateways.Get(address)
	if link == nil || link.id != linkID {
		if link != nil {
			link.breakLink()
		}
		link = &gatewayLink{node: n, address: address, id: linkID}
		n.gateways.Put(address, link)
	}
	link.receiveTime = n.monitor.GetRunningTime()
	return link
}

func (n *Node) describeGateways() []detector.Gateway {
	gateways := make([]detector.Gateway, 0, n.gateways.GetCount())
	for l := range n.gateways.IterateValues() {
		gateways = append(gateways, detector.Gateway{
			Address: l.address, IsBroken: l.isBroken, HasExited: l.hasExited, ReceiveTime: l.receiveTime, Verdicts: &l.verdicts,
		})
	}
	return gateways
}

func (l *gatewayLink) isSilent() bool {
	return detector.IsGatewaySilent(l.node.monitor.GetRunningTime(), l.receiveTime, l.node.gateways.GetCount())
}

func (n *Node) handleHeartbeat(address string, heartbeat *wire.Heartbeat) {
	reply := &wire.HeartbeatReply{SendTime: heartbeat.SendTime, Incarnation: n.self.Incarnation}
	if heartbeat.ExitIncarnation != 0 {
		n.handleAnnouncedExit(address, heartbeat.ExitIncarnation)
	}
	if heartbeat.LinkID != 0 {
		link := n.getGatewayLink(address, heartbeat.LinkID)
		n.data.getBudget().SetShare(heartbeat.DataShare)
		if link.isSaturated = heartbeat.IsSaturated; link.isBroken {
			reply.BrokenLinkID = heartbeat.LinkID
		}
	}
	n.workers.RunIfResponsive(address, func() {
		reply.Load, reply.SlotDelay = n.getLoad(), n.getSlotDelay(address)
		reply.Store = n.store.GetStatus()
		if link := n.gateways.Get(address); link != nil {
			reply.RoomVersions = link.takeRoomVersions()
			reply.DataDemand = n.data.getDemand()
		} else {
			reply.Load.OtherDrainCount = n.countOtherDrains(address)
		}
		n.send(address, &wire.Envelope{HeartbeatReply: reply})
	})
}

// getSlotDelay returns the time until the turn of the gateway at address, or 0 if it has none.
func (n *Node) getSlotDelay(address string) time.Duration {
	gateway := n.gateways.Get(address)
	if gateway == nil {
		return 0
	}
	links := slices.DeleteFunc(n.gateways.ListValues(), func(link *gatewayLink) bool { return link.isBroken })
	index := slices.Index(links, gateway)
	if index < 0 || len(links) <= detector.MaxUnscheduledGateways {
		return 0
	}
	period := min(time.Duration(len(links))*detector.SlotInterval, detector.MaxSlotPeriod)
	// The node's own phase spreads one gateway's heartbeats to all nodes over the period.
	offset := period*time.Duration(index)/time.Duration(len(links)) + time.Duration(n.self.Incarnation%uint64(period))
	return n.loop.Now().Add(minSlotDelay - offset).RoundUp(period).Add(offset).Sub(n.loop.Now())
}

func (n *Node) checkGateways() {
	peers := n.monitor.ListPeers()
	isScaledDown := !slices.ContainsFunc(peers, n.isPeerLost) && slices.ContainsFunc(peers, func(peer *liveness.Peer) bool { return n.hasAnnouncedExit(peer.Address) })
	for _, link := range n.gateways.ListValues() {
		switch silence := n.monitor.GetRunningTime().Sub(link.receiveTime); {
		// A silent gateway is part of the sign of a partition.
		case silence > gatewayMemory && !n.store.hasRecentlyFailed() && (n.renewer.GetSuspicionTime() == 0 || isScaledDown && link.hasExited):
			n.gateways.Delete(link.address)
		case silence > gatewayTimeout:
			link.breakLink()
		}
		link.announceIfRestarting()
	}
}

// announceIfRestarting introduces this node to a gateway that may have restarted, and cannot read the registry while the store is down.
func (l *gatewayLink) announceIfRestarting() {
	n, now := l.node, l.node.monitor.GetRunningTime()
	if l.isBroken && now.Sub(l.announcementTime) >= announcementInterval && (now.Sub(l.receiveTime) < restartPeriod || n.store.hasRecentlyFailed()) {
		l.announcementTime = now
		n.sendDirectory(l.address)
	}
}

func (n *Node) getAttachment(address string, id uint64) *attachment {
	if link := n.gateways.Get(address); link != nil {
		return link.attachments.Get(id)
	}
	return nil
}

func (n *Node) handleAttach(address string, request *wire.Attach) {
	link := n.getGatewayLink(address, request.LinkID)
	if link.isBroken {
		return
	}
	room := n.getRoom(request.Room, request.Epoch)
	if room == nil {
		n.denyRoom(address, request.Room, request.Epoch)
		return
	}
	added := &attachment{link: link, request: request, room: room, arrivalTime: n.loop.Now()}
	link.attachments.Put(request.AttachmentID, added)
	room.attachments[added] = struct{}{}
	room.handleAttach(added)
}

func (n *Node) sendToGateways(envelope *wire.Envelope) {
	for _, link := range n.gateways.ListValues() {
		if !link.isBroken {
			n.send(link.address, envelope)
		}
	}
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

func (l *gatewayLink) breakLink() {
	if !l.isBroken {
		l.hasExited = l.node.monitor.GetRunningTime().Sub(l.receiveTime) < gatewayTimeout/2
	}
	l.isBroken, l.data.waiting = true, nil
	for _, attachment := range slices.Backward(l.attachments.ListValues()) {
		attachment.close()
	}
}

func (a *attachment) close() {
	if a.isClosed {
		return
	}
	a.isClosed = true
	a.link.attachments.Delete(a.request.AttachmentID)
	delete(a.room.attachments, a)
	if a.member != nil {
		a.member.attachment, a.member.presenceTime = nil, a.link.node.monitor.GetRunningTime()
	}
}

func (a *attachment) send(message protocol.ServerMessage, cursor wire.Cursor) {
	if a.member == nil || a.member.mayReceive(&message) {
		a.sendDelivery(&wire.Delivery{Payload: message.Encode(), Cursor: cursor})
	}
}

// sendFinal closes the client's connection after message.
func (a *attachment) sendFinal(message protocol.ServerMessage) {
	isCapacityRefusal := message.Error != nil && message.Error.Code == protocol.ErrorNoCapacity
	isLeave := message.Error != nil && message.Error.Code == protocol.ErrorLeft && message.Error.LeaveReason != protocol.LeaveRosterLost
	a.sendDelivery(&wire.Delivery{Payload: message.Encode(), IsFinal: true, AwaitsApplied: isLeave, IsCapacityRefusal: isCapacityRefusal})
	a.close()
}

func (a *attachment) refuse(err *protocol.Error) {
	err.IsFatal = true
	a.sendFinal(protocol.ServerMessage{Error: err})
}

func (a *attachment) sendDelivery(delivery *wire.Delivery) {
	if !a.isClosed {
		delivery.AttachmentIDs = []uint64{a.request.AttachmentID}
		a.link.node.send(a.link.address, &wire.Envelope{Delivery: delivery})
	}
}

// broadcast encodes message once, and sends one Delivery to each gateway of members.
func (r *room) broadcast(members []*member, message protocol.ServerMessage, cursor wire.Cursor) {
	deliveries := map[string]*wire.Delivery{}
	var addresses []string
	var payload []byte
	for _, member := range members {
		if a := member.attachment; a == nil || !member.mayReceive(&message) || message.Roster != nil && a.awaitsReplay {
			continue
		}
		if payload == nil {
			payload = message.Encode()
		}
		address := member.attachment.link.address
		delivery := deliveries[address]
		if delivery == nil {
			delivery = &wire.Delivery{Payload: payload, Cursor: cursor}
			deliveries[address] = delivery
			addresses = append(addresses, address)
		}
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, member.attachment.request.AttachmentID)
	}
	for _, address := range addresses {
		r.node.send(address, &wire.Envelope{Delivery: deliveries[address]})
	}
}
