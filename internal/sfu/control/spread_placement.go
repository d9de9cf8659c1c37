package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
)

const (
	// relocationInterval separates the moves of a node's sections, so that its measured load shows each one's effect.
	relocationInterval = 4 * time.Second
	// relocationTimeout bounds the wait for a destination to become the first standby.
	relocationTimeout = 15 * time.Second
	// A room contracts once it has shrunk to contractionSizeShare of one section.
	contractionSizeShare = 0.75
	// A section below minRelievingShare of the usual size costs too little to relieve an overloaded node.
	minRelievingShare = 0.25
)

// relocations spaces the moves of sections from and to a node. Otherwise every overloaded node would
// choose the same idle one.
type relocations struct {
	// outboundTime is when a room of this node was last about to move.
	outboundTime eventloop.Time
	// requestTime is that of the latest request from the node at sourceAddress.
	sourceAddress string
	requestTime   eventloop.Time
}

func (r *relocations) getSource(now eventloop.Time) (address string) {
	if now.Sub(r.requestTime) > relocationInterval {
		return ""
	}
	return r.sourceAddress
}

func (r *relocations) handleRequest(now eventloop.Time, address string) {
	if source := r.getSource(now); source == "" || source == address {
		r.sourceAddress, r.requestTime = address, now
	}
}

func (n *Node) getSectionSize(index int) int {
	return cmp.Or(n.config.SectionSize, n.workers.GetResources().GetSectionSize(index))
}

// chooseSection returns the section for a new member: the first with space, or else a
// further one if some node can carry it. A gateway places that one like a new room.
func (r *ownedRoom) chooseSection() int {
	n, size := r.node, r.node.getSectionSize(0)
	if r.spread == nil && r.Writer.Staged.GetMemberCount() < size {
		return 0
	}
	counts := r.countStagedMembers()
	isAnyFull := r.checkCapacity() != nil
	if counts[0] < size && !isAnyFull {
		return 0
	}
	for index := 1; index < len(counts); index++ {
		peer := r.openSpread().GetPeer(index)
		isFull := peer != nil && peer.IsFull
		if counts[index] > 0 && counts[index] < n.getSectionSize(index) && !isFull {
			return index
		}
		isAnyFull = isAnyFull || isFull
	}
	canOpen := slices.ContainsFunc(n.peers.Candidates, func(candidate *registry.Node) bool {
		peer := n.monitor.GetPeer(candidate.Address)
		switch {
		case !peer.IsUp(replication.StandbyTimeout) || peer.Load.IsDraining:
			return false
		case isAnyFull:
			return peer.Load.GetFreeCount() >= size
		default:
			return len(counts) > 1 || n.config.SectionSize > 0 ||
				placement.IsWorthDividing(n.getLoad(), peer.Load, counts[0], size)
		}
	})
	if !canOpen {
		return 0
	}
	r.openSpread()
	r.expectedCount = 0
	return 1 + slices.Index(append(counts[1:], 0), 0)
}

// countStagedMembers returns the number of members of each section, by index.
func (r *ownedRoom) countStagedMembers() []int {
	counts := []int{0}
	for _, record := range r.Writer.Staged.ListRecords() {
		for len(counts) <= record.Section {
			counts = append(counts, 0)
		}
		counts[record.Section]++
	}
	return counts
}

// relocateSection starts to move one section: away from an overloaded node, or to section 0 of a room that has shrunk.
func (n *Node) relocateSection() {
	now, rooms := n.loop.Now(), n.rooms.ListValues()
	isBusy := slices.ContainsFunc(rooms, func(r *ownedRoom) bool { return r.move != nil || r.isRelocating() })
	if isBusy {
		n.relocations.outboundTime = now
	}
	if now.Sub(n.relocations.outboundTime) < relocationInterval || n.hasRecentTakeover() {
		return
	}
	// Section 0 sorts first and moves last, since its move interrupts the signalling of every member.
	for _, r := range slices.Backward(rooms) {
		if r.spread == nil || len(r.spread.topology.Sections) == 0 || r.participantCount == 0 {
			continue
		}
		if destination := r.spread.chooseDestination(n.getLoad()); destination != nil {
			r.logger.Info("section is relocating", "destination", destination.Address)
			r.spread.destination, r.spread.destinationTime = destination, now
			return
		}
	}
}

func (r *ownedRoom) isRelocating() bool { return r.spread != nil && r.spread.destination != nil }

// chooseDestination returns the node to which the section should move, or nil.
func (s *spread) chooseDestination(load wire.Load) (destination *registry.Node) {
	r, n := s.room, s.room.node
	getLoad := func(address string) (wire.Load, bool) {
		if peer := n.monitor.GetPeer(address); peer != nil && peer.IsUp(replication.StandbyTimeout) {
			return peer.Load, true
		}
		return wire.Load{}, false
	}
	if placement.IsOverloaded(load) && float64(r.participantCount) >= minRelievingShare*float64(n.getSectionSize(0)) {
		bestShare := math.Inf(1)
		for _, candidate := range n.peers.Candidates {
			target, isUp := getLoad(candidate.Address)
			if isUp && target.DemandShare < bestShare && placement.IsWorthSpreading(load, target, r.participantCount) {
				destination, bestShare = candidate, target.DemandShare
			}
		}
		return destination
	}
	maxMemberCount := math.Ceil(contractionSizeShare * float64(n.getSectionSize(0)))
	if r.Section == 0 || s.roomMemberCount == 0 || float64(s.roomMemberCount) > maxMemberCount {
		return nil
	}
	address := s.GetPeer(0).Owner.Address
	if target, isUp := getLoad(address); isUp && placement.IsWorthContracting(load, target, r.participantCount) {
		return n.registry.GetNode(address)
	}
	return nil
}

// advanceRelocation gets the destination's consent, makes it the first standby, and then starts an ordinary move.
func (s *spread) advanceRelocation() {
	if s.destination == nil {
		return
	}
	r, n, now := s.room, s.room.node, s.room.node.loop.Now()
	source := n.peers.OpenPeer(s.destination.Address).Load.RelocationSource
	if r.move != nil || now.Sub(s.destinationTime) > relocationTimeout || source != "" && source != n.self.Address {
		s.destination = nil
		return
	}
	n.send(s.destination.Address, &wire.Envelope{IsRelocationRequest: true})
	switch first := r.standbys.GetLiveStandby(); {
	case source == "":
	case first != nil && first.Address == s.destination.Address:
		s.destination, r.move = nil, &scheduler.Move{StartTime: now}
	default:
		r.standbys.PromoteStandby(s.destination)
	}
}
