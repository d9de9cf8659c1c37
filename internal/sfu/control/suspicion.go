package control

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// ownerWatch connects the failure detector to one owner, and to the rooms for which this node is its standby.
type ownerWatch struct {
	detector.Watch
	node           *Node
	peer           *liveness.Peer
	rooms          sorted.Map[string, *standbyRoom]
	reservedCount  int
	startTime      eventloop.Time
	isReadingStore bool
	// otherZoneTime is that of the latest request that a witness of another zone has answered.
	otherZoneTime eventloop.Time
}

func (n *Node) watchOwner(address string) *ownerWatch {
	watch := n.ownerWatches.Get(address)
	if watch == nil {
		peer := n.monitor.Watch(address, liveness.TickInterval, 0)
		watch = &ownerWatch{node: n, peer: peer, startTime: n.loop.Now()}
		n.ownerWatches.Put(address, watch)
	}
	return watch
}

func (w *ownerWatch) observeOwner() detector.Observation {
	n, peer := w.node, w.peer
	observation := detector.Observation{
		Now: n.loop.Now(), AnsweredTime: peer.AnsweredTime, Delay: peer.GetDelay(), Lateness: peer.GetLateness(),
		IsClosed: peer.IsClosed, IsMediaSilent: peer.Load.IsMediaSilent && peer.AnsweredTime >= w.startTime,
		RecentStall: n.monitor.GetRecentStall(), MaxRoundTrip: n.monitor.GetMaxRoundTrip(),
		PeerStallTime: n.monitor.PeerStallTime, IsOverCapacity: peer.Load.ParticipantCount > peer.Load.Capacity,
	}
	observation.MayBePartitioned = observation.IsSuspicious() && n.mayBeCutOffFrom(peer)
	return observation
}

// checkOwner carries out the detector's decisions, and closes expired grants.
func (w *ownerWatch) checkOwner() {
	observation, peer := w.observeOwner(), w.peer
	if observation.MayBePartitioned && !w.node.hasLostEveryGateway(peer) {
		w.HandleMajorityProof(w.otherZoneTime)
	}
	assessment := w.AssessOwner(&observation)
	if assessment.NeedsWitnesses {
		w.askWitnesses()
	}
	if assessment.NeedsStoreRead && !w.isReadingStore {
		w.readStore()
	}
	for _, s := range w.rooms.ListValues() {
		// These ages include this node's own pauses, during which it may have been replaced.
		contactTime := min(s.UpdateTime.Add(roomTickInterval), max(peer.AnsweredTime, w.startTime))
		if observation.Now.Sub(contactTime) > replication.GrantLifetime {
			s.close()
			continue
		}
		state := assessment.State
		if peer.AnsweredTime > s.openTime && peer.Incarnation != s.owner.Incarnation {
			state = detector.StateGone
		}
		switch action := s.succession.ChooseAction(&observation, state, s.HasCheckableClients); {
		case action == detector.ActionTakeOver:
			s.promote(false)
		case action == detector.ActionCheckClients || assessment.NeedsClientChecks:
			s.sendCommand(mediaplane.CheckClients{Room: s.key})
		}
	}
}

// readStore proves, if it succeeds, that this node is on the side of the store's majority.
func (w *ownerWatch) readStore() {
	w.isReadingStore = true
	requestTime := w.node.loop.Now()
	roster.ReadHeader(w.node.store.GetUnguarded(), w.rooms.ListValues()[0].key.Name, func(_ roster.Header, err error) {
		w.isReadingStore = false
		if err == nil && w.rooms.GetCount() > 0 {
			w.HandleMajorityProof(requestTime)
			w.checkOwner()
		}
	})
}

func (s *standbyRoom) handleClientResponse() {
	now := s.node.loop.Now()
	s.succession.HandleClientResponse(now)
	needsCheck := s.watch.HandleClientResponse(now)
	if needsCheck {
		s.sendCommand(mediaplane.CheckClients{Room: s.key})
	}
	s.watch.checkOwner()
}

// hasJustAnswered reports whether the owner's messages arrive without a delay that would cause a takeover.
func (w *ownerWatch) hasJustAnswered() bool {
	observation := w.observeOwner()
	observation.RecentStall = 0
	return observation.Now.Sub(observation.AnsweredTime) < w.peer.RoundTrip+observation.GetTimeout()
}
