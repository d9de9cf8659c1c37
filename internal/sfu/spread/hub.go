package spread

import (
	"reflect"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// emptyTimeout is how long an empty section stays open for further joins.
const emptyTimeout = 2 * time.Second

// Hub is the owner of section 0, as far as it concerns the further sections.
type Hub struct {
	base
	sections     sorted.Map[int, *remoteSection]
	restrictions []*restriction
	speakers     protocol.Speakers
	lastRevision uint64
	versions     directoryVersions
	// openRetryTimes holds, by region, when a section may be opened again, after no node has taken one.
	openRetryTimes map[string]eventloop.Time
	// joinTimes holds, by region, the admissions of the last openLeadTime in a room that needs further sections.
	joinTimes map[string][]eventloop.Time
	// feedTimer is nil until the first feed.
	feedTimer *eventloop.Timer
}

// remoteSection is a section that the header lists, or that is being opened.
type remoteSection struct {
	contact
	hub   *Hub
	index int
	// status is the latest of state.Owner, or nil.
	status  *wire.SectionStatus
	members sorted.Map[protocol.MemberID, *remoteMember]
	// revision is that of members. sentRevision was last sent at rosterTime, or is 0 if it must be sent again.
	revision, sentRevision uint64
	rosterTime             eventloop.Time
	isChanged              bool
	leaveAcks              []leaveAck
	// lacksPublisher means that a scan has found no member that may send, and that none has changed since.
	lacksPublisher bool
	// unsettledLeaves follow the latest revision that the section has settled. Unless hasSettled, there may be others.
	unsettledLeaves []leave
	hasSettled      bool
	// minSettledRevision covers the leaves that unsettledLeaves has never had, or has dropped.
	minSettledRevision uint64
	// startTime is when this term learned of the section, and occupiedTime when it last had a member.
	startTime, occupiedTime eventloop.Time
	// askedAddresses are the nodes that have been asked to open it.
	askedAddresses []string
	// located is its owner in the store. locatedCount lookups have found one since its latest status.
	located      roster.Grant
	locatedCount int
	// expectedCount is the capacity that this term has asked its node to reserve, or 0.
	expectedCount int
}

// NewHub returns the Hub of a term of section 0.
func (s *Service) NewHub(term Term) *Hub {
	h := &Hub{base: s.newBase(term)}
	h.lacksMessages = func(index int) bool {
		section := h.sections.Get(index)
		return section != nil && h.loop.Now().Sub(max(section.inputTime, section.startTime)) >= lookupTimeout
	}
	return h
}

// Inherit implements Coordinator.
func (h *Hub) Inherit(directory *wire.SectionDirectory) {
	if directory != nil {
		for _, state := range directory.States[1:] {
			h.getSection(state.Index).state = state
		}
	}
}

// IsNeeded implements Coordinator.
func (h *Hub) IsNeeded() bool { return h.sections.GetCount() > 0 }

// getSection adds the section with index if it is unknown.
func (h *Hub) getSection(index int) *remoteSection {
	s := h.sections.Get(index)
	if s == nil {
		s = &remoteSection{hub: h, index: index, startTime: h.loop.Now(), occupiedTime: h.loop.Now()}
		s.revision = h.allocateRevision()
		s.minSettledRevision = s.revision
		s.state.Index = index
		h.sections.Put(index, s)
	}
	return s
}

// allocateRevision counts for all sections, since one that is opened again keeps its stored position.
func (h *Hub) allocateRevision() uint64 {
	h.lastRevision++
	return h.lastRevision
}

func (s *remoteSection) getName() string { return schema.FormatSectionName(s.hub.room, s.index) }

// isListed reports whether the committed or the staged header lists the section. Before the claim, all known ones count.
func (s *remoteSection) isListed() bool {
	writer := s.hub.Roster.GetWriter()
	return writer == nil || slices.Contains(writer.GetStagedSpan().Indexes, s.index) ||
		slices.Contains(writer.GetHeader().Span.Indexes, s.index)
}

// getPosition returns zero until the claim has committed.
func (s *remoteSection) getPosition() roster.FeedPosition {
	writer := s.hub.Roster.GetWriter()
	if writer == nil {
		return roster.FeedPosition{}
	}
	return roster.FeedPosition{CreationTime: writer.GetHeader().CreationTime, Epoch: s.hub.Grant.Epoch, Revision: s.revision}
}

// RunTick implements Coordinator.
func (h *Hub) RunTick() {
	if writer := h.Roster.GetWriter(); writer != nil {
		for _, index := range writer.GetStagedSpan().Indexes {
			h.getSection(index)
		}
	}
	if h.sections.GetCount() == 0 && h.directory == nil {
		return
	}
	h.removeStaleRestrictions()
	for _, s := range h.sections.ListValues() {
		if h.Roster.GetWriter() != nil {
			s.locateIfSilent()
			s.closeIfEmpty()
		}
	}
	h.updateDirectory()
	h.updateRepair()
	h.sendFeeds()
}

// closeIfEmpty stops feeding the section once no header lists it. It then releases itself.
func (s *remoteSection) closeIfEmpty() {
	writer, now := s.hub.Roster.GetWriter(), s.hub.loop.Now()
	switch {
	case writer.Staged.GetSectionSize(s.index) > 0 || s.members.GetCount() > 0 || s.isOpening() || s.hub.countRecentJoins(s.state.Region) >= minSurgeCount:
		s.occupiedTime = now
	case now.Sub(s.occupiedTime) < emptyTimeout:
	case !s.isListed():
		s.hub.sections.Delete(s.index)
	case s.status != nil && s.status.IsSettled && s.status.Position == s.getPosition():
		writer.StageSection(s.index, false)
	}
}

// updateDirectory lists only committed sections, so that no holder relays media before its header IsRelayed.
func (h *Hub) updateDirectory() {
	directory, writer := &wire.SectionDirectory{States: []wire.SectionState{h.describeSelf()}}, h.Roster.GetWriter()
	for s := range h.sections.IterateValues() {
		if writer != nil && !slices.Contains(writer.GetHeader().Span.Indexes, s.index) {
			continue
		}
		state := s.state
		// A member may start to send, and its section may fail, before the section has reported that.
		state.HasSenders = state.HasSenders || s.hasPublisher()
		directory.States = append(directory.States, state)
	}
	if len(directory.States) == 1 && h.directory == nil {
		return
	}
	speakers, previous := h.Media.GetSpeakers(), h.directory
	isChanged := h.setDirectory(directory)
	if isChanged {
		h.service.directoryVersion++
		h.versions.recordChange(previous, directory, h.service.directoryVersion)
	}
	if isChanged || !reflect.DeepEqual(speakers, h.speakers) {
		h.speakers = speakers
		for s := range h.sections.IterateValues() {
			s.isChanged = true
		}
	}
}

// HandleStatus takes the message of a further section's owner.
func (h *Hub) HandleStatus(status *wire.SectionStatus) {
	s := h.sections.Get(status.State.Index)
	if s == nil {
		return
	}
	h.handleAnswers(s.index, status.Answers)
	s.recordSettlement(status)
	wasOpening, previous := s.isOpening(), s.state
	if !s.acceptState(h.loop.Now(), status.State) {
		return
	}
	if s.status, s.locatedCount = status, 0; status.Position == (roster.FeedPosition{}) {
		s.sentRevision = 0
		s.markChanged()
	}
	if !reflect.DeepEqual(previous, s.state) {
		h.scheduleFeeds(h.loop.Now())
	}
	if wasOpening {
		h.Roster.RunDeferred()
	}
}

func (s *remoteSection) markChanged() {
	s.isChanged = true
	s.hub.scheduleFeeds(s.sendTime.Add(minMessageInterval))
}

func (h *Hub) scheduleFeeds(dueTime eventloop.Time) {
	if h.feedTimer == nil {
		h.feedTimer = h.loop.NewTimer(func() {
			if !h.isClosed {
				h.updateDirectory()
				h.sendFeeds()
			}
		})
	}
	h.feedTimer.SetNoLaterThan(max(dueTime, h.loop.Now()))
}

func (h *Hub) sendFeeds() {
	now := h.loop.Now()
	for s := range h.sections.IterateValues() {
		switch age := now.Sub(s.sendTime); {
		case age >= messageInterval || s.isChanged && age >= minMessageInterval:
			s.sendFeed()
		case s.isChanged:
			s.markChanged()
		}
	}
}

func (s *remoteSection) sendFeed() {
	h, now := s.hub, s.hub.loop.Now()
	feed := &wire.SectionFeed{Name: s.getName(), Speakers: h.speakers, Position: s.getPosition()}
	s.addDirectory(feed)
	if feed.Position != (roster.FeedPosition{}) {
		isUnconfirmed := s.status == nil || s.status.Position != feed.Position
		if s.sentRevision != s.revision || isUnconfirmed && now.Sub(s.rosterTime) >= messageInterval {
			feed.Roster, s.sentRevision, s.rosterTime = s.buildRoster(), s.revision, now
		}
		feed.Restrictions, feed.AcknowledgedIDs = h.listRestrictions(s.index), s.listLeaveAcks()
	}
	s.isChanged, s.sendTime = false, now
	for _, address := range s.listRecipients(now, []string{s.located.Address}) {
		h.service.Send(address, &wire.Envelope{SectionFeed: feed})
	}
}
