package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// handleWorkerTotals takes the reply of every worker to one probe.
func (n *Node) handleWorkerTotals(replies []mediaplane.ProbeReply) {
	var packetCount, acknowledgementCount, mediaCount uint64
	var lossReports detector.LossReports
	for index := range replies {
		reply := &replies[index]
		packetCount += reply.PacketsIn
		mediaCount += reply.RTPPacketsOut
		acknowledgementCount += reply.CheckResponses + reply.Forwarding.FeedbackPackets
		lossReports.TotalCount += reply.Forwarding.LossReports
		lossReports.UnusualCount += reply.Forwarding.UnusualLossReports
		lossReports.ShareSum += reply.Forwarding.LossShareSum
	}
	n.comparison.HandleMediaLoss(n.loop.Now(), lossReports)
	n.sharedLoss.HandleTotals(n.loop.Now(), lossReports)
	// The checks continue between bursts of loss, so that they sample the next one.
	if n.sharedLoss.IsRecent(n.loop.Now()) {
		n.comparison.StartComparison(n.loop.Now())
	}
	if n.workers.IsOverloaded() {
		n.comparison.HandleOverload()
	}
	now := n.monitor.GetRunningTime()
	isInputOverdue := n.inboundSilence.HandleCounts(now, packetCount, 0, n.hasClients)
	isAckOverdue := n.outboundSilence.HandleAcknowledgements(now, n.workers.GetDeliveryTimes().Acknowledged,
		acknowledgementCount, mediaCount, n.hasClients)
	// A client answers every check with one of its own, so those of
	// a node that receives nothing would displace all others.
	if (isInputOverdue || isAckOverdue) && !n.hasNoClusterInput() {
		for _, r := range n.rooms.ListValues() {
			r.sendCommand(mediaplane.CheckClients{Room: r.key})
			r.addStandbysToSessions()
		}
	}
	n.publishState()
}

// hasClients reports whether a member of an owned room has answered an offer, or is replacing a session.
func (n *Node) hasClients() bool {
	hasAnswered := func(m *member) bool {
		return m.State.Session.RemoteFingerprint != "" || m.media.HasSession() && m.media.HasConnected() && m.IsAttached()
	}
	return slices.ContainsFunc(n.rooms.ListValues(), func(r *ownedRoom) bool {
		return slices.ContainsFunc(r.members.ListValues(), hasAnswered)
	})
}

func (n *Node) isMediaSilent() bool {
	return n.inboundSilence.IsSilent() || n.outboundSilence.IsSilent()
}
