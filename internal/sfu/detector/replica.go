package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// Clients describes the members of a replicated room. A watch asks only while it suspects the owner.
type Clients interface {
	// HasOpenSession reports whether a client has a session and has not quit.
	HasOpenSession() bool
	// CountCheckableClients returns the number of clients that are expected to answer this node's checks.
	CountCheckableClients() int
	// LacksSignalling reports whether clients have media, and no gateway that this node hears has a connection to one.
	LacksSignalling() bool
}

// Replica is the evidence about one room for which this node holds a standby's grant.
type Replica struct {
	key     mediaplane.RoomKey
	clients Clients
	watch   *OwnerWatch
	owner   roster.Grant
	// otherStandby takes over before this node if isSecond. It may be nil.
	otherStandby       *wire.Standby
	isSecond, isDamped bool
	// isSpanning means that the replica is of one among several sections.
	isSpanning bool

	openTime, replicationTime eventloop.Time
	// checkTime and responseTime are those of the latest check of the clients, and of their latest response.
	checkTime, responseTime eventloop.Time
	// failureTime is when the owner was found to have failed, on the monitor's running clock, or 0.
	failureTime eventloop.RunningTime
	// storeReturnTime is since when the store has answered after the grant expired, on the same clock, or 0.
	storeReturnTime eventloop.RunningTime
	// laterOwnerTime is when a header first named a later owner than owner, on the same clock, or 0.
	laterOwnerTime eventloop.RunningTime
	// isAwaitingProof means that the room has no media, and its owner seems to have failed.
	isAwaitingProof, isReadingHeader bool
}

// NewReplica returns the Replica of the grant that key names. Its methods need OwnerWatch.AddReplica first.
func NewReplica(key mediaplane.RoomKey, clients Clients) *Replica {
	return &Replica{key: key, clients: clients}
}

// HandleReplication takes a message of the owner that the standby has applied.
func (r *Replica) HandleReplication(message *wire.Replication) {
	r.otherStandby, r.isSecond, r.isDamped = message.OtherStandby, message.TakesOverSecond(), message.IsDamped
	r.isSpanning = message.Sections != nil && len(message.Sections.States) > 1
	r.replicationTime = r.watch.cluster.Loop.Now()
}

// advance sends the probes that the room needs, and judges it.
func (r *Replica) advance(evidence ownerEvidence, store StoreState) Verdict {
	w, peer := r.watch, r.watch.peer
	// These ages include this node's own pauses, during which it may have been replaced.
	grantAge := w.cluster.Loop.Now().Sub(min(r.replicationTime.Add(ReplicationInterval), max(peer.AnsweredTime, w.startTime)))
	if grantAge > GrantLifetime {
		return r.advanceExpiredGrant(store)
	}
	hasRestarted := r.hasOwnerRestarted()
	isCertain := evidence.isDead || hasRestarted || evidence.hasLostClients
	isSilent := evidence.hasFailedWithRegion || evidence.silence >= r.getSuspicionTimeout()+w.cluster.Monitor.GetStarvationDelay()
	isReported := isSilent && (w.hasClientReport() || r.hasSectionLostMedia())
	hasFailed := isCertain || isReported
	if isSilent && !hasFailed {
		w.advanceContactProof()
		hasFailed = w.hasContactProof(r.mustSkipBackoff(grantAge))
	}
	needsProof := (evidence.isDead || isSilent) && !hasRestarted && !r.hasMedia()
	r.isAwaitingProof = needsProof || r.isAwaitingProof && evidence.isSuspected
	if hasFailed && needsProof {
		w.requestExclusionProof()
		hasFailed = w.hasExclusionProof()
	}
	if hasFailed && !hasRestarted && !evidence.hasLostClients && !needsProof && !isReported && w.mayBeBeyondPartition() {
		// A section that is cut off has lost the other sections' media, so its takeover also helps in a partition.
		// If a node of its region answers, so will a witness there, and the first standby must have its turn.
		// After a partition, the owner's grant can arrive while this node's heartbeats still wait for a retransmission.
		if hasFailed = r.isSpanning && peer.AnsweredTime >= r.openTime && w.cluster.IsRegionSilent(w.getRegion()); hasFailed {
			hasFailed = w.advanceRegionalProof()
		}
	}
	if hasFailed && !isCertain && !isReported && peer.GetDelay() < unreachableClientsTimeout {
		hasFailed = !r.canNoClientFollow()
	}
	r.updateFailureTime(hasFailed)
	if hasFailed && r.hasTurn() && (isCertain || r.canReachClients()) {
		return TakeOver
	}
	// The standby whose turn it would be checks ahead of the verdicts, but only once: a node that receives nothing never gets one.
	if isSilent || (evidence.isSuspected && !r.isSecond || evidence.isRegionSuspected) && r.checkTime < peer.GetSilenceStart() {
		r.CheckClients()
	}
	return Wait
}

// mustSkipBackoff reports whether a further wait for the owner's connection could leave the room split for a whole partition.
// With nodes in two regions only the store gives a proof, and a late one may follow its election instead of a partition's end.
func (r *Replica) mustSkipBackoff(grantAge time.Duration) bool {
	return r.isSpanning && grantAge >= maxBackoffGrantAge && r.watch.isInOnlyOtherRegion() && r.watch.mayBeBeyondPartition()
}

func (r *Replica) hasOwnerRestarted() bool {
	return r.watch.peer.AnsweredTime > r.openTime && r.watch.peer.Incarnation != r.owner.Incarnation
}

func (r *Replica) updateFailureTime(hasOwnerFailed bool) {
	switch {
	case !hasOwnerFailed:
		r.failureTime = 0
	case r.failureTime == 0:
		r.failureTime = r.watch.cluster.Monitor.GetRunningTime()
	}
}

// hasTurn reports whether this node ranks first, or the first standby has had its time since failureTime.
func (r *Replica) hasTurn() bool {
	now := r.watch.cluster.Monitor.GetRunningTime()
	return !r.isSecond || now.Sub(r.failureTime) >= r.getSuccessionDelay()-tickTolerance && !r.isSnapshotAwaited()
}

// isSnapshotAwaited reports whether the first standby has just taken over another room of the owner.
func (r *Replica) isSnapshotAwaited() bool {
	monitor, successionTime := r.watch.cluster.Monitor, r.watch.successionTimes.Get(r.otherStandby.Address)
	first := monitor.GetPeer(r.otherStandby.Address)
	return successionTime != 0 && (first == nil || !first.IsClosed) &&
		monitor.GetRunningTime().Sub(successionTime) < max(snapshotRoundTrips*monitor.GetMaxRoundTrip(), successionDelay)
}

// getSuccessionDelay allows a first standby that may be alive its later verdicts, and the path of its announcement.
func (r *Replica) getSuccessionDelay() time.Duration {
	if r.watch.isLostWithRegion(r.otherStandby.Address) {
		return 0
	}
	monitor := r.watch.cluster.Monitor
	if first := monitor.GetPeer(r.otherStandby.Address); first != nil && r.watch.hasFailedWithOwner(first) {
		return successionDelay
	}
	delay := successionDelay + 2*monitor.GetMaxRoundTrip() + time.Duration(r.watch.replicas.GetCount()/promotionBatchSize)*promotionBatchTime
	if r.clients.CountCheckableClients() == 0 && r.clients.HasOpenSession() {
		// No client knows this standby yet, so a takeover from a first one that is merely slow would make all rejoin.
		delay += dampedTimeout
	}
	return delay
}

// hasFailedWithOwner reports whether the first standby is down for another reason than
// replies that wait behind its snapshots.
func (w *OwnerWatch) hasFailedWithOwner(first *liveness.Peer) bool {
	// A first standby takes over from an owner that has exited before any heartbeat reaches it.
	isSilentToo := first.GetSilenceStart() < w.peer.GetContactTime() || !w.peer.IsClosed &&
		first.AnsweredTime < w.peer.GetSilenceStart()
	return first.IsClosed || isSilentToo && first.IsDown(liveness.WitnessTimeout)
}

func (r *Replica) getSuspicionTimeout() time.Duration {
	owner := r.watch.peer
	if r.isDamped || owner.Load.IsRecovering || owner.IsSlow() {
		return dampedTimeout
	}
	longestStall := time.Duration(owner.Load.LongestStallMillis) * time.Millisecond
	return min(max(stallFactor*longestStall, owner.RoundTrip+retransmissionMargin, SuspicionTimeout), dampedTimeout)
}

// CheckClients probes the room's clients, unless that has just been done.
func (r *Replica) CheckClients() {
	if now := r.watch.cluster.Loop.Now(); now.Sub(r.checkTime) >= EvidenceLifetime/2 {
		r.checkTime = now
		r.watch.probes.CheckClients(r.key)
	}
}

// HandleClientResponse takes the response of a client whose round trip to the owner is roundTrip, or 0 if that is unknown.
func (r *Replica) HandleClientResponse(roundTrip time.Duration) {
	w := r.watch
	r.responseTime = w.cluster.Loop.Now()
	if w.silenceCheckTime == 0 || w.silenceResponseTime != 0 {
		return
	}
	// An earlier response answers a check from before this silence, which the owner's checks cannot have overtaken.
	if r.responseTime.Sub(w.silenceCheckStartTime) >= roundTrip {
		w.responseCount++
	}
	if w.responseCount >= minResponseCount {
		w.silenceResponseTime = r.responseTime
	} else {
		w.probes.CheckClients(r.key)
	}
}

func (r *Replica) hasRecentResponse() bool {
	return r.responseTime != 0 && r.watch.cluster.Loop.Now().Sub(r.responseTime) < EvidenceLifetime
}

func (r *Replica) hasMedia() bool { return r.hasRecentResponse() || r.clients.HasOpenSession() }

// canReachClients reports whether a client has just answered this node, or none is expected to.
func (r *Replica) canReachClients() bool {
	return r.hasRecentResponse() || r.clients.CountCheckableClients() == 0
}

// canNoClientFollow reports whether the clients neither know this node nor can get its offer.
// A takeover from an owner that is merely slow would end their media.
func (r *Replica) canNoClientFollow() bool {
	return r.clients.CountCheckableClients() == 0 && r.clients.LacksSignalling()
}
