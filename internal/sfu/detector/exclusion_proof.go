package detector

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
const reconnectionTimeout = MaxBackoffPeriod + time.Second

func (w *OwnerWatch) requestExclusionProof() {
	if !w.isRecent(w.storeTime) {
		w.readStore()
		w.cluster.requestGatewayVerdicts(w.peer.Address, w.peer.GetContactTime())
	}
}

// hasExclusionProof reports whether the store answers this node, no gateway reaches the
// owner, or this node is in a majority without it.
func (w *OwnerWatch) hasExclusionProof() bool {
	contactTime := w.peer.GetContactTime()
	return w.isRecent(w.storeTime) || w.cluster.haveAllGatewaysLost(w.peer.Address, contactTime) ||
		w.cluster.ReachesMajority(func(peer *liveness.Peer) bool {
			return peer.AnsweredTime > max(contactTime, w.peer.GetSilenceStart()) && !peer.IsClosed && !w.cluster.hasRegionStoppedAnswering(peer)
		})
}

// advanceRegionalProof reports whether this node may take a section from a silent region. If its own region was cut off, the
// first proof only shows that the partition has ended, and the owner's connection can recover later.
func (w *OwnerWatch) advanceRegionalProof() (hasProof bool) {
	now := w.cluster.Loop.Now()
	if w.requestExclusionProof(); w.hasExclusionProof() {
		return now >= w.backoffEndTime
	}
	if w.cluster.isRegionCutOff() {
		if w.isolationTime = cmp.Or(w.isolationTime, now); now.Sub(w.isolationTime) >= MaxProofDelay {
			w.backoffEndTime = now.Add(getBackoffDelay(now.Sub(w.peer.AnsweredTime)))
		}
	}
	return false
}

// advanceExpiredGrant keeps the replica of a room that has waited for a proof, since it holds the room's data
// messages. The node takes over once the store shows that the owner has not revoked the grant,
// unless the owner answers it or a witness within reconnectionTimeout of the store's return.
func (r *Replica) advanceExpiredGrant(store StoreState) Verdict {
	w := r.watch
	isOwnerBack := !w.peer.IsDown(InquiryDelay) && w.peer.Incarnation == r.owner.Incarnation
	if !r.isAwaitingProof || store.IsIsolated || isOwnerBack {
		return Close
	}
	if store.IsFailing {
		r.storeReturnTime = 0
	}
	if r.isReadingHeader {
		return Wait
	}
	// The replies of a later process at the owner's address would outdate every read, and refute every witness.
	hasRestarted := r.hasOwnerRestarted()
	if !hasRestarted && !w.isRecent(w.storeTime) {
		w.readStore()
		return Wait
	}
	now := w.cluster.Monitor.GetRunningTime()
	r.storeReturnTime = cmp.Or(r.storeReturnTime, now)
	hasFailed := hasRestarted ||
		now.Sub(r.storeReturnTime) >= reconnectionTimeout && !w.isRecent(w.verdictTimes[wire.VerdictAlive])
	r.updateFailureTime(hasFailed)
	if !hasFailed || !r.hasTurn() {
		return Wait
	}
	r.isReadingHeader = true
	return VerifyGrant
}

// HandleHeader takes the result of the read that VerifyGrant has asked for. grant is this node's.
func (r *Replica) HandleHeader(header roster.Header, grant roster.Grant, err error) Verdict {
	r.isReadingHeader = false
	switch isHolder := slices.Contains(header.ListHolders(), grant); {
	case err != nil:
		return Wait
	case header.Owner == r.owner && isHolder:
		return TakeOver
	case header.Owner.Epoch <= r.owner.Epoch || !isHolder:
		return Close
	}
	// The later owner may have failed before its snapshot. Until this replica closes, lookups get its outdated owner.
	now := r.watch.cluster.Monitor.GetRunningTime()
	if r.laterOwnerTime = cmp.Or(r.laterOwnerTime, now); now.Sub(r.laterOwnerTime) > GrantLifetime {
		return Close
	}
	return Wait
}
