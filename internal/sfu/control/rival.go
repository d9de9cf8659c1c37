package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A rival serves the room beyond a partition, without the store, so this node's writes succeed.
// It is a standby that has taken over and cannot claim, or a superseded owner that has not been told.

// reclaimDelay is how long a client must answer this node's ICE checks, and send it no media, before it counts as the
// rival's. It exceeds the silence after which a path is lost, so a client with an outage never does. It adds to the time for which joins wait.
const reclaimDelay = 6 * time.Second

// isDeparted reports whether the client stopped sending when a lost standby could take over, and has not reported a silence since.
func (s *session) isDeparted() bool {
	return s.isPathAlive && s.unreachableTime != 0 && s.unreachableTime == s.departureTime && s.unreachableTime != s.strandedTime
}

func (m *member) isWithRival() bool {
	return m.session != nil && m.session.isDeparted() && m.session.isOffline
}

// updateRivalMajority notes whether the nodes that were lost with a gateway and another holder of the room are a majority, which serves
// resumes without the store. That outlasts their registration. Media that arrives here shows that side that it is not the room's, unless the clients have rejoined.
func (r *room) updateRivalMajority() {
	n, proof := r.node, &r.proof
	lossTime := max(proof.standbyLossTime, proof.recoveryTime, r.takeoverTime)
	if n.loop.Now().Sub(lossTime) < departureWindow {
		r.recordLostMajority(lossTime)
	}
	proof.mayHaveRivalMajority = proof.mayHaveRivalMajority &&
		slices.ContainsFunc(proof.lostGatewayAddresses, func(address string) bool {
			return n.isGatewayUnreachable(address) && (n.gateways.Get(address) != nil || n.loop.Now().Sub(lossTime) < gatewayMemory)
		}) &&
		slices.ContainsFunc(proof.lostAddresses, func(address string) bool {
			// A registered node is no longer watched once enough others answer.
			return !n.isPeerUp(address) && (n.monitor.GetPeer(address) != nil || n.registry.GetNode(address) == nil)
		})
}

// recordLostMajority evaluates the loss of a holder at lossTime. It keeps the result of an earlier loss, whose rival no longer needs its majority.
func (r *room) recordLostMajority(lossTime eventloop.Time) {
	n, proof := r.node, &r.proof
	if !proof.mayHaveRivalMajority || n.loop.Now().Sub(proof.majorityLossTime) < departureWindow {
		proof.mayHaveRivalMajority, proof.majorityLossTime, proof.lostAddresses, proof.lostGatewayAddresses = false, lossTime, nil, nil
	}
	if lossTime != proof.recoveryTime && slices.ContainsFunc(r.members.ListValues(), (*member).isSendingMedia) ||
		!n.coversMajority(n.monitor.ListPeers(), false, func(peer *liveness.Peer) bool { return peer.IsDown(standbyTimeout) }) {
		return
	}
	var lostPeers []*liveness.Peer
	var lastAnsweredTime eventloop.Time
	for _, peer := range n.monitor.ListPeers() {
		if n.isPeerLost(peer) {
			lostPeers, lastAnsweredTime = append(lostPeers, peer), max(lastAnsweredTime, peer.AnsweredTime)
		}
	}
	proof.mayHaveRivalMajority, proof.lossVersion = true, r.rosterVersion
	proof.lostAddresses = mergeSorted(proof.lostAddresses, r.listPossibleRivals(lostPeers, lossTime))
	// The list of a node that was lost earlier has the gateways that have exited since.
	lostPeers = slices.DeleteFunc(lostPeers, func(peer *liveness.Peer) bool { return lastAnsweredTime.Sub(peer.AnsweredTime) > departureWindow })
	proof.lostGatewayAddresses = mergeSorted(proof.lostGatewayAddresses, n.listGatewaysLostWith(lossTime, lostPeers...), n.listSilentGateways())
}

// listPossibleRivals returns the addresses of lostPeers, without those that were lost well before lossTime and had no replica.
// Any of them may have had one before the claim has shown the holders, if an older program has written the header, or if they are a majority.
func (r *room) listPossibleRivals(lostPeers []*liveness.Peer, lossTime eventloop.Time) (addresses []string) {
	isLostEarlier := func(peer *liveness.Peer) bool {
		return peer.IsDown(standbyTimeout) && lossTime.Sub(peer.AnsweredTime) > departureWindow
	}
	areHoldersKnown := r.writer != nil && r.writer.GetHeader().LostHolders != nil && !r.node.coversMajority(r.node.monitor.ListPeers(), false, isLostEarlier)
	for _, peer := range lostPeers {
		if !areHoldersKnown || !isLostEarlier(peer) || slices.Contains(r.proof.lostHolderAddresses, peer.Address) {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

func (r *room) hasClientWithRival() bool {
	return r.proof.hasLostClients || slices.ContainsFunc(r.members.ListValues(), (*member).isWithRival)
}

// mayHaveRival reports whether a removed or muted member with one of ids could still be served, although the store has the change. The ID 0 stands for every member.
func (r *room) mayHaveRival(ids ...protocol.MemberID) bool {
	return r.hasClientWithRival() || slices.ContainsFunc(ids, func(id protocol.MemberID) bool {
		return r.proof.mayHaveRivalMajority && uint64(id) <= r.proof.lossVersion || r.proof.rivals.unobserved.mayServeMember(id)
	})
}

// reclaimClients takes the clients back from a rival, if the store answers and all of them reach this node's gateways. Any
// other would be left alone with the rival. They rejoin, since a client never follows a lower epoch.
func (r *room) reclaimClients() {
	n, now := r.node, r.node.loop.Now()
	if r.proof.standbyLossTime == 0 {
		return
	}
	var departed []*member
	sendingCount := 0
	for _, m := range r.members.ListValues() {
		switch {
		case m.isSendingMedia():
			sendingCount++
		case !m.isWithRival():
		case now.Sub(m.session.departureTime) < reclaimDelay || m.attachment == nil && now.Sub(m.refusalTime) > proofLifetime:
			return
		default:
			departed = append(departed, m)
		}
	}
	switch {
	case len(departed) == 0:
	case !r.hasRecentProof():
		r.writeProof()
	case len(departed) < sendingCount:
		for _, m := range departed {
			m.replaceSession("the client has followed a standby that cannot reach the store")
		}
	default:
		// A new epoch also defeats the rival's claim, which would make the clients rejoin again.
		r.logger.Warn("the clients have followed a standby that cannot reach the store; they rejoin", "members", len(departed))
		r.yieldOwnership(roster.Grant{})
		n.handleLocate("", &wire.Locate{Room: r.key.Name, LostEpoch: r.key.Epoch, IsAdmitted: true, HasNoJoin: true, HasLostMedia: true})
	}
}
