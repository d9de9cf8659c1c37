package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// The delays are measured from the first unanswered heartbeat, which follows a
// fault by up to liveness.TickInterval.
const (
	// inquiryDelay starts the witnesses and the client checks, so that their
	// round trips are over when suspicionTimeout expires.
	inquiryDelay = liveness.TickInterval
	// suspicionTimeout is the larger part of the gap after a hang. A shorter one
	// would move rooms on the 200 ms pauses of a busy virtual machine.
	suspicionTimeout = 200 * time.Millisecond
	// dampedTimeout applies after a needless takeover, and while either node shows
	// overload. It stops a cascade under overload, and still keeps a gap under 1 s.
	dampedTimeout = 450 * time.Millisecond
	// successionDelay is how long the second standby waits for the first to take over. It adds to the gap
	// when both the owner and the first have failed. With a shorter one, a busy first standby would cause two moves.
	successionDelay = 150 * time.Millisecond
	// inquiryInterval is the time between rounds of witness requests.
	inquiryInterval = liveness.WitnessTimeout + 60*time.Millisecond
	// evidenceLifetime is how long a verdict or a client's response counts.
	evidenceLifetime = time.Second
	// grantLifetime is how long after its last contact with the owner a standby may take over.
	grantLifetime = 3 * time.Second
	// silenceMargin lets the same client's packets reach the owner, and show in its
	// heartbeat reply, when it was the client's link that had failed.
	silenceMargin = 100 * time.Millisecond
	// witnessCount is the number of gateways, and of peers, that are asked.
	witnessCount = 2
)

// ownerWatch decides whether one owner has failed, for all the rooms that this node backs for it.
type ownerWatch struct {
	node          *Node
	peer          *liveness.Peer
	rooms         sorted.Map[string, *standbyRoom]
	reservedCount int
	startTime     eventloop.Time

	inquiryTime eventloop.Time
	// These are the latest client check and the first response during the owner's media silence, or 0.
	silenceCheckTime, silenceResponseTime eventloop.Time
	// verdictTimes holds, by verdict, the request time of the latest one.
	verdictTimes [wire.VerdictClosed + 1]eventloop.Time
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
	}
}

func (w *ownerWatch) handleVerdict(reply *wire.WitnessReply) {
	w.verdictTimes[reply.Verdict] = max(w.verdictTimes[reply.Verdict], reply.Request.RequestTime)
	w.checkOwner()
}

// hasVerdict reports whether a witness has recently given verdict, and nobody has heard the owner since it was asked.
func (w *ownerWatch) hasVerdict(verdict wire.Verdict) bool {
	requestTime := w.verdictTimes[verdict]
	return requestTime > max(w.verdictTimes[wire.VerdictAlive], w.peer.AnsweredTime) && w.node.loop.Now().Sub(requestTime) < evidenceLifetime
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
	hasLostClients := w.hasLostClients()
	isWitnessed := w.hasVerdict(wire.VerdictSilent) || w.hasVerdict(wire.VerdictClosed)
	for _, s := range w.rooms.ListValues() {
		// These ages include this node's own pauses, during which it may have been replaced.
		if now.Sub(min(s.replicationTime.Add(roomTickInterval), max(peer.AnsweredTime, w.startTime))) > grantLifetime {
			s.close()
			continue
		}
		hasRestarted := peer.AnsweredTime > s.openTime && peer.Incarnation != s.owner.Incarnation
		isSilent := isSuspected && isWitnessed && peer.GetDelay() >= s.getSuspicionTimeout() && s.canReachClients()
		if isDead || hasRestarted || hasLostClients || isSilent {
			s.handleOwnerFailure()
			continue
		}
		s.failureTime = 0
		if isSuspected && now.Sub(s.checkTime) >= evidenceLifetime/2 {
			s.checkTime = now
			s.sendCommand(mediaplane.CheckClients{Room: s.key})
		}
	}
}

// handleOwnerFailure takes the room over, unless the first standby still has time to do so.
func (s *standbyRoom) handleOwnerFailure() {
	now := s.node.monitor.GetRunningTime()
	if s.failureTime == 0 {
		s.failureTime = now
	}
	if !s.isSecond || now.Sub(s.failureTime) >= successionDelay {
		s.promote(false)
	}
}

// hasLostClients reports whether the owner still hears no client silenceMargin after one has answered this node.
func (w *ownerWatch) hasLostClients() bool {
	peer, now := w.peer, w.node.loop.Now()
	switch {
	case !peer.Load.IsMediaSilent || peer.AnsweredTime < w.startTime:
		w.silenceCheckTime, w.silenceResponseTime = 0, 0
	case w.silenceResponseTime != 0:
		return peer.AnsweredTime.Sub(w.silenceResponseTime) >= silenceMargin
	case now.Sub(w.silenceCheckTime) >= evidenceLifetime/2:
		w.silenceCheckTime = now
		for _, s := range w.rooms.ListValues() {
			s.sendCommand(mediaplane.CheckClients{Room: s.key})
		}
	}
	return false
}

func (s *standbyRoom) handleClientResponse() {
	s.responseTime = s.node.loop.Now()
	if w := s.watch; w.silenceCheckTime != 0 && w.silenceResponseTime == 0 {
		w.silenceResponseTime = s.responseTime
	}
	s.watch.checkOwner()
}

func (s *standbyRoom) getSuspicionTimeout() time.Duration {
	if owner := s.watch.peer; s.isDamped || s.node.monitor.IsStalling() || owner.Load.IsRecovering || owner.Load.IsStalling || owner.IsSlow() {
		return dampedTimeout
	}
	return suspicionTimeout
}

// canReachClients reports whether a client has just answered this node, or none is expected to.
func (s *standbyRoom) canReachClients() bool {
	if s.node.loop.Now().Sub(s.responseTime) < evidenceLifetime {
		return true
	}
	return !slices.ContainsFunc(s.members.ListValues(), s.isCheckable)
}

// askWitnesses asks a few gateways and peers, chosen at random among those that answer.
func (w *ownerWatch) askWitnesses() {
	n := w.node
	w.inquiryTime = n.loop.Now()
	var gateways, peers []string
	for _, link := range n.gateways.ListValues() {
		if !link.isBroken && n.monitor.GetRunningTime().Sub(link.heardTime) < evidenceLifetime {
			gateways = append(gateways, link.address)
		}
	}
	for _, peer := range n.monitor.ListPeers() {
		if peer != w.peer && peer.IsUp(suspicionTimeout) {
			peers = append(peers, peer.Address)
		}
	}
	envelope := &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: w.peer.Address, RequestTime: w.inquiryTime}}
	for _, addresses := range [][]string{gateways, peers} {
		for _, index := range n.config.Random.Perm(len(addresses))[:min(len(addresses), witnessCount)] {
			n.send(addresses[index], envelope)
		}
	}
}
