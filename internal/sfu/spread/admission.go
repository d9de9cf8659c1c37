package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxSectionCount bounds the state that each section has of the others.
	maxSectionCount = 128
	// After maxOpenAttempts nodes have not opened a section, joins do without one for openRetryInterval.
	maxOpenAttempts, openRetryInterval = 3, time.Second
	// loadLag is how long a peer's reported load may lack a section that it has opened.
	loadLag = 1500 * time.Millisecond
)

// AdmitMember chooses the section of a join. admitLocally returns nil if section 0 may take it.
func (h *Hub) AdmitMember(request *wire.Attach, admitLocally func() *protocol.Error) room.Admission {
	writer := h.Roster.GetWriter()
	if replaced := writer.Staged.GetMember(writer.Staged.FindIdentity(request.Member.Identity)); replaced != nil {
		return room.Admission{Section: replaced.Section}
	}
	if h.service.GetLimits == nil || h.prefersOwnSection(request.SizeHint) {
		return room.Admission{Refusal: admitLocally()}
	}
	sectionSize, isOpening := h.service.GetLimits().SectionSize, false
	for s := range h.sections.IterateValues() {
		isOpening = isOpening || s.isOpening()
		if !s.isSilent(h.loop.Now(), lookupTimeout) && writer.Staged.GetSectionSize(s.index) < min(sectionSize, s.status.Capacity) {
			writer.StageSection(s.index, true)
			return room.Admission{Section: s.index}
		}
	}
	if isOpening || h.openSection() {
		return room.Admission{IsDeferred: true}
	}
	return room.Admission{Refusal: admitLocally()}
}

// prefersOwnSection reports whether the next member belongs in section 0. A small room on a full node does not
// spread, since it can move as a whole.
func (h *Hub) prefersOwnSection(sizeHint int) bool {
	limits, count := h.service.GetLimits(), h.Roster.GetParticipantCount()
	if h.sections.GetCount() > 0 {
		return count < min(limits.SectionSize, h.GetCapacity())
	}
	return count < limits.SectionSize || max(sizeHint, count+1) <= limits.RoomSize && count < h.GetCapacity()
}

// isOpening reports whether joins wait for the section's first message.
func (s *remoteSection) isOpening() bool { return s.askedAddresses != nil && s.status == nil }

func (h *Hub) openSection() (hasStarted bool) {
	index := 1
	for h.sections.Get(index) != nil {
		index++
	}
	return index < maxSectionCount && h.loop.Now() >= h.openRetryTime && h.getSection(index).askNextNode()
}

// askNextNode has a peer claim the new section, or gives the section up.
func (s *remoteSection) askNextNode() (hasAsked bool) {
	h, size := s.hub, s.hub.service.GetLimits().SectionSize
	address, freeCount := h.chooseNode(size, s.askedAddresses)
	if freeCount <= 0 || len(s.askedAddresses) == maxOpenAttempts {
		h.sections.Delete(s.index)
		h.openRetryTime = h.loop.Now().Add(openRetryInterval)
		return false
	}
	s.askedAddresses, s.lookupTime = append(s.askedAddresses, address), h.loop.Now()
	h.Logger.Info("section opening", "section", s.index, "address", address)
	// A new name has no owner, and any other owner must answer for itself.
	locate := &wire.Locate{Room: s.getName(), LostEpoch: math.MaxUint32, SizeHint: min(size, freeCount)}
	h.service.Send(address, &wire.Envelope{Locate: locate})
	return true
}

// chooseNode returns the least loaded peer, apart from excluded, preferring those that have capacity for size members.
func (h *Hub) chooseNode(size int, excluded []string) (address string, freeCount int) {
	loads := map[string]wire.Load{}
	node, _ := h.service.Peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		load := peer.Load
		for s := range h.sections.IterateValues() {
			if s.askedAddresses != nil && s.state.Owner.Address == peer.Address && h.loop.Now().Sub(s.lookupTime) < loadLag {
				load.ReservedCount += size
			}
		}
		if slices.ContainsFunc(h.Standbys.ListLinks(), func(link *replication.Link) bool { return link.Address == peer.Address }) {
			// Among equal peers, one that holds no other section fails more independently.
			load.ReservedCount, load.InheritedCount = load.ReservedCount+1, load.InheritedCount-1
		}
		if loads[peer.Address] = load; slices.Contains(excluded, peer.Address) {
			return math.Inf(1)
		}
		return load.GetUsedShare(size) + float64(max(0, size-load.GetFreeCount()))
	})
	if node == nil {
		return "", 0
	}
	return node.Address, loads[node.Address].GetFreeCount()
}

// locateIfSilent has a peer look for the owner of a section, or claim it. Only the reports of a section's own clients
// justify a claim from holders that are merely silent.
func (s *remoteSection) locateIfSilent() {
	h, now := s.hub, s.hub.loop.Now()
	isUnknown := s.state.Owner.Address == "" && s.lookupTime == 0
	switch {
	case !isUnknown && now.Sub(max(s.inputTime, s.lookupTime, s.startTime)) < lookupTimeout:
	case s.isOpening():
		s.retryOpening()
	case s.isListed():
		address, _ := h.chooseNode(s.members.GetCount(), nil)
		s.lookupTime = now
		h.service.Send(cmp.Or(address, h.service.Address), &wire.Envelope{Locate: &wire.Locate{
			Room: s.getName(), LostEpoch: math.MaxUint32, IsAdmitted: true, MayBePartitioned: s.members.GetCount() > 0,
		}})
	}
}

func (s *remoteSection) retryOpening() {
	if !s.askNextNode() {
		s.hub.Roster.RunDeferred()
	}
}

// HandleLocation takes the answer to a lookup of the section with index.
func (h *Hub) HandleLocation(index int, location *wire.Location) {
	switch s := h.sections.Get(index); {
	case s == nil:
	case location.Owner.Address != "":
		s.locatedAddress = location.Owner.Address
		s.markChanged()
	case s.isOpening():
		s.retryOpening()
	}
}
