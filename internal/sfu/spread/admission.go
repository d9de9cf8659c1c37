package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxSectionCount bounds the state that each section has of the others.
	maxSectionCount = 128
	// After maxOpenAttempts nodes have not opened a section, joins do without one for openRetryInterval.
	maxOpenAttempts, openRetryInterval = 3, time.Second
	// openRoundTrips to the asked node lengthen its lookupTimeout, since its claim takes two transactions between regions.
	openRoundTrips = 6
	// minLocatedCount answered lookups of a silent section show that no partition has just closed the connections.
	minLocatedCount = 5
	// loadLag is how long a peer's reported load may lack a section that it has opened.
	loadLag = 1500 * time.Millisecond
	// A section opens ahead once the joins of the last openLeadTime would fill a region's space, if they are at least
	// minSurgeCount. openLeadTime covers an opening between regions. An empty section stays open during such a surge.
	openLeadTime, minSurgeCount = 2 * time.Second, 16
)

// AdmitMember chooses the section of a join. admitLocally returns nil if section 0 may take it.
func (h *Hub) AdmitMember(request *wire.Attach, admitLocally func() *protocol.Error) room.Admission {
	writer := h.Roster.GetWriter()
	if replaced := writer.Staged.GetMember(writer.Staged.FindIdentity(request.Member.Identity)); replaced != nil &&
		(replaced.Section == 0 || h.getSection(replaced.Section).canServe()) {
		return room.Admission{Section: replaced.Section}
	}
	// An empty region stands for any.
	regions := []string{""}
	if request.Member.Region != "" && !request.Member.IsSignallingOnly {
		regions = []string{request.Member.Region, ""}
	}
	for _, region := range regions {
		isOpening := func(s *remoteSection) bool { return s.isOpening() && isInRegion(s.state.Region, region) }
		index, isFound := h.findSpace(region)
		if isFound && !h.fitsOneSection(request.SizeHint) {
			h.openAhead(region, request.SizeHint)
		}
		switch {
		case isFound && index == 0, isInRegion(h.service.Region, region) && h.fitsOneSection(request.SizeHint):
			return room.Admission{Refusal: admitLocally()}
		case isFound:
			writer.StageSection(index, true)
			h.getSection(index).startRevision()
			return room.Admission{Section: index}
		case slices.ContainsFunc(h.sections.ListValues(), isOpening) || h.openSection(region, request.SizeHint):
			return room.Admission{IsDeferred: true}
		}
	}
	return room.Admission{Refusal: admitLocally()}
}

// findSpace returns the first section in region that admits a further member.
func (h *Hub) findSpace(region string) (index int, isFound bool) {
	if isInRegion(h.service.Region, region) && h.countFreeInWriter() > 0 {
		return 0, true
	}
	size := h.service.GetLimits().SectionSize
	for s := range h.sections.IterateValues() {
		if isInRegion(s.state.Region, region) && s.countFree(size) > 0 {
			return s.index, true
		}
	}
	return 0, false
}

// openAhead records a join in region, and opens the next section there before a surge of joins has to wait for it.
func (h *Hub) openAhead(region string, roomSizeHint int) {
	if h.joinTimes == nil {
		h.joinTimes = map[string][]eventloop.Time{}
	}
	size, staged := h.service.GetLimits().SectionSize, h.Roster.GetWriter().Staged
	times := h.joinTimes[region]
	h.joinTimes[region] = append(times[len(times)-h.countRecentJoins(region):], h.loop.Now())
	expectedCount, freeCount := len(h.joinTimes[region]), 0
	if expectedCount < minSurgeCount {
		return
	}
	if missingCount := roomSizeHint - staged.GetMemberCount(); missingCount > 0 {
		expectedCount = min(expectedCount, missingCount)
	}
	if isInRegion(h.service.Region, region) {
		freeCount = h.countFreeInWriter()
	}
	for s := range h.sections.IterateValues() {
		switch {
		case !isInRegion(s.state.Region, region):
		case s.isOpening():
			freeCount += size
		default:
			freeCount += s.countFree(size)
		}
	}
	if freeCount < expectedCount {
		h.openSection(region, roomSizeHint)
	}
}

// countRecentJoins returns the number of joins in region within openLeadTime.
func (h *Hub) countRecentJoins(region string) int {
	expiredCount, _ := slices.BinarySearch(h.joinTimes[region], h.loop.Now().Add(-openLeadTime))
	return len(h.joinTimes[region]) - expiredCount
}

// countFreeInWriter returns the number of further members that section 0 admits.
func (h *Hub) countFreeInWriter() int {
	return max(0, min(h.service.GetLimits().SectionSize, h.GetCapacity())-h.Roster.GetWriter().Staged.GetSectionSize(0))
}

// canServe reports whether a new member of the section would get its roster, and the media of section 0.
func (s *remoteSection) canServe() bool {
	h := s.hub
	return !s.isSilent(h.loop.Now(), lookupTimeout) && (!h.isOverdue(s.index) || !h.service.Prober.IsUnreachable(s.state.Owner.Address))
}

// countFree returns the number of further members that the section admits, up to size.
func (s *remoteSection) countFree(size int) int {
	if !s.canServe() {
		return 0
	}
	return max(0, min(size, s.status.Capacity)-s.hub.Roster.GetWriter().Staged.GetSectionSize(s.index))
}

// RaiseSectionCounts raises each region's element of counts to the room's number of further sections there.
func (h *Hub) RaiseSectionCounts(counts map[string]int) {
	ownCounts := map[string]int{}
	for s := range h.sections.IterateValues() {
		ownCounts[s.state.Region]++
		counts[s.state.Region] = max(counts[s.state.Region], ownCounts[s.state.Region])
	}
}

func isInRegion(actual, required string) bool { return required == "" || actual == required }

// fitsOneSection reports whether the room has one section, and needs no other for capacity with a further member.
// A small room on a full node does not spread, since it can move as a whole.
func (h *Hub) fitsOneSection(sizeHint int) bool {
	limits, count := h.service.GetLimits(), h.Roster.GetParticipantCount()
	return !h.IsNeeded() && max(sizeHint, count+1) <= limits.RoomSize && (count < limits.SectionSize || count < h.GetCapacity())
}

// isOpening reports whether joins wait for the section's first message.
func (s *remoteSection) isOpening() bool { return s.askedAddresses != nil && s.status == nil }

func (h *Hub) openSection(region string, roomSizeHint int) (hasStarted bool) {
	index := 1
	for h.sections.Get(index) != nil {
		index++
	}
	if index == maxSectionCount || h.loop.Now() < h.openRetryTimes[region] {
		return false
	}
	s := h.getSection(index)
	s.state.Region = region
	// A small room's section in another region reserves little. One that outgrows its node is followed by another.
	s.expectedCount = min(h.service.GetLimits().SectionSize, max(roomSizeHint/2, h.Roster.GetWriter().Staged.GetMemberCount(), 1))
	return s.askNextNode()
}

// askNextNode has a peer claim the new section, or gives the section up.
func (s *remoteSection) askNextNode() (hasAsked bool) {
	h, size := s.hub, s.expectedCount
	minFreeCount := 1
	if s.state.Region != "" {
		// A region that is too full for a new room overflows.
		minFreeCount = placement.DefaultRoomSize
	}
	isEligible := func(address string) bool {
		return !h.service.Prober.IsUnreachable(address) && isInRegion(h.service.Peers.GetRegion(address), s.state.Region)
	}
	address, freeCount := h.chooseNode(size, func(address string) bool { return isEligible(address) && !slices.Contains(s.askedAddresses, address) })
	if freeCount < minFreeCount && len(s.askedAddresses) == 1 && s.located.Address != "" {
		// The first lookup has returned a stored owner that sends no status, and only a second one doubts it.
		address, freeCount = h.chooseNode(size, isEligible)
	}
	if freeCount < minFreeCount || len(s.askedAddresses) == maxOpenAttempts {
		h.sections.Delete(s.index)
		if h.openRetryTimes == nil {
			h.openRetryTimes = map[string]eventloop.Time{}
		}
		h.openRetryTimes[s.state.Region] = h.loop.Now().Add(openRetryInterval)
		if s.state.Region == "" && s.askedAddresses != nil {
			// The regions' intervals have expired during this attempt. Their next ones would defer the same joins again.
			for region := range h.openRetryTimes {
				h.openRetryTimes[region] = h.openRetryTimes[""]
			}
		}
		return false
	}
	s.askedAddresses, s.lookupTime = append(s.askedAddresses, address), h.loop.Now()
	h.Logger.Info("section opening", "section", s.index, "address", address)
	// The header of an earlier section with this index may name an owner that is gone.
	s.sendLocate(address, &wire.Locate{SizeHint: min(size, freeCount)}, len(s.askedAddresses) > 1)
	return true
}

// sendLocate has the node at address claim the section if it has no owner. If isOwnerDoubted, that node also claims it
// from holders that do not answer. That ends their sessions, so a commit first shows that the section has no member.
func (s *remoteSection) sendLocate(address string, locate *wire.Locate, isOwnerDoubted bool) {
	h, writer := s.hub, s.hub.Roster.GetWriter()
	if locate.Room, locate.WriterAddress = s.getName(), h.service.Address; !isOwnerDoubted {
		h.service.Send(address, &wire.Envelope{Locate: locate})
		return
	}
	lookupTime := s.lookupTime
	writer.StageHeader()
	writer.RunAfterCommit(func() {
		if !h.isClosed && s.lookupTime == lookupTime && writer.Staged.GetSectionSize(s.index) == 0 {
			locate.LostEpoch, locate.MayBePartitioned = math.MaxUint32, false
			h.service.Send(address, &wire.Envelope{Locate: locate})
		}
	})
}

// chooseNode returns the least loaded eligible peer, preferring those that have capacity for size members.
func (h *Hub) chooseNode(size int, isEligible func(address string) bool) (address string, freeCount int) {
	loads := map[string]wire.Load{}
	node, _ := h.service.Peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		load := peer.Load
		for s := range h.sections.IterateValues() {
			if s.askedAddresses != nil && s.askedAddresses[len(s.askedAddresses)-1] == peer.Address && h.loop.Now().Sub(s.lookupTime) < loadLag {
				load.ReservedCount += s.expectedCount
			}
		}
		if slices.ContainsFunc(h.Standbys.ListLinks(), func(link *replication.Link) bool { return link.Address == peer.Address }) {
			// Among equal peers, one that holds no other section fails more independently.
			load.ReservedCount, load.InheritedCount = load.ReservedCount+1, load.InheritedCount-1
		}
		if loads[peer.Address] = load; !isEligible(peer.Address) {
			return math.Inf(1)
		}
		return load.GetUsedShare(size) + float64(max(0, size-load.GetFreeCount()))
	})
	if node == nil {
		return "", 0
	}
	return node.Address, loads[node.Address].GetFreeCount()
}

// locateIfSilent has a peer look for the owner of a section. One that has members is recovered by their gateways.
// If they have vanished, the peer claims it from holders that have exited or restarted, so that they time out.
func (s *remoteSection) locateIfSilent() {
	h, now := s.hub, s.hub.loop.Now()
	timeout := lookupTimeout
	if s.isOpening() {
		timeout += openRoundTrips * h.service.GetRoundTrip(s.askedAddresses[len(s.askedAddresses)-1])
	}
	isUnknown := s.state.Owner.Address == "" && s.lookupTime == 0
	switch {
	case !isUnknown && now.Sub(max(s.inputTime, s.lookupTime, s.startTime)) < timeout:
	case s.isOpening():
		s.retryOpening()
	case s.isListed():
		address, _ := h.chooseNode(s.members.GetCount(), func(string) bool { return true })
		s.lookupTime = now
		locate := &wire.Locate{IsAdmitted: true}
		if s.locatedCount >= minLocatedCount {
			locate.LostEpoch, locate.MayBePartitioned = s.located.Epoch, true
		}
		s.sendLocate(cmp.Or(address, h.service.Address), locate, s.members.GetCount() == 0)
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
		s.located = location.Owner
		s.locatedCount++
		s.markChanged()
	case s.isOpening():
		s.retryOpening()
	}
}
