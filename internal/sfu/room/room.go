// Package room is the owner's side of one room: its roster, its members' signalling connections and their data
// messages. It has no I/O, and reaches the gateways, the standbys and the media sessions through Owner and Media.
package room

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Owner is what a Room needs from the node that owns it.
type Owner interface {
	// SendEnvelope sends to the gateway at address.
	SendEnvelope(address string, envelope *wire.Envelope)
	// GetRunningTime reads a clock that stops while the node is paused.
	GetRunningTime() eventloop.Time
	// IsMoving reports whether the room is about to be handed to another node.
	IsMoving() bool
	// AdmitJoin returns the section that has capacity for one more member, which is 0 unless canSpread.
	AdmitJoin(canSpread bool) (section int, refusal *protocol.Error)
	// HandleStagedJoin follows each admitted join, and HandleCommit each batch of committed changes.
	HandleStagedJoin()
	HandleCommit()
	// HandleUnreplicatedMember reports the resume of a member that joined after the last replication to this node.
	HandleUnreplicatedMember(id protocol.MemberID)
	// GetHistograms returns those of the node, and HandleCallEnd takes the record of a member who has left.
	GetHistograms() *quality.Histograms
	HandleCallEnd(member protocol.Member, summary *protocol.CallQuality)
	// OpenMedia returns the media side of a new member.
	OpenMedia(member *Member) Media
	// ReplicateMember sends a member's state, or its removal, to the standbys.
	ReplicateMember(id protocol.MemberID)
	// ReplicateData sends message to the standbys.
	ReplicateData(message protocol.Data)
	// RunWhenDurable calls callback once no takeover can undo the room's present state.
	RunWhenDurable(callback func())
	// RunAfterRemoval calls callback once the staged leaves are committed and no takeover can send them media.
	RunAfterRemoval(callback func())
}

// Room is the roster and signalling of a room that this node owns.
type Room struct {
	// Writer is nil from a takeover until its claim commits. Meanwhile the members and
	// RosterVersion are those that were replicated, and roster requests wait in deferred.
	Writer        *roster.Writer
	RosterVersion uint64
	// LastSerial is the latest session ID or data index.
	LastSerial uint64
	EndedCalls EndedCalls
	// Section is 0 for the room itself. Any other section holds only media sessions: its members
	// and RosterVersion come from section 0, and its Writer stores nothing but its grants.
	Section int

	name     string
	loop     *eventloop.Loop
	owner    Owner
	deferred []func()
	members  sorted.Map[protocol.MemberID, *Member]
	// loadedVersion is the roster version at this node's claim.
	loadedVersion uint64
	attachments   map[*Attachment]struct{}
	// pendingData holds the messages that are not durable yet, which no client may see.
	deliveredData, pendingData DataLog
	// inheritedSerial is at least every serial of the earlier owners.
	inheritedSerial uint64
	outbox          outbox
	// provisional is the latest list that the members were sent.
	provisional      []protocol.MemberPublishing
	provisionalTimer *eventloop.Timer
}

// New returns a Room without members, whose serials follow lastSerial.
func New(name string, loop *eventloop.Loop, owner Owner, lastSerial uint64) *Room {
	r := &Room{
		LastSerial: lastSerial, inheritedSerial: lastSerial,
		name: name, loop: loop, owner: owner, attachments: map[*Attachment]struct{}{},
	}
	_, r.Section = schema.ParseSectionName(name)
	r.provisionalTimer = loop.NewTimer(r.announceProvisional)
	return r
}

// GetMember returns the member with id, or nil.
func (r *Room) GetMember(id protocol.MemberID) *Member { return r.members.Get(id) }

// GetMemberCount returns the number of members.
func (r *Room) GetMemberCount() int { return r.members.GetCount() }

// ListMembers returns the members in ID order.
func (r *Room) ListMembers() []*Member { return r.members.ListValues() }

// InheritReplica continues the room from the state that its previous owner replicated.
func (r *Room) InheritReplica(rosterVersion, lastSerial uint64, members []*wire.MemberState, data DataLog) {
	r.RosterVersion, r.LastSerial, r.deliveredData = rosterVersion, max(r.LastSerial, lastSerial), data
	r.inheritedSerial, r.loadedVersion = r.LastSerial, rosterVersion
	for _, state := range members {
		r.addMember(*state)
	}
	r.announceProvisional()
}

// InstallWriter reconciles the room with its committed roster, and starts
// its webhooks unless webhooks is nil. The caller then calls RunDeferred.
func (r *Room) InstallWriter(writer *roster.Writer, webhooks *Webhooks) {
	if r.Section != 0 {
		r.Writer = writer
		return
	}
	r.Writer, r.RosterVersion, r.loadedVersion = writer, writer.Committed.GetVersion(), writer.Committed.GetVersion()
	writer.HandleCommit = r.handleCommit
	r.openOutbox(webhooks)
	for _, record := range writer.Committed.ListRecords() {
		r.putMember(record)
	}
	for _, member := range r.members.ListValues() {
		member.sendMissingChanges()
		if writer.Committed.GetMember(member.State.Record.ID) == nil {
			member.remove()
		}
		member.stageUpdate()
	}
	r.announceProvisional()
}

// RunAfterLoad calls callback once the roster can be written.
func (r *Room) RunAfterLoad(callback func()) {
	if r.Writer == nil {
		// The end of a move also runs the deferred callbacks, and may precede the claim.
		r.deferred = append(r.deferred, func() { r.RunAfterLoad(callback) })
		return
	}
	callback()
}

// RunDeferred continues the requests that waited for the roster, or for the end of a move.
func (r *Room) RunDeferred() {
	deferred := r.deferred
	r.deferred = nil
	for _, callback := range deferred {
		callback()
	}
}

// AllocateSerial returns a new session ID or data index.
func (r *Room) AllocateSerial() uint64 {
	r.LastSerial++
	return r.LastSerial
}

// IsEmpty reports whether the room has no member and no uncommitted change.
func (r *Room) IsEmpty() bool {
	return r.Writer != nil && r.members.GetCount() == 0 &&
		r.Writer.Staged.GetVersion() == r.Writer.Committed.GetVersion()
}

// HasAttachments reports whether any client has a signalling connection to the room.
func (r *Room) HasAttachments() bool { return len(r.attachments) > 0 }

// RunTick applies the timeouts. storeFailureTime is that of the store's latest failure, on the running clock.
func (r *Room) RunTick(storeFailureTime eventloop.Time) {
	r.removeExpiredData()
	for _, member := range r.members.ListValues() {
		member.checkPresence(storeFailureTime)
		member.checkSequenceGap()
	}
}

// Close stops the webhooks and forgets the attachments, whose gateways find the next owner by themselves.
func (r *Room) Close() {
	r.outbox.stopDelivery()
	// The order of this iteration has no effect on any output.
	for attachment := range r.attachments {
		attachment.Close()
	}
}

func (r *Room) handleCommit(changes []roster.Change) {
	r.RosterVersion = changes[len(changes)-1].Version
	r.outbox.addChanges(changes)
	message := protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: roster.ToProtocol(changes)}}
	r.sendToMembers(r.members.ListValues(), message, wire.Cursor{RosterVersion: r.RosterVersion})
	for index := range changes {
		if change := &changes[index]; change.Kind == protocol.ChangeLeave {
			r.members.Get(change.Record.ID).remove()
		} else {
			r.putMember(&change.Record)
		}
	}
	if len(r.provisional) > 0 {
		r.announceProvisional()
	}
	r.owner.HandleCommit()
}
