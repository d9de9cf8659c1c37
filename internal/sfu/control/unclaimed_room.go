package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

// Until the claim of a takeover commits, the previous owner may run beyond a partition and commit leaves. It
// serves nobody while the clients' media is here, so that media shows that no leave has been acknowledged.

// needsMediaProof reports whether the previous owner may have a gateway, and a majority of the nodes is not known to be here.
func (r *room) needsMediaProof() bool {
	n := r.node
	return r.writer == nil && r.proof.hasInheritedPath && n.hasSilentPeer() && n.findGatewayLoss() != 0 &&
		!n.reachesMajority(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.IsUp(standbyTimeout) })
}

// lacksMediaProof reports whether the previous owner may have taken the clients back. A resumed session replaces that proof.
func (r *room) lacksMediaProof() bool {
	return r.needsMediaProof() && !slices.ContainsFunc(r.members.ListValues(), func(m *member) bool {
		return m.wasPresentAtMediaEnd() && (m.hasResumedSession || m.isSendingMedia())
	})
}

// wasPresentAtMediaEnd reports whether the room has media, or the member was among its last senders.
// The previous owner takes a call back without the clients that are offline, so their return proves nothing.
func (m *member) wasPresentAtMediaEnd() bool {
	endTime := m.room.proof.mediaEndTime
	return endTime == 0 || endTime.Sub(m.mediaEndTime) < departureDelay
}

func (m *member) updateMediaEnd(wasSending bool) {
	switch r := m.room; {
	case r.writer != nil || !m.wasPresentAtMediaEnd():
	case m.isSendingMedia():
		r.proof.mediaEndTime = 0
	case wasSending:
		if m.mediaEndTime = r.node.loop.Now(); !slices.ContainsFunc(r.members.ListValues(), (*member).isSendingMedia) {
			r.proof.mediaEndTime = m.mediaEndTime
		}
	}
}

// isClaimAwaited reports whether the replica may lack a leave of the member that preceded a.
func (m *member) isClaimAwaited(a *attachment) bool {
	r, now := m.room, m.room.node.loop.Now()
	switch {
	case r.writer != nil:
		return false
	case r.proof.isReplicaExpired:
		return true
	case a.request.Attempt == m.state.Attempt:
		// A connection that was attached to the previous owner would have been told of its member's leave.
		return false
	case m.state.HasLeaveIntent || m.state.IsLeaving:
		return true
	case a.request.SessionID == 0 && m.isSendingMedia() && now.Sub(a.arrivalTime) < departureDelay && r.needsMediaProof():
		// The client has closed its session, which the worker has yet to report.
		return true
	default:
		return now.Sub(r.takeoverTime) < claimTimeout && !r.node.store.hasRecentlyFailed()
	}
}

// mayRivalHaveMediaProof reports whether the clients have followed a standby, which may still see the media of one.
func (r *room) mayRivalHaveMediaProof() bool {
	now := r.node.loop.Now()
	age := now.Sub(r.proof.recoveryTime)
	if !r.proof.isReclaimed || age >= memberTimeout {
		return r.proof.hasLostClients
	}
	return r.proof.hasLostClients || age < departureDelay || slices.ContainsFunc(r.members.ListValues(), func(m *member) bool {
		return !m.state.Record.IsSignallingOnly && !m.state.HasLeaveIntent && uint64(m.state.Record.ID) <= r.loadedVersion &&
			(m.connectTime == 0 || now.Sub(m.connectTime) < departureDelay)
	})
}
