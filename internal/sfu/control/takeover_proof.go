package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// An owner notices a false takeover only by the departure of its clients' media. A room without media
// has no deadline either, so its standby waits for a proof that two closed connections do not give.

// reconnectionTimeout is how much later than the store's connection those between nodes may recover from a
// partition. It delays the takeover of a room without media whose owner has failed during a store outage.
const reconnectionTimeout = maxBackoffPeriod + time.Second

// hasMedia reports whether a client has just answered this node, or has a session and has not quit.
func (s *standbyRoom) hasMedia() bool {
	return s.responseTime != 0 && s.node.loop.Now().Sub(s.responseTime) < evidenceLifetime ||
		slices.ContainsFunc(s.members.ListValues(), func(state *wire.MemberState) bool { return state.Session.ID != 0 && !hasClientQuit(state) })
}

// checkOwnerExclusion reports whether the store answers this node, no gateway reaches the owner, or this node is in a majority without it.
func (w *ownerWatch) checkOwnerExclusion() bool {
	n, contactTime := w.node, w.peer.GetContactTime()
	return w.checkStoreContact() || checkGatewayVerdicts(n.gateways.ListValues(), w.peer.Address, contactTime, wire.VerdictSilent) ||
		n.reachesMajority(n.monitor.ListPeers(), func(peer *liveness.Peer) bool {
			return peer.AnsweredTime > max(contactTime, w.peer.GetSilenceStart()) && !peer.IsClosed
		})
}

// checkStoreContact reports whether the store has answered during the owner's present silence, and otherwise reads it.
func (w *ownerWatch) checkStoreContact() bool {
	if w.isRecent(w.storeTime) {
		return true
	}
	w.readStore()
	return false
}

func (w *ownerWatch) readStore() {
	if w.isReadingStore {
		return
	}
	w.isReadingStore = true
	requestTime := w.node.loop.Now()
	roster.ReadHeader(w.node.store.GetUnguarded(), w.rooms.ListValues()[0].key.Name, func(_ roster.Header, err error) {
		if w.isReadingStore = false; err == nil {
			w.storeTime, w.majorityTime = requestTime, max(w.majorityTime, requestTime)
			w.checkOwner()
		}
	})
}

// checkPeerTakeover reports whether the owner's clients may have followed another standby, beyond a partition that
// has this node on the owner's side. They answer this node too, and would follow it away from the store.
func (w *ownerWatch) checkPeerTakeover() bool {
	n := w.node
	hasLostGateway := slices.ContainsFunc(n.gateways.ListValues(), func(link *gatewayLink) bool {
		silence := n.monitor.GetRunningTime().Sub(link.receiveTime)
		return (link.isBroken || silence > n.getMaxGatewaySilence()) && silence < departureWindow
	})
	if !hasLostGateway || n.loop.Now().Sub(w.storeTime) < evidenceLifetime {
		return false
	}
	w.readStore()
	return true
}

// keepExpiredGrant reports whether the replica of a room that has waited for a proof is still of use: it holds the
// room's data messages. The node takes over once the store shows that the owner has not revoked the grant,
// unless the owner answers it or a witness within reconnectionTimeout of the store's return.
func (s *standbyRoom) keepExpiredGrant() bool {
	n, w := s.node, s.watch
	if !s.isAwaitingProof || n.storePath.isIsolated || !w.peer.IsDown(inquiryDelay) && w.peer.Incarnation == s.owner.Incarnation {
		return false
	}
	if n.storePath.failureStartTime != 0 {
		s.storeReturnTime = 0
	}
	if s.isReadingHeader || !w.checkStoreContact() {
		return true
	}
	now := n.monitor.GetRunningTime()
	s.storeReturnTime = cmp.Or(s.storeReturnTime, now)
	if !s.advanceTurn(now.Sub(s.storeReturnTime) >= reconnectionTimeout && !w.isRecent(w.verdictTimes[wire.VerdictAlive])) {
		return true
	}
	s.isReadingHeader = true
	roster.ReadHeader(n.store, s.key.Name, func(header roster.Header, err error) {
		switch s.isReadingHeader = false; {
		case err != nil || n.getStandbyRoom(s.key) != s || s.watch != w:
		case header.Owner == s.owner && slices.Contains(header.ListHolders(), n.newGrant(s.key.Epoch)):
			s.promote(false)
		case header.Owner.Epoch <= s.owner.Epoch || !slices.Contains(header.ListHolders(), n.newGrant(s.key.Epoch)):
			s.close()
		}
	})
	return true
}
