package control

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/section"
	"github.com/curvato/steadycall/protocol"
)

// statusTicks is the number of room ticks between two reports of a section's quality records.
const statusTicks = 5

// spread connects one section of a room to the others. A room that has only ever had section 0 has none.
type spread struct {
	section.View
	room *ownedRoom
	// topology is what the workers have been told, and senders and hasSenders what the other sections have.
	topology   mediaplane.Topology
	senders    []wire.Sender
	hasSenders bool
	timer      *eventloop.Timer
	// roomMemberCount counts the members of all sections.
	roomMemberCount, tickCount int
	// appliedVersion is the latest roster version that this owner has applied,
	// and durableVersion that its standbys have.
	appliedVersion, durableVersion uint64
	isReadingStore                 bool
	// removals wait for other sections.
	removals []pendingRemoval
	// destination is the node to which the section is about to move, since destinationTime.
	destination     *registry.Node
	destinationTime eventloop.Time
}

func (r *ownedRoom) openSpread() *spread {
	if r.spread == nil {
		r.spread = &spread{room: r}
		r.spread.timer = r.node.loop.NewTimer(r.spread.flushChanges)
	}
	r.spread.scheduleFlush()
	return r.spread
}

func (s *spread) scheduleFlush() { s.timer.SetNoLaterThan(s.room.node.loop.Now()) }

func (s *spread) markAllDue() {
	for _, peer := range s.ListPeers() {
		peer.IsDue = true
	}
	s.scheduleFlush()
}

// flushChanges brings the workers, the standbys and the other sections up to date.
func (s *spread) flushChanges() {
	r, n := s.room, s.room.node
	if r.isClosed {
		return
	}
	if s.topology.Incarnation == 0 {
		// The first update precedes the first proof.
		s.setSenders(r.listSenders())
	}
	if topology := s.buildTopology(); !reflect.DeepEqual(topology, s.topology) {
		s.topology = topology
		n.workers.SetTopology(r.key, topology)
		s.markAllDue()
	}
	hasChanged := s.TakeChange()
	if hasChanged {
		r.standbys.SetSections(new(s.ListStates()))
	}
	s.sendUpdates()
}

func (s *spread) buildTopology() mediaplane.Topology {
	n := s.room.node
	topology := s.BuildTopology(n.self.Address)
	topology.Incarnation, topology.ClockOffsets = n.self.Incarnation, map[uint64]time.Duration{n.self.Incarnation: 0}
	for _, address := range n.listHolders(s.ListStates()) {
		if peer := n.peers.OpenPeer(address); peer.ClockOffset.IsKnown {
			topology.ClockOffsets[peer.Incarnation] = peer.ClockOffset.Value
		}
	}
	return topology
}

// stopReceiving makes the workers ignore the other sections during the overlap of a move. The next
// owner gets the same frames, and its first keyframe could be older than one that this node forwards.
func (s *spread) stopReceiving() {
	s.topology.ClockOffsets = nil
	s.room.node.workers.SetTopology(s.room.key, s.topology)
}

// sendUpdates sends one update to each node that has a section which is due.
func (s *spread) sendUpdates() {
	var addresses []string
	updates := map[string]*wire.SectionUpdate{}
	for _, peer := range s.ListPeers() {
		if !peer.IsDue {
			continue
		}
		for _, address := range peer.ListRecipients(s.room.node.loop.Now()) {
			if updates[address] == nil {
				addresses, updates[address] = append(addresses, address), s.newUpdate()
			}
			if peer.NeedsMembers {
				s.addMembers(updates[address], peer.Index)
			}
		}
		peer.IsDue, peer.NeedsMembers = false, false
	}
	for _, address := range addresses {
		s.room.node.sendSectionUpdate(address, updates[address])
	}
}

func (n *Node) sendSectionUpdate(address string, update *wire.SectionUpdate) {
	if address == n.self.Address {
		n.loop.RunAfter(0, func() { n.handleSectionUpdate(update) })
	} else {
		n.send(address, &wire.Envelope{SectionUpdate: update})
	}
}

func (s *spread) newUpdate() *wire.SectionUpdate {
	r := s.room
	update := &wire.SectionUpdate{Room: r.name, State: &wire.SectionState{
		Index: r.Section, Owner: r.node.newGrant(r.key.Epoch), HasSenders: s.hasSenders, Senders: s.senders,
		DurableVersion: s.durableVersion, IsFull: r.checkCapacity() != nil,
	}}
	for _, link := range r.standbys.Links {
		update.State.StandbyAddresses = append(update.State.StandbyAddresses, link.Address)
		update.State.LastEpoch = link.Epoch
	}
	if r.Section == 0 {
		update.Roster = &wire.SectionRoster{
			Version: r.RosterVersion, MemberCount: r.GetMemberCount(), Sections: s.ListStates(),
		}
	}
	return update
}

// addMembers adds what the section with index needs to know of members.
func (s *spread) addMembers(update *wire.SectionUpdate, index int) {
	if update.Roster != nil {
		update.Roster.Members = append(update.Roster.Members, s.room.listSectionMembers(index))
		return
	}
	for _, m := range s.room.members.ListValues() {
		if index == 0 && (!m.IsAttached() || s.tickCount%statusTicks == 0) {
			update.Members = append(update.Members, wire.MemberStatus{
				MemberID: m.State.Record.ID, IsConnected: m.IsConnected(), Quality: m.State.Quality,
			})
		}
	}
}

func (n *Node) handleSectionUpdate(update *wire.SectionUpdate) {
	for _, r := range n.rooms.ListValues() {
		switch {
		case r.name != update.Room || r.Section == update.State.Index:
		case r.Section == 0:
			r.openSpread().handleFollowerUpdate(update)
		default:
			r.openSpread().handleUpdate(update)
		}
	}
}

// handleUpdate runs in a section other than 0.
func (s *spread) handleUpdate(update *wire.SectionUpdate) {
	r, listed := s.room, update.Roster
	if s.GetPeer(update.State.Index) != nil {
		s.HandleUpdate(r.node.loop.Now(), update.State)
	}
	if listed == nil || listed.Version < r.RosterVersion {
		return
	}
	s.roomMemberCount = listed.MemberCount
	for _, peer := range s.ListPeers()[1:] {
		isSame := func(state *wire.SectionState) bool { return state.Index == peer.Index }
		if !slices.ContainsFunc(listed.Sections.States, isSame) {
			s.RemovePeer(peer.Index)
		}
	}
	s.mergeStates(listed.Sections)
	for _, members := range listed.Members {
		if members.Index == r.Section {
			s.applyMembers(listed.Version, members.Members)
		}
	}
}

func (s *spread) mergeStates(list wire.SectionList) {
	for _, state := range list.States {
		if state.Index != s.room.Section {
			s.MergeState(state)
		}
	}
}

func (s *spread) applyMembers(rosterVersion uint64, members []wire.SectionMember) {
	r, isNewVersion := s.room, rosterVersion > s.appliedVersion
	r.ApplySectionMembers(rosterVersion, members, r.key.Epoch == 1)
	if !isNewVersion {
		return
	}
	s.appliedVersion = rosterVersion
	r.updateCounts()
	r.checkStandbys()
	r.standbys.RunWhenDurable(func() {
		r.runAfterClientsMove(func() {
			s.durableVersion, s.GetPeer(0).IsDue = max(s.durableVersion, rosterVersion), true
			s.scheduleFlush()
		})
	})
}

// setSenders tells the other sections this one's senders, if they have changed.
func (s *spread) setSenders(senders []beacon.Sender) {
	var listed []wire.Sender
	// A newcomer counts, since this node may fail before it can report that one's connection.
	hasSenders := !s.knowsMembers() || slices.ContainsFunc(s.room.members.ListValues(), func(m *member) bool {
		return m.isNew() && m.State.Record.Publishing != protocol.Publishing{}
	})
	for _, sender := range senders {
		hasSenders = hasSenders || sender.Publishing != protocol.Publishing{}
		if forwarder.IsListedAcrossSections(sender.Publishing) {
			listed = append(listed, wire.Sender(sender))
		}
	}
	// An owner that has been replaced without knowing it takes the clients that have moved for absent.
	isRosterUnproven := s.room.node.loop.Now().Sub(s.room.proof.rosterTerm.End) > beacon.MaxProofGap
	if isRosterUnproven && (len(listed) < len(s.senders) || s.hasSenders && !hasSenders) {
		return
	}
	if hasSenders != s.hasSenders || !slices.Equal(listed, s.senders) {
		s.senders, s.hasSenders = listed, hasSenders
		s.markAllDue()
	}
}

// knowsMembers is false for an owner without a replica, until section 0 has listed its members.
func (s *spread) knowsMembers() bool { return s.room.RosterVersion > 0 }

// mergeSenders takes this section's senders, and returns them with those that the others list, in ID order.
func (s *spread) mergeSenders(senders []beacon.Sender) []beacon.Sender {
	s.setSenders(senders)
	if !s.knowsMembers() {
		// A sender that is never heard keeps the workers from reporting a silence.
		senders = append(senders, beacon.Sender{Publishing: protocol.Publishing{Microphone: true}})
	}
	for _, peer := range s.ListPeers() {
		for _, sender := range peer.Senders {
			senders = append(senders, beacon.Sender(sender))
		}
	}
	slices.SortFunc(senders, func(a, b beacon.Sender) int { return cmp.Compare(a.MemberID, b.MemberID) })
	return senders
}

// runTick repeats the members, in case an update was lost with its connection.
func (s *spread) runTick() {
	s.tickCount++
	for _, peer := range s.ListPeers() {
		peer.NeedsMembers = true
	}
}

func (s *spread) runMaintenance() {
	s.markAllDue()
	if s.room.Section == 0 {
		s.removeEmptySections()
	} else if s.GetPeer(0).IsSilent(s.room.node.loop.Now()) {
		s.locateRoom()
	}
	s.advanceRelocation()
}

// handleRoomOwner takes the owner of section 0 to which a gateway has attached a member of another section.
func (n *Node) handleRoomOwner(location *wire.Location) {
	for _, r := range n.rooms.ListValues() {
		if r.name == location.Room && r.Section != 0 {
			r.openSpread().HandleRoomOwner(n.loop.Now(), location.Owner)
		}
	}
}

// locateRoom reads the owner of section 0 from the store. One that has no replica knows no other section's address.
func (s *spread) locateRoom() {
	if s.isReadingStore {
		return
	}
	s.isReadingStore = true
	roster.ReadHeader(s.room.node.store, s.room.name, func(header roster.Header, err error) {
		s.isReadingStore = false
		if err != nil || s.room.isClosed {
			return
		}
		// An owner that has been heard meanwhile serves the room better than a later one that may be out of reach.
		if now := s.room.node.loop.Now(); header.Owner.Address != "" && s.GetPeer(0).IsSilent(now) {
			s.HandleRoomOwner(now, header.Owner)
			s.scheduleFlush()
		}
		if header.MemberCount == 0 {
			s.applyMembers(header.Version, nil)
		}
	})
}

// listHolders returns the other nodes that own one of sections or may take one over.
func (n *Node) listHolders(sections wire.SectionList) (addresses []string) {
	for _, state := range sections.States {
		addresses = append(append(addresses, state.Owner.Address), state.StandbyAddresses...)
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" || address == n.self.Address })
}
