package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/move"
	"github.com/curvato/steadycall/protocol"
)

// ownerWatch applies the detector's verdicts to the rooms that this node backs for one owner.
type ownerWatch struct {
	node     *Node
	peer     *liveness.Peer
	detector *detector.OwnerWatch
	rooms    sorted.Map[string, *standbyRoom]
	// reservedCount sums the rooms of which this node is the first standby, and anyRankCount all of them.
	reservedCount, anyRankCount int
}

func (n *Node) watchOwner(address string) *ownerWatch {
	w := n.ownerWatches.Get(address)
	if w == nil {
		w = &ownerWatch{node: n, peer: n.monitor.Watch(address, liveness.TickInterval, 0)}
		w.detector = detector.NewOwnerWatch(n.cluster, w.peer, detector.Probes{CheckClients: n.checkClients, ReadStore: w.readStore})
		n.ownerWatches.Put(address, w)
	}
	return w
}

func (n *Node) checkOwners() {
	// Reports can precede the silence of the region's last peer.
	for watch := range n.ownerWatches.IterateValues() {
		watch.announceRegionLoss()
	}
	for _, watch := range n.ownerWatches.ListValues() {
		watch.checkOwner()
		watch.checkClientsOfDrainingOwner()
	}
}

func (w *ownerWatch) checkOwner() {
	// A reply of the store can arrive after the last replica has closed.
	if w.rooms.GetCount() == 0 {
		return
	}
	store := detector.StoreState{IsFailing: w.node.store.IsFailing(), IsIsolated: w.node.store.IsIsolated()}
	for key, verdict := range w.detector.Advance(store) {
		w.rooms.Get(key.Name).applyVerdict(verdict)
	}
}

func (s *standbyRoom) applyVerdict(verdict detector.Verdict) {
	switch n, w := s.node, s.watch; verdict {
	case detector.TakeOver:
		s.promote(false)
	case detector.Close:
		s.close()
	case detector.VerifyGrant:
		roster.ReadHeader(n.store, s.key.Name, func(header roster.Header, err error) {
			verdict := s.evidence.HandleHeader(header, n.newGrant(s.key.Epoch), err)
			if n.getStandbyRoom(s.key) == s && s.watch == w {
				s.applyVerdict(verdict)
			}
		})
	}
}

func (n *Node) checkClients(key mediaplane.RoomKey) {
	n.workers.SendCommand(mediaplane.CheckClients{Room: key})
}

func (w *ownerWatch) readStore(room string) {
	roster.ReadHeader(w.node.store.GetUnguarded(), room, func(_ roster.Header, err error) {
		w.detector.HandleStoreReply(err)
		if err == nil {
			w.checkOwner()
		}
	})
}

func (n *Node) handleWitnessReply(witness string, reply *wire.WitnessReply) {
	link := n.gateways.Get(witness)
	if link != nil {
		link.Verdicts.HandleReply(reply)
	}
	if w := n.ownerWatches.Get(reply.Request.Address); w != nil {
		if link != nil {
			link.RecordInput()
		}
		w.detector.HandleWitnessReply(witness, reply)
		w.checkOwner()
	}
}

func (s *standbyRoom) handleClientResponse(id protocol.MemberID) {
	var roundTrip time.Duration
	if state := s.replica.GetMember(id); state != nil && state.Session.Replica != nil {
		roundTrip = state.Session.Replica.Media.RTT
	}
	s.evidence.HandleClientResponse(roundTrip)
	s.watch.checkOwner()
}

func (n *Node) handleSilenceReport(report mediaplane.SilenceReported) {
	s := n.getStandbyRoom(report.Key.Room)
	if s == nil {
		return
	}
	if s.watch.detector.RecordSilenceReport(report); s.watch.announceRegionLoss() {
		n.checkOwners()
	} else if !report.IsGap {
		s.watch.checkOwner()
	}
}

// announceRegionLoss returns true if the clients' reports have just shown the loss of the owner's region.
// It tells the peers, since the clients that this node takes over report to no gateway.
func (w *ownerWatch) announceRegionLoss() bool {
	n := w.node
	if !w.detector.HasNewRegionLoss(n.iterateDetectors) {
		return false
	}
	envelope := &wire.Envelope{SilentOwners: []string{w.peer.Address}}
	for _, peer := range n.monitor.ListPeers() {
		n.send(peer.Address, envelope)
	}
	n.recordSilentOwners(envelope.SilentOwners)
	return true
}

func (n *Node) iterateDetectors(yield func(*detector.OwnerWatch) bool) {
	for watch := range n.ownerWatches.IterateValues() {
		if !yield(watch.detector) {
			return
		}
	}
}

// handleSilentRooms takes a report that the clients of owners have lost their media.
func (n *Node) handleSilentRooms(names, owners []string) {
	n.lookups.HandleMediaLoss(names)
	n.recordSilentOwners(owners)
	n.checkOwners()
}

func (n *Node) recordSilentOwners(owners []string) {
	n.cluster.RecordSilentOwners(owners)
	if slices.ContainsFunc(owners, func(address string) bool { return n.ownerWatches.Get(address) != nil }) {
		n.cluster.RecordClientSilence()
	}
}

// HasOpenSession implements detector.Clients.
func (s *standbyRoom) HasOpenSession() bool {
	return slices.ContainsFunc(s.replica.ListMembers(), func(state *wire.MemberState) bool {
		return state.Session.ID != 0 && !state.HasQuit()
	})
}

// CountCheckableClients implements detector.Clients.
func (s *standbyRoom) CountCheckableClients() int {
	if s.emptyFeedTime != 0 && s.node.loop.Now().Sub(s.emptyFeedTime) < detector.EvidenceLifetime {
		return 0
	}
	return sliceutil.CountFunc(s.replica.ListMembers(), s.isCheckable)
}

// LacksSignalling implements detector.Clients.
func (s *standbyRoom) LacksSignalling() (hasMedia bool) {
	for _, state := range s.replica.ListMembers() {
		if state.Session.Replica == nil || state.HasQuit() {
			continue
		}
		if link := s.node.gateways.Get(state.GatewayAddress); link != nil && !link.IsBroken() && !link.IsSilent() && !state.HasClosedConnection {
			return false
		}
		hasMedia = true
	}
	return hasMedia
}

// countOtherDrains returns the participants that this node is about to get from draining owners other than the one at address.
func (n *Node) countOtherDrains(address string) (count int) {
	for _, watch := range n.ownerWatches.ListValues() {
		if !watch.peer.Load.IsDraining || watch.peer.Address == address {
			continue
		}
		for _, s := range watch.rooms.ListValues() {
			if status := s.replica.GetStatus(); status.IsSecond == status.IsFirstRetiring {
				count += status.ReservedCount
			}
		}
	}
	return count
}

// checkClientsOfDrainingOwner obtains the acknowledgement that the owner awaits, on a node with little traffic of its own.
func (w *ownerWatch) checkClientsOfDrainingOwner() {
	if w.peer.Load.IsDraining && w.node.mediaPath.GetAcknowledgementAge() > move.MaxAcknowledgementAge/2 {
		for _, s := range w.rooms.ListValues() {
			s.evidence.CheckClients()
		}
	}
}
