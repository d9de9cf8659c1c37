package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// HandleEnvelope implements wire.Handler.
func (n *Node) HandleEnvelope(address string, envelope *wire.Envelope) {
	now := n.monitor.GetRunningTime()
	if n.receiveTime != 0 && n.hasNoClusterInput() {
		for _, watch := range n.ownerWatches.ListValues() {
			watch.HandleReconnection(n.loop.Now(), now.Sub(n.receiveTime))
		}
	}
	n.receiveTime, n.inputTime = now, n.loop.Now()
	n.Responder.RecordLoopProgress()
	switch {
	case envelope.Heartbeat != nil:
		// The Responder has answered it already.
		if envelope.Heartbeat.LinkID != 0 {
			n.gateways.OpenLink(address, envelope.Heartbeat.LinkID)
		}
	case envelope.HeartbeatReply != nil:
		n.handlePeerReply(address, envelope.HeartbeatReply)
	case envelope.WitnessRequest != nil:
		n.monitor.HandleWitnessRequest(address, envelope.WitnessRequest)
	case envelope.WitnessReply != nil:
		if watch := n.ownerWatches.Get(envelope.WitnessReply.Request.Address); watch != nil {
			watch.handleVerdict(address, envelope.WitnessReply)
		}
	case envelope.Alert != nil:
		n.sendToGateways(envelope)
	case envelope.StoreStatus != nil:
		n.store.MergeStatus(*envelope.StoreStatus)
	case envelope.Locate != nil:
		n.store.MergeStatus(envelope.Locate.Store)
		n.resolver.HandleLocate(address, envelope.Locate)
	case envelope.Location != nil:
		n.followSuccessor(address, envelope.Location)
		n.yieldRoom(envelope.Location.Room, envelope.Location.Owner)
	case envelope.Query != nil:
		n.handleQuery(address, envelope.Query.Room)
	case envelope.IsDirectoryRequest:
		n.sendDirectory(address)
	case envelope.SilentRooms != nil:
		n.handleSilentRooms(envelope.SilentRooms)
	case envelope.Holding != nil:
		n.resolver.HandleHolding(address, envelope.Holding)
	case envelope.Attach != nil:
		n.handleAttach(address, envelope.Attach)
	case envelope.Request != nil:
		if attachment := n.gateways.GetAttachment(address, envelope.Request.AttachmentID); attachment != nil {
			attachment.HandleRequest(&envelope.Request.Message)
		}
	case envelope.Detach != nil:
		if attachment := n.gateways.GetAttachment(address, envelope.Detach.AttachmentID); attachment != nil {
			attachment.HandleDetach(envelope.Detach.IsRerouted)
		}
	case envelope.Replication != nil:
		n.handleReplication(address, envelope.Replication)
	case envelope.ReplicationAck != nil:
		if standby := n.getStandbyLink(envelope.ReplicationAck.Room, envelope.ReplicationAck.StandbyEpoch); standby != nil {
			standby.HandleAck(envelope.ReplicationAck)
		}
	case envelope.StandbyPath != nil:
		n.handleStandbyPath(envelope.StandbyPath)
	case envelope.PathRequest != nil:
		n.handlePathRequest(envelope.PathRequest)
	case envelope.PathReport != nil:
		n.comparison.HandleStandbyChecks(n.loop.Now(), envelope.PathReport.Room, envelope.PathReport.Checks)
	case envelope.IsRelocationRequest:
		n.relocations.handleRequest(n.loop.Now(), address)
	case envelope.SectionUpdate != nil:
		n.handleSectionUpdate(envelope.SectionUpdate)
	case envelope.RoomOwner != nil:
		n.handleRoomOwner(envelope.RoomOwner)
	case envelope.AdminRequest != nil:
		n.handleAdminRequest(address, envelope.AdminRequest)
	}
}

// HandleDisconnect implements wire.Handler.
func (n *Node) HandleDisconnect(address string) {
	n.monitor.HandleDisconnect(address)
	n.gateways.BreakLink(address)
	if watch := n.ownerWatches.Get(address); watch != nil {
		watch.checkOwner()
	}
	n.resolver.HandleDisconnect(address)
}

// HandleEvent takes an event from a media worker.
func (n *Node) HandleEvent(event mediaplane.Event) {
	n.Responder.RecordLoopProgress()
	switch event := event.(type) {
	case mediaplane.ProbeReply:
		isLast := n.workers.HandleProbeReply(event)
		if isLast {
			n.handleWorkerTotals(n.workers.ListReplies())
		}
	case mediaplane.SessionStats:
		n.workers.HandleStats(event)
	case mediaplane.PathChanged:
		if m := n.findSessionMember(event.Key); m != nil {
			m.handlePathChange(event)
			if event.State == mediaplane.PathNominated {
				m.Quality.HandleNomination()
			}
		} else if standby := n.getStandbyRoom(event.Key.Room); standby != nil {
			standby.HandlePathChange(event)
		}
	case mediaplane.ReplicaChanged:
		if m := n.findSessionMember(event.Key); m != nil {
			m.Quality.AddSamples(&event.Samples)
			m.handleReplica(event.Replica)
		}
	case mediaplane.SlotsChanged:
		if m := n.findSessionMember(event.Key); m != nil {
			m.media.HandleSlots(event.Slots)
		}
	case mediaplane.EncodingsChanged:
		if m := n.findSessionMember(event.Key); m != nil {
			m.media.HandleEncodings(event.Encodings)
		}
	case mediaplane.SpeakersChanged:
		if room := n.getRoom(event.Room.Name, event.Room.Epoch); room != nil {
			room.handleSpeakers(event.Speakers)
		}
	case mediaplane.PathsMeasured:
		n.handleMeasuredPaths(event)
	case mediaplane.ClientsResponded:
		if standby := n.getStandbyRoom(event.Room); standby != nil {
			standby.handleClientResponse()
		}
	}
}

func (n *Node) handlePeerReply(address string, reply *wire.HeartbeatReply) {
	peer := n.monitor.GetPeer(address)
	hasReconnected := peer != nil && peer.IsClosed
	n.monitor.HandleReply(address, reply)
	n.store.MergeStatus(reply.Store)
	if hasReconnected {
		// The notice of a takeover may have been lost with the connection. The answer to a replication repeats it.
		for _, r := range n.rooms.ListValues() {
			r.standbys.HandleReconnection(address)
		}
	}
	if watch := n.ownerWatches.Get(address); watch != nil && reply.Load.IsMediaSilent {
		watch.checkOwner()
	}
	n.resolver.HandleHeartbeatReply(address, reply.SendTime)
}
