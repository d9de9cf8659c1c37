package spread

import (
	"maps"
	"reflect"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Follower is the owner of a further section, as far as it concerns the room.
type Follower struct {
	base
	hub contact
	// writerAddress has sent the latest feed with position. It differs from the hub's while a later owner cannot claim.
	writerAddress string
	// position is that of the latest roster that this term has staged, or zero.
	position roster.FeedPosition
	// settleTime is when position is stored although no change has carried it, or 0.
	settleTime   eventloop.Time
	restrictions map[uint64]*forwardedRestriction
	// storedAddresses are the room's holders in the latest header that was read.
	storedAddresses []string
	isReading       bool
	startTime       eventloop.Time
	// directoryOwner has sent the directory with directoryVersion, or is zero.
	directoryOwner   roster.Grant
	directoryVersion uint64
	// sentStatus is the latest without those two, which are no reason for a message. It may be nil.
	sentStatus *wire.SectionStatus
}

// forwardedRestriction is one that the section's own ledger decides.
type forwardedRestriction struct {
	setMemberIDs func([]protocol.MemberID)
	// answer is nil until it is stored.
	answer *wire.Enforcement
}

// NewFollower returns the Follower of a term of a further section.
func (s *Service) NewFollower(term Term) *Follower {
	f := &Follower{base: s.newBase(term), restrictions: map[uint64]*forwardedRestriction{}, startTime: s.Loop.Now()}
	f.lacksMessages = func(index int) bool {
		return index == 0 && f.loop.Now().Sub(max(f.hub.inputTime, f.startTime)) >= lookupTimeout
	}
	return f
}

// Inherit implements Coordinator.
func (f *Follower) Inherit(directory *wire.SectionDirectory) {
	if directory != nil {
		f.hub.state = directory.States[0]
		f.setDirectory(directory)
	}
}

// IsNeeded implements Coordinator.
func (f *Follower) IsNeeded() bool { return !f.hub.isSilent(f.loop.Now(), lookupTimeout) }

// ReportTo sends the status to the writer that has had the section claimed. That saves its first join a round trip.
func (f *Follower) ReportTo(writerAddress string) {
	f.writerAddress, f.sentStatus = writerAddress, nil
	f.sendStatus()
}

// HandleFeed takes the message of an owner of section 0.
func (f *Follower) HandleFeed(feed *wire.SectionFeed) {
	sender := feed.Directory.States[0]
	if f.hub.acceptState(f.loop.Now(), sender) {
		f.applyDirectory(feed)
		if !reflect.DeepEqual(feed.Speakers, f.Media.GetSpeakers()) {
			f.Media.HandleSpeakers(feed.Speakers)
		}
	}
	writer := f.Roster.GetWriter()
	if writer == nil || feed.Position == (roster.FeedPosition{}) || feed.Position.Precedes(writer.GetStagedSpan().Position) {
		return
	}
	if f.writerAddress = sender.Owner.Address; feed.Roster != nil && feed.Position != f.position {
		f.stageRoster(feed.Position, feed.Roster)
	}
	if feed.Position != f.position {
		return
	}
	f.updateRestrictions(feed.Restrictions)
	if len(feed.AcknowledgedIDs) > 0 {
		f.runAfterCommit(func() {
			for _, id := range feed.AcknowledgedIDs {
				f.Roster.HandleLeaveAck(id)
			}
		})
	}
}

func (f *Follower) runAfterCommit(callback func()) {
	f.Roster.GetWriter().RunAfterCommit(func() {
		if !f.isClosed {
			callback()
		}
	})
}

func (f *Follower) stageRoster(position roster.FeedPosition, fed *wire.SectionRoster) {
	writer := f.Roster.GetWriter()
	isNewWriter := position.Epoch != writer.GetStagedSpan().Position.Epoch
	f.position, f.settleTime = position, f.loop.Now().Add(messageInterval)
	for _, leave := range fed.Leaves {
		f.Roster.SetLeaveReason(leave.MemberID, leave.Reason)
	}
	writer.StageFeed(position, fed.Records, fed.Mutes)
	if isNewWriter || len(fed.Records) == 0 {
		// The hub relies on the section only from a committed position on.
		writer.StageHeader()
	}
	f.Roster.HandleStagedMembers()
	f.runAfterCommit(func() {
		for _, attempts := range fed.Attempts {
			f.Roster.VoidTokens(attempts)
		}
	})
}

// updateRestrictions needs the staged roster to have them all.
func (f *Follower) updateRestrictions(waiting []wire.SectionRestriction) {
	previous := f.restrictions
	f.restrictions = make(map[uint64]*forwardedRestriction, len(waiting))
	for _, restriction := range waiting {
		forwarded := previous[restriction.ID]
		if forwarded == nil {
			forwarded = &forwardedRestriction{}
			forwarded.setMemberIDs = f.Roster.EnforceStaged(restriction, func(answer wire.Enforcement) {
				forwarded.answer = &answer
				f.sendStatus()
			})
		}
		forwarded.setMemberIDs(restriction.MemberIDs)
		f.restrictions[restriction.ID] = forwarded
	}
}

// RunTick implements Coordinator.
func (f *Follower) RunTick() {
	if f.directory == nil {
		// Nothing is known of the other sections, so they must hold the watermarks.
		f.setDirectory(&wire.SectionDirectory{States: []wire.SectionState{{Section: relay.Section{HasSenders: true}}}})
	}
	now := f.loop.Now()
	if f.settleTime != 0 && now >= f.settleTime {
		// Until the hub knows that the section has settled, each of its restrictions depends on the section's answer.
		if f.settleTime = 0; f.Roster.GetWriter().GetHeader().Span.Position.Precedes(f.position) {
			f.Roster.GetWriter().StageHeader()
		}
	}
	isUnknown := f.hub.state.Owner.Address == "" && f.hub.lookupTime == 0
	isOverdue := now.Sub(max(f.hub.inputTime, f.hub.lookupTime, f.startTime)) >= lookupTimeout
	if (isUnknown || isOverdue) && !f.isReading && f.Roster.GetWriter() != nil {
		f.readRoom(f.verifyListing)
	}
	f.updateRepair()
	f.sendStatus()
}

// readRoom finds the room's holders, and calls handleUnlisted if its header does not list this section.
func (f *Follower) readRoom(handleUnlisted func(roster.Header)) {
	position := f.position
	f.isReading, f.hub.lookupTime = true, f.loop.Now()
	roster.ReadHeader(f.service.Store, f.room, func(header roster.Header, err error) {
		if f.isReading = false; err != nil || f.isClosed {
			return
		}
		f.storedAddresses, f.sentStatus = nil, nil
		for _, holder := range header.ListHolders() {
			f.storedAddresses = append(f.storedAddresses, holder.Address)
		}
		f.sendStatus()
		if !slices.Contains(header.Span.Indexes, f.index) && position == f.position && f.Roster.GetMemberCount() > 0 {
			handleUnlisted(header)
		}
	})
}

// verifyListing ends the members of a section whose room has ended without it, as after a loss of the store.
// Unlike a read, the write detects a loss that has not been repaired yet.
func (f *Follower) verifyListing(roster.Header) {
	writer := f.Roster.GetWriter()
	f.isReading = true
	writer.StageHeader()
	f.runAfterCommit(func() {
		f.readRoom(func(roster.Header) {
			f.Logger.Warn("section ended, because its room does not list it")
			f.position = roster.FeedPosition{}
			writer.StageFeed(writer.GetStagedSpan().Position, nil, roster.RoomMutes{})
		})
	})
}

func (f *Follower) buildStatus() *wire.SectionStatus {
	status := &wire.SectionStatus{Room: f.room, State: f.describeSelf(), Position: f.position, HasRecorderMedia: f.Roster.HasRecorderMedia()}
	if writer := f.Roster.GetWriter(); writer != nil {
		header := writer.GetHeader()
		status.Capacity = f.GetCapacity()
		status.IsSettled = header.Span.Position == f.position && writer.Staged.GetVersion() == header.Version &&
			!header.Exposure.HasLeaves()
	}
	for state := range f.Roster.IterateStates() {
		if state.AbsenceDuration > 0 {
			status.AbsentIDs = append(status.AbsentIDs, state.Record.ID)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.restrictions)) {
		if answer := f.restrictions[id].answer; answer != nil {
			status.Answers = append(status.Answers, wire.SectionAnswer{ID: id, Enforcement: *answer})
		}
	}
	return status
}

// sendStatus sends the status if it has changed, or is due.
func (f *Follower) sendStatus() {
	status, now := f.buildStatus(), f.loop.Now()
	if f.isClosed || now.Sub(f.hub.sendTime) < messageInterval && reflect.DeepEqual(status, f.sentStatus) {
		return
	}
	f.sentStatus, f.hub.sendTime = new(*status), now
	status.DirectoryOwner, status.DirectoryVersion = f.directoryOwner, f.directoryVersion
	addresses := f.hub.listRecipients(now, f.storedAddresses)
	if f.writerAddress != "" && !slices.Contains(addresses, f.writerAddress) {
		addresses = append(addresses, f.writerAddress)
	}
	for _, address := range addresses {
		f.service.Send(address, &wire.Envelope{SectionStatus: status})
	}
}
