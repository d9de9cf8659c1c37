package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// HandleEnvelope implements wire.Handler.
func (n *Node) HandleEnvelope(address string, envelope *wire.Envelope) {
	n.cluster.RecordInput()
	// An interim reply can overtake the notice of a takeover, so it is no evidence for a beacon.
	if envelope.InterimReply == nil {
		n.recordInput(address)
	}
	switch {
	case envelope.Heartbeat != nil:
		n.handleHeartbeat(address, envelope.Heartbeat, n.spread.Prober.AnswerProbe(address, envelope.RelayProbe))
	case envelope.HeartbeatReply != nil:
		n.monitor.HandleReply(address, envelope.HeartbeatReply)
		n.spread.Prober.HandleReply(address, envelope.RelayProbe)
		n.measureDistance(address, envelope.HeartbeatReply)
		n.cluster.RecordRegionReply(address, envelope.HeartbeatReply.SendTime)
		n.mergePeerStatus(address, envelope.HeartbeatReply.Store)
		n.handlePeerReply(address, envelope.HeartbeatReply.Load)
	case envelope.InterimReply != nil:
		n.monitor.HandleInterimReply(address, envelope.InterimReply)
	case envelope.WitnessRequest != nil:
		n.monitor.HandleWitnessRequest(address, envelope.WitnessRequest)
	case envelope.WitnessReply != nil:
		n.handleWitnessReply(address, envelope.WitnessReply)
	case envelope.Alert != nil:
		n.gateways.SendToAll(envelope)
	case envelope.StoreStatus != nil:
		n.store.MergeStatus(*envelope.StoreStatus)
	case envelope.StoreRequest != nil:
		n.store.HandleRequest(address, envelope.StoreRequest)
	case envelope.StoreReply != nil:
		n.store.HandleReply(envelope.StoreReply)
	case envelope.Locate != nil:
		n.store.MergeStatus(envelope.Locate.Store)
		n.lookups.HandleLocate(address, envelope.Locate)
	case envelope.Location != nil:
		n.handleLocation(address, envelope.Location)
		n.handleSectionLocation(envelope.Location)
	case envelope.Query != nil:
		n.handleQuery(address, envelope.Query)
	case envelope.IsDirectoryRequest:
		n.sendDirectory(address)
	case envelope.SilentOwners != nil:
		n.handleSilentRooms(envelope.SilentRooms, envelope.SilentOwners)
	case envelope.Holding != nil:
		if hasLookup := n.lookups.HandleHolding(address, envelope.Holding); !hasLookup && envelope.Holding.Relay.Holder == "" {
			n.scanner.HandleHolding(address, envelope.Holding)
		}
	case envelope.Attach != nil:
		n.handleAttach(address, envelope.Attach)
	case envelope.Request != nil:
		n.rosters.HandleRequest(address, envelope.Request)
	case envelope.Applied != nil:
		if room := n.rooms.Get(envelope.Applied.Room); room != nil {
			room.roster.HandleApplied(envelope.Applied)
		}
	case envelope.Replacement != nil:
		n.rosters.HandleReplacement(address, envelope.Replacement)
	case envelope.ResumeAttempt != nil:
		n.handleResumeAttempt(envelope)
	case envelope.DataReceipt != nil:
		if link := n.gateways.Get(address); link != nil {
			link.HandleDataReceipt(envelope.DataReceipt)
		}
	case envelope.Detach != nil:
		n.rosters.HandleDetach(address, envelope.Detach.AttachmentID)
	case envelope.Replication != nil:
		n.history.AddCopies(envelope.Replication.EndedCalls...)
		n.handleReplication(address, envelope.Replication)
	case envelope.EndedCalls != nil:
		n.history.AddCopies(envelope.EndedCalls...)
	case envelope.ReplicationAck != nil:
		n.handleReplicationAck(envelope.ReplicationAck)
	case envelope.WindowProbe != nil:
		n.send(address, &wire.Envelope{WindowReply: envelope.WindowProbe})
	case envelope.WindowReply != nil:
		n.peers.HandleWindowReply(address, envelope.WindowReply)
	case envelope.TrialResult != nil:
		n.moves.HandleTrialResult(envelope.TrialResult)
	case envelope.PathProbe != nil:
		n.handlePathProbe(address, envelope.PathProbe)
	case envelope.NeedsPathProbe:
		n.peers.ProbeFaultyPeer(n.registry.GetNode(address))
	case envelope.IsPathProbeAnswered:
		n.peers.HandleProbeSuccess(address)
	case envelope.StandbyPath != nil:
		n.handleStandbyPath(envelope.StandbyPath)
	case envelope.Dismissal != nil:
		n.handleDismissal(envelope.Dismissal)
	case envelope.DismissalAck != nil:
		n.handleDismissalAck(envelope.DismissalAck)
	case envelope.PathRequest != nil:
		n.handlePathRequest(*envelope.PathRequest)
	case envelope.PathReport != nil:
		n.mediaPath.HandleMeasurement(*envelope.PathReport)
	case envelope.StrayAudio != nil:
		n.handleStrayAudio(*envelope.StrayAudio)
	case envelope.DataKeys != nil:
		n.dataKeys.AddKeys(envelope.DataKeys.Keys)
		n.send(address, &wire.Envelope{DataKeys: &wire.DataKeys{Keys: n.dataKeys.GetKeys()}})
	case envelope.Payloads != nil:
		n.payloads.HandleMessage(address, envelope.Payloads)
	case envelope.SectionFeed != nil, envelope.SectionStatus != nil:
		n.handleSectionMessage(envelope)
	case envelope.RelayTest != nil:
		n.spread.Prober.HandleTest(address, envelope.RelayTest)
	case envelope.AdminRequest != nil:
		n.handleAdminRequest(address, envelope.AdminRequest)
	}
}

// HandleDisconnect implements wire.Handler.
func (n *Node) HandleDisconnect(address string) {
	n.monitor.HandleDisconnect(address)
	n.payloads.HandleDisconnect(address)
	if link := n.gateways.Get(address); link != nil {
		link.Break()
	}
	if watch := n.ownerWatches.Get(address); watch != nil {
		watch.checkOwner()
	}
	n.lookups.HandleDisconnect(address)
}

// HandleEvent takes an event from a media worker.
func (n *Node) HandleEvent(event mediaplane.Event) {
	switch event := event.(type) {
	case mediaplane.ProbeReply:
		n.handleProbeReply(event)
	case mediaplane.QualitySampled:
		n.handleSamples(event.Samples)
	case mediaplane.SessionStats:
		n.workers.HandleStats(event)
	case mediaplane.PathChanged:
		if m := n.getSessionMember(event.Key); m != nil {
			m.HandlePathChange(event)
		} else if standby := n.getStandbyRoom(event.Key.Room); standby != nil {
			standby.replica.HandlePathChange(event)
		} else {
			n.handleProbedPath(event)
		}
	case mediaplane.NominationIgnored:
		if m := n.getSessionMember(event.Key); m != nil {
			m.HandleIgnoredNomination()
		}
	case mediaplane.ReplicaChanged:
		if m := n.getSessionMember(event.Key); m != nil {
			m.HandleReplica(event.Replica)
		}
	case mediaplane.SlotsChanged:
		if m := n.getSessionMember(event.Key); m != nil {
			m.HandleSlots(event.Slots)
		}
	case mediaplane.EncodingsChanged:
		if m := n.getSessionMember(event.Key); m != nil {
			m.HandleEncodings(event.Encodings)
		}
	case mediaplane.SpeakersChanged:
		if room := n.getRoom(event.Room.Name, event.Room.Epoch); room != nil {
			room.media.HandleSpeakers(event.Speakers)
			room.sections.RunTick()
		}
	case mediaplane.StrayAudio:
		n.relayStrayAudio(event)
	case mediaplane.SectionsOverdue:
		if room := n.getRoom(event.Room.Name, event.Room.Epoch); room != nil {
			room.sections.HandleOverdueSections(event.Indexes)
		}
	case mediaplane.RelayProbeReceived:
		n.spread.Prober.HandleDatagram(event)
	case mediaplane.PathMeasured:
		n.handlePathMeasured(event)
	case mediaplane.SilenceReported:
		n.handleSilenceReport(event)
	case mediaplane.ClientsResponded:
		if standby := n.getStandbyRoom(event.Room); standby != nil {
			standby.handleClientResponse(event.MemberID)
		}
	}
}
