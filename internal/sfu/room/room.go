// Package room is the roster side of a room at its one writer: members and their connections, joins, resumes, catch-up,
// publishing, the server API's restrictions, and data messages.
//
// It knows media sessions only as [Media], standbys only as [Holders], and capacity only as [Host]. So the members of
// one Room may have their media on different nodes.
//
// Invariants:
//   - Every confirmation follows a commit that compares the room's header. Until then a Joined is provisional.
//   - Clients are sent only committed roster changes and committed reliable messages, in the store's order.
//   - A client is sent no entry or change of another member of the audience. Only hosts are sent those of waiting guests.
//   - A member has at most one connection, and an earlier attempt never displaces a later one.
//   - A restriction is reported as enforced only on acknowledgements, never on a timeout.
//   - Without a writer, the members are those of the replica, and whatever needs the store waits.
package room

import (
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/sfu/reaction"
	"github.com/curvato/steadycall/protocol"
)

// verifyInterval spaces the writes by which an owner without clients learns
// whether they have gone to a later owner that could not tell it.
const verifyInterval = 3 * time.Second

// Host is the node's side of a Room, which has its capacity and its members' media.
type Host interface {
	// AddMember returns the media side of a new member with record, whose state is set after the call.
	AddMember(record *roster.Record, member *Member) Media
	// HandleUnreplicatedMember takes a member that an earlier owner has admitted without this node's knowledge.
	// isResuming means that only its resume says so, and not yet the store.
	HandleUnreplicatedMember(id protocol.MemberID, isResuming bool)
	// HandleCountChange means that GetParticipantCount may have changed.
	HandleCountChange()
	// AdmitRoom precedes each new join. If the node has no capacity for the room, it calls refuse later.
	AdmitRoom(request *wire.Attach, refuse func(*protocol.Error)) (isAdmitted bool)
	// AdmitMember decides on a new join.
	AdmitMember(request *wire.Attach) Admission
	// IsDeferringJoins reports whether joins must wait for Room.RunDeferred.
	IsDeferringJoins() bool
	// MayHaveCutOffOwner reports whether a node in a silent region may own the room, or one of its sections. At witnessTime, which may be 0,
	// a member still had its media with this owner.
	MayHaveCutOffOwner(witnessTime eventloop.RunningTime) bool
	// CheckSections returns the state of a stored restriction in the room's further sections. Room.AdvanceEnforcement
	// repeats the call until it has answered the request.
	// memberIDs also has the members whose clients have acknowledged it.
	CheckSections(restriction wire.SectionRestriction, memberIDs []protocol.MemberID) wire.Enforcement
	// HandleLeaveAck takes a former member of a further section, whose client has requested or acknowledged its leave.
	HandleLeaveAck(record *roster.Record)
	// HandleCallEnd takes the call of a former member whose media this node has forwarded.
	HandleCallEnd(call *calls.Call)
}

// Admission is the decision on a join.
type Admission struct {
	// Section gets the member, unless the join is refused or must wait for Room.RunDeferred.
	Section    int
	Refusal    *protocol.Error
	IsDeferred bool
}

// Holders are the other nodes that have the room's state. replication.Group documents the methods.
type Holders interface {
	MarkChanged(id protocol.MemberID, isUrgent bool)
	MarkSampled(id protocol.MemberID)
	SendChanges()
	CheckStandbys()
	IsAppointing() bool
	RunAfterReplication(callback func())
	RunAfterReplicatedCommit(callback func())
	RequestVersionAcks(rosterVersion uint64)
	PayloadHolders
}

// PayloadHolders keep copies of the data messages.
type PayloadHolders interface {
	ScheduleCopies()
	ReplicateMessageCommit()
}

// Room is one owner's term of a room.
type Room struct {
	service *Service
	loop    *eventloop.Loop
	logger  *slog.Logger
	name    string
	epoch   profile.Epoch
	// sectionIndex is 0 except in a follower.
	sectionIndex int
	host         Host
	holders      Holders
	// writer is nil from a takeover until its claim commits. Meanwhile members
	// and rosterVersion are those that were replicated, and roster requests wait in deferred.
	writer   *roster.Writer
	deferred []func()
	// backlog holds those that RunDeferred has released, until their step.
	backlog []func()
	members sorted.Map[protocol.MemberID, *Member]
	// hasHadVideo means that a member has had a camera or screen on since this node took the room.
	hasHadVideo bool
	// localCount counts the members whose media this node forwards.
	localCount    int
	rosterVersion uint64
	// mutes are those at rosterVersion.
	mutes roster.RoomMutes
	// loadedVersion is the roster version at this node's claim.
	loadedVersion uint64
	// endVersion is that of the last leave of the latest end of a room above maxAnnouncedEndSize, or 0.
	endVersion uint64

	attachments map[*attachment]struct{}
	// unboundAttachments wait for their members, in a follower.
	unboundAttachments []*attachment
	data               roomData
	outbox             outbox.Outbox
	enforcement        roomEnforcement
	encodedRoster      encodedRoster
	audience           roomAudience
	resumes            roomResumes
	// rateLimiters and commandLimiters hold, by identity, the buckets that are not full.
	rateLimiters, commandLimiters map[string]wire.RateLimiter
	// pacedMembers holds the members whose update waits for its turn.
	pacedMembers []*Member
	resultUsages [senderClassCount]resultUsage
	// ownChangeLimiter paces the commands of members for their own entries.
	ownChangeLimiter  wire.RateLimiter
	sweepBudget       moderation.SweepBudget
	serverDataLimiter wire.RateLimiter
	recording         roomRecording
	// reactions is nil until the first.
	reactions *reaction.Counter
	// takeoverTime is 0 unless the room has come from a replica.
	takeoverTime eventloop.Time
	// witnessTime is when a member last showed that the room has stayed with this owner through a partition, or 0.
	witnessTime eventloop.RunningTime
	// attachedTime is when the room last had a client, or verified its ownership for lack of one.
	attachedTime eventloop.Time
	isClosed     bool
}

// NewRoom returns a Room without members or a writer.
func (s *Service) NewRoom(name string, epoch profile.Epoch, logger *slog.Logger, host Host, holders Holders) *Room {
	_, sectionIndex := schema.ParseSectionName(name)
	return &Room{
		sectionIndex: sectionIndex,
		service:      s, loop: s.config.Loop, logger: logger, name: name, epoch: epoch, host: host, holders: holders,
		attachments: map[*attachment]struct{}{}, rateLimiters: map[string]wire.RateLimiter{},
		commandLimiters: map[string]wire.RateLimiter{}, attachedTime: s.config.Loop.Now(),
	}
}

// Inherit continues from a replica with rosterVersion and dataStatus. InheritMember adds its members.
func (r *Room) Inherit(rosterVersion uint64, dataStatus wire.DataStatus) {
	r.rosterVersion, r.data.inheritedStatus, r.takeoverTime = rosterVersion, dataStatus, r.loop.Now()
	r.service.resumeQueue.addClaim(r)
}

// GetWriter returns nil until SetWriter.
func (r *Room) GetWriter() *roster.Writer { return r.writer }

// GetOutbox returns the room's webhook events.
func (r *Room) GetOutbox() *outbox.Outbox { return &r.outbox }

// GetVersion returns the latest committed roster version that this node knows.
func (r *Room) GetVersion() uint64 { return r.rosterVersion }

// GetParticipantCount returns the number of members on this node after the staged changes.
func (r *Room) GetParticipantCount() int {
	if r.writer != nil {
		return r.writer.Staged.GetSectionSize(r.sectionIndex)
	}
	return r.localCount
}

// GetAudioOnlyCount returns the number of committed members on this node, or 0 if the room has had video.
func (r *Room) GetAudioOnlyCount() int {
	if r.hasHadVideo {
		return 0
	}
	return r.localCount
}

// GetMemberCount returns the number of members on any node.
func (r *Room) GetMemberCount() int { return r.members.GetCount() }

// IterateStates yields the replicated state of each member, in ID order.
func (r *Room) IterateStates() iter.Seq[*wire.MemberState] {
	return func(yield func(*wire.MemberState) bool) {
		for m := range r.members.IterateValues() {
			if !yield(&m.state) {
				return
			}
		}
	}
}

// IsEmpty reports whether the loaded roster has no member, no staged change and no further section.
func (r *Room) IsEmpty() bool {
	return r.writer != nil && r.members.GetCount() == 0 && r.writer.Staged.GetVersion() == r.rosterVersion &&
		len(r.writer.GetStagedSpan().Indexes) == 0
}

// HasStateToKeep reports whether the room has state that must outlast this node and the store.
// That includes a changed or inherited roster, until the room's release.
func (r *Room) HasStateToKeep() bool {
	return r.rosterVersion > r.loadedVersion || r.takeoverTime != 0 || !r.outbox.IsEmpty() ||
		r.writer.GetHeader().HasActiveRemovals(r.service.config.Clock.GetLowerBound())
}

func (r *Room) getGrant() roster.Grant { return r.service.config.NewGrant(r.epoch) }

// RunTick does the work that no event triggers. The caller calls it about once a second.
func (r *Room) RunTick() {
	now := r.loop.Now()
	isFull := func(_ string, limiter wire.RateLimiter) bool { return limiter.IsFull(now) }
	maps.DeleteFunc(r.rateLimiters, isFull)
	maps.DeleteFunc(r.commandLimiters, isFull)
	r.runDataTick()
	r.broadcastAudience()
	r.runRecordingTick()
	r.visitMembers((*Member).runTick)
	r.encodedRoster = encodedRoster{}
	r.dropClosedResumes()
	r.unboundAttachments = slices.DeleteFunc(r.unboundAttachments, (*attachment).IsClosed)
	r.service.resumeQueue.enqueue(r)
}

// VerifyOwnership writes the header if the room has members, and has had no connection for verifyInterval.
func (r *Room) VerifyOwnership() {
	now := r.loop.Now()
	if len(r.attachments) > 0 {
		r.attachedTime = now
	} else if r.writer != nil && !r.IsEmpty() && now.Sub(r.attachedTime) >= verifyInterval {
		r.attachedTime = now
		r.writer.StageHeader()
	}
}

// Close ends the term, and forgets the connections. It tells neither the clients nor the store.
func (r *Room) Close() {
	r.isClosed = true
	r.outbox.Close()
	// The order of this iteration has no effect on any output.
	for a := range r.attachments {
		a.Close()
	}
}

// StageRelease gives up an empty room after Close. Its log stays in the store, to answer delayed retries.
func (r *Room) StageRelease() {
	r.writer.HandleCommit, r.writer.HandleFenced = nil, func(roster.Grant) {}
	r.data.log.Discard()
	r.writer.StageRelease()
}
