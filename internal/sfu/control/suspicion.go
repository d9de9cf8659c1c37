package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// The delays are measured from when the first unanswered heartbeat's reply is due. That
// follows a fault by half a round trip, and up to liveness.TickInterval more.
const (
	// inquiryDelay starts the witnesses and the client checks, so that their
	// round trips are over when suspicionTimeout expires.
	inquiryDelay = liveness.TickInterval - tickTolerance
	// tickTolerance keeps the ordinary lateness of ticks, which the running clock omits, from costing a whole tick.
	tickTolerance = 10 * time.Millisecond
	// suspicionTimeout is the larger part of the gap after a hang. A shorter one
	// would move rooms on the 200 ms pauses of a busy virtual machine.
	suspicionTimeout = 200 * time.Millisecond
	// dampedTimeout applies after a needless takeover, and while the owner shows
	// overload. It stops a cascade under overload, and still keeps a gap under 1 s.
	dampedTimeout = 450 * time.Millisecond
	// Between the two, the timeout is stallFactor times the owner's longest recent stall.
	stallFactor = 3
	// It also exceeds the round trip by retransmissionMargin, because a lost segment or a full congestion window delays a reply by one round trip.
	retransmissionMargin = 80 * time.Millisecond
	// successionDelay is how long the second standby waits for the first to take over. It adds to the gap
	// when both the owner and the first have failed. With a shorter one, a busy first standby would cause two moves.
	successionDelay = 150 * time.Millisecond
	// snapshotRoundTrips of TCP's slow start carry about 200 KB. With fewer, both standbys take over a large room that follows a small one.
	snapshotRoundTrips = 4
	// inquiryInterval is the time between rounds of witness requests.
	inquiryInterval = liveness.WitnessTimeout + 60*time.Millisecond
	// evidenceLifetime is how long a verdict or a client's response counts.
	evidenceLifetime = time.Second
	// grantLifetime is how long after its last contact with the owner a standby may take over.
	grantLifetime = 3 * time.Second
	// silenceMargin lets the same client's packets reach the owner, and show in its
	// heartbeat reply, when it was the client's link that had failed.
	silenceMargin = 50 * time.Millisecond
	// minResponseCount is how many client responses a standby needs during the owner's media silence.
	// One can pass a lossy link by chance while the owner's do not. Each further one adds up to 20 ms.
	minResponseCount = 5
)

// ownerWatch decides whether one owner has failed, for all the rooms that this node backs for it.
type ownerWatch struct {
	node          *Node
	peer          *liveness.Peer
	rooms         sorted.Map[string, *standbyRoom]
	reservedCount int
	startTime     eventloop.Time

	inquiryTime eventloop.Time
	// These are the first and the latest client check during the owner's media silence, and when the responses sufficed, or 0.
	silenceCheckStartTime, silenceCheckTime, silenceResponseTime eventloop.Time
	responseCount                                                int
	// verdictTimes holds, by verdict, the request time of the latest one.
	verdictTimes [wire.VerdictClosed + 1]eventloop.Time
	// majorityTime is that of the latest request that another zone or the store has answered, and storeTime that of the latest that the store has.
	majorityTime, storeTime eventloop.Time
	// doubtTime is when such a proof was first needed in the present silence, and proofTime when it first held, or 0.
	doubtTime, proofTime eventloop.Time
	isReadingStore       bool
	// successionTimes holds, by address and on the monitor's running clock, when each first standby last sent the snapshot of a room that it took from the owner.
	successionTimes sorted.Map[string, eventloop.Time]
}

func (n *Node) watchOwner(address string) *ownerWatch {
	watch := n.ownerWatches.Get(address)
	if watch == nil {
		watch = &ownerWatch{node: n, peer: n.monitor.Watch(address, liveness.TickInterval, 0), startTime: n.loop.Now()}
		n.ownerWatches.Put(address, watch)
	}
	return watch
}

func (n *Node) checkOwners() {
	for _, watch := range n.ownerWatches.ListValues() {
		watch.checkOwner()
		watch.checkClientsOfDrainingOwner()
	}
}

func (w *ownerWatch) handleVerdict(witness string, reply *wire.WitnessReply) {
	if w.node.getZone(witness) != w.node.self.Zone {
		w.majorityTime = max(w.majorityTime, reply.Request.RequestTime)
	}
	if link := w.node.gateways.Get(witness); link != nil {
		link.receiveTime = w.node.monitor.GetRunningTime()
	}
	w.verdictTimes[reply.Verdict] = max(w.verdictTimes[reply.Verdict], reply.Request.RequestTime)
	w.checkOwner()
}

// hasVerdict reports whether a witness has recently given verdict, and nobody has heard the owner since it was asked.
func (w *ownerWatch) hasVerdict(verdict wire.Verdict) bool {
	requestTime := w.verdictTimes[verdict]
	aliveTime := w.verdictTimes[wire.VerdictAlive]
	// A distant witness that reaches the owner answers each request later than a near one that does not.
	if w.isRecent(aliveTime) && !w.peer.IsClosed {
		aliveTime = aliveTime.Add(2 * w.node.monitor.GetMaxRoundTrip())
	}
	return requestTime > aliveTime && w.isRecent(requestTime)
}

// isRecent reports whether evidence from the given time concerns the owner's present silence.
func (w *ownerWatch) isRecent(evidenceTime eventloop.Time) bool {
	return evidenceTime > w.peer.GetContactTime() && w.node.loop.Now().Sub(evidenceTime) < evidenceLifetime
}

// getWitnessedSilence returns how long the owner has been silent, or 0 if no witness confirms it.
// A witness's verdict also covers the time for which this node was stalled before it asked.
func (w *ownerWatch) getWitnessedSilence() time.Duration {
	switch {
	case w.hasVerdict(wire.VerdictSilent) && w.peer.GetDelay() > 0:
		return max(w.peer.GetDelay(), w.verdictTimes[wire.VerdictSilent].Sub(w.peer.GetSilenceStart())+liveness.WitnessTimeout) + tickTolerance
	case w.hasVerdict(wire.VerdictClosed):
		return w.peer.GetDelay() + tickTolerance
	default:
		return 0
	}
}

// checkOwner takes over each room whose owner has failed by all the evidence, and closes expired grants.
func (w *ownerWatch) checkOwner() {
	now, peer := w.node.loop.Now(), w.peer
	isSuspected := peer.IsDown(inquiryDelay)
	if isSuspected && now.Sub(w.inquiryTime) >= inquiryInterval {
		w.askWitnesses()
	}
	// Two closed connections mean that no process is left to take the rooms from.
	isDead := peer.IsClosed && w.hasVerdict(wire.VerdictClosed)
	hasLostClients := w.checkClientLoss() && !w.checkPeerTakeover()
	silence := w.getWitnessedSilence()
	for _, s := range w.rooms.ListValues() {
		// These ages include this node's own pauses, during which it may have been replaced.
		if now.Sub(min(s.replicationTime.Add(roomTickInterval), max(peer.AnsweredTime, w.startTime))) > grantLifetime {
			if !s.keepExpiredGrant() {
				s.close()
			}
			continue
		}
		hasRestarted := peer.AnsweredTime > s.openTime && peer.Incarnation != s.owner.Incarnation
		isCertain, isSilent := isDead || hasRestarted || hasLostClients, silence >= s.getSuspicionTimeout()
		hasFailed := isCertain || isSilent && (w.isRecent(w.node.clientSilenceTime) || w.checkClusterContact())
		needsProof := (isDead || isSilent) && !hasRestarted && !s.hasMedia()
		s.isAwaitingProof = needsProof || s.isAwaitingProof && isSuspected
		isDue := s.advanceTurn(hasFailed && (!needsProof || w.checkOwnerExclusion()))
		switch {
		case isDue && (isCertain || s.canReachClients()):
			s.promote(false)
		// The first standby checks ahead of the verdicts, but only once: a node that receives nothing never gets one.
		case isSilent || isSuspected && !s.isSecond && s.checkTime < peer.GetSilenceStart():
			s.checkClients()
		}
	}
}

// advanceTurn reports whether the owner has failed, and the first standby has had its time to take over.
func (s *standbyRoom) advanceTurn(hasOwnerFailed bool) bool {
	now := s.node.monitor.GetRunningTime()
	switch {
	case !hasOwnerFailed:
		s.failureTime = 0
	case s.failureTime == 0:
		s.failureTime = now
	}
	return hasOwnerFailed && (!s.isSecond || now.Sub(s.failureTime) >= s.getSuccessionDelay()-tickTolerance && !s.isSnapshotAwaited())
}

// isSnapshotAwaited reports whether the first standby has just taken over another room of the owner.
func (s *standbyRoom) isSnapshotAwaited() bool {
	monitor, successionTime := s.node.monitor, s.watch.successionTimes.Get(s.otherStandby.Address)
	first := monitor.GetPeer(s.otherStandby.Address)
	return successionTime != 0 && (first == nil || !first.IsClosed) && monitor.GetRunningTime().Sub(successionTime) < snapshotRoundTrips*monitor.GetMaxRoundTrip()
}

// getSuccessionDelay allows a first standby that may be alive its later verdicts, and the path of its announcement.
func (s *standbyRoom) getSuccessionDelay() time.Duration {
	monitor := s.node.monitor
	if first := monitor.GetPeer(s.otherStandby.Address); first != nil && s.watch.hasFailedWithOwner(first) {
		return successionDelay
	}
	return successionDelay + 2*monitor.GetMaxRoundTrip()
}

// hasFailedWithOwner reports whether the first standby is down for another reason than replies that wait behind its snapshots.
func (w *ownerWatch) hasFailedWithOwner(first *liveness.Peer) bool {
	// A first standby takes over from an owner that has exited before any heartbeat reaches it.
	isSilentToo := first.GetSilenceStart() < w.peer.GetContactTime() || !w.peer.IsClosed && first.AnsweredTime < w.peer.GetSilenceStart()
	return first.IsClosed || isSilentToo && first.IsDown(liveness.WitnessTimeout)
}

func (s *standbyRoom) checkClients() {
	if now := s.node.loop.Now(); now.Sub(s.checkTime) >= evidenceLifetime/2 {
		s.checkTime = now
		s.sendCommand(mediaplane.CheckClients{Room: s.key})
	}
}

// checkClientLoss reports whether the owner still hears no client silenceMargin after they have answered this node.
func (w *ownerWatch) checkClientLoss() bool {
	peer, now := w.peer, w.node.loop.Now()
	switch {
	case !peer.Load.IsMediaSilent || peer.AnsweredTime < w.startTime:
		w.silenceCheckTime, w.silenceResponseTime, w.responseCount = 0, 0, 0
	case w.silenceResponseTime != 0:
		return peer.AnsweredTime.Add(peer.RoundTrip/2).Sub(w.silenceResponseTime) >= silenceMargin
	case now.Sub(w.silenceCheckTime) >= evidenceLifetime/2:
		if w.silenceCheckTime == 0 {
			w.silenceCheckStartTime = now
		}
		w.silenceCheckTime = now
		for _, s := range w.rooms.ListValues() {
			s.sendCommand(mediaplane.CheckClients{Room: s.key})
		}
	}
	return false
}

func (s *standbyRoom) handleClientResponse(id protocol.MemberID) {
	s.responseTime = s.node.loop.Now()
	if w := s.watch; w.silenceCheckTime != 0 && w.silenceResponseTime == 0 {
		// An earlier response answers a check from before this silence, which the owner's checks cannot have overtaken.
		if s.responseTime.Sub(w.silenceCheckStartTime) >= s.getClientRoundTrip(id) {
			w.responseCount++
		}
		if w.responseCount >= minResponseCount {
			w.silenceResponseTime = s.responseTime
		} else {
			s.sendCommand(mediaplane.CheckClients{Room: s.key})
		}
	}
	s.watch.checkOwner()
}

// getClientRoundTrip returns the owner's round trip to a member with empty queues, or 0 if it is unknown.
func (s *standbyRoom) getClientRoundTrip(id protocol.MemberID) time.Duration {
	if state := s.members.Get(id); state != nil && state.Session.Replica != nil {
		return state.Session.Replica.Media.RTT
	}
	return 0
}

func (s *standbyRoom) getSuspicionTimeout() time.Duration {
	owner := s.watch.peer
	if s.isDamped || owner.Load.IsRecovering || owner.IsSlow() {
		return dampedTimeout
	}
	longestStall := time.Duration(owner.Load.LongestStallMillis) * time.Millisecond
	return min(max(stallFactor*longestStall, owner.RoundTrip+retransmissionMargin, suspicionTimeout), dampedTimeout)
}

// canReachClients reports whether a client has just answered this node, or none is expected to.
func (s *standbyRoom) canReachClients() bool {
	if s.node.loop.Now().Sub(s.responseTime) < evidenceLifetime {
		return true
	}
	return !slices.ContainsFunc(s.members.ListValues(), s.isCheckable)
}
