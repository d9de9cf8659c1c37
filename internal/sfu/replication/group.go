// Package replication keeps the standbys of rooms: it chooses and appoints them, and sends them the owner's state.
//
// On the owner, a [Group] has a [Link] for each standby of one set of media sessions, which is a room or a section of
// one. It reads that state through [Source]. A node's groups share [Peers], from which standbys are chosen, and
// [Payloads], which copies data messages. On a standby, a [Replica] applies the messages of a Link.
//
// Invariants:
//   - A standby is released only after the commit that drops its grant, or when its Group closes.
//   - A standby that the committed header has dropped is sent no further state.
//   - A working standby is displaced only by a peer that clients have just reached.
//   - At most one appointment of a Group waits for the store.
//   - The content of all rooms' messages to one peer stays within that peer's sendWindow.
//   - A Replica never goes back to an older roster version.
//   - A payload counts as copied only when the incarnation in the standby's grant has acknowledged it.
package replication

import (
	"iter"
	"log/slog"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

// Source is the state that a Group replicates.
type Source interface {
	// GetWriter returns nil until the owner's claim has committed.
	GetWriter() *roster.Writer
	// GetMember returns nil for a member that has left.
	GetMember(id protocol.MemberID) *wire.MemberState
	// IterateMembers yields the members in ID order.
	IterateMembers() iter.Seq[*wire.MemberState]
	// GetReservedCount returns the number of participants for which a standby keeps capacity.
	GetReservedCount() int
	GetMove() Move
	// NewMessage returns a message with the fields that are the same for every standby.
	NewMessage() *wire.Replication
	// StartPathProbe has a few clients check node, which reports a success to Peers.HandleProbeSuccess.
	StartPathProbe(node *registry.Node) (hasStarted bool)
	// LacksRelay reports whether the room spans nodes, and the peer at address may not reach its other sections.
	LacksRelay(address string) bool
	// NeedsStandbys reports whether any state must outlast this node and the store.
	NeedsStandbys() bool
	// HasWaitingRestriction reports whether a mute or a removal waits for the standbys.
	HasWaitingRestriction() bool
	// HasStoredRestriction reports whether such a request has committed.
	HasStoredRestriction() bool
}

// Move is the state of a planned takeover. It is zero if there is none.
type Move struct {
	IsPending bool
	// Target is the standby that has been told to take over, or nil.
	Target *Link
	// IsOptional means that a full target refuses it.
	IsOptional bool
	// Count counts the room's recent moves other than drains, with this one.
	Count int
	// Trial is nil unless the move is for a suspected fault of this node.
	Trial *wire.Trial
}

// Observer takes the events of a Group.
type Observer interface {
	// HandleDrop precedes the release of a standby whose grant has ended.
	HandleDrop(link *Link)
	// HandleAppointment follows the commit of new grants, and precedes their first messages.
	HandleAppointment()
}

// Group is the owner's set of standbys for one Source.
type Group struct {
	peers                *Peers
	payloads             *Payloads
	loop                 *eventloop.Loop
	logger               *slog.Logger
	room                 string
	source               Source
	observer             Observer
	listUndeliveredCalls func() []*calls.Call
	// standbys is in epoch order. appointed replaces it once the new grants are committed.
	standbys, appointed []*Link
	lossTime            eventloop.Time
	// optionalWindow is the timer of the latest claimWindow that a restriction may end, or nil.
	optionalWindow *eventloop.Timer
	isClosed       bool
}

// GroupConfig configures a Group.
type GroupConfig struct {
	Room     string
	Logger   *slog.Logger
	Peers    *Peers
	Payloads *Payloads
	Source   Source
	Observer Observer
	// ListUndeliveredCalls, if it is set, returns the ended calls that a new standby needs for the webhook.
	ListUndeliveredCalls func() []*calls.Call
}

// NewGroup returns a Group without standbys.
func NewGroup(config GroupConfig) *Group {
	g := &Group{
		peers: config.Peers, payloads: config.Payloads, loop: config.Peers.config.Loop, logger: config.Logger,
		room: config.Room, source: config.Source, observer: config.Observer, listUndeliveredCalls: config.ListUndeliveredCalls,
	}
	g.peers.groups.Put(g.room, g)
	return g
}

// ListLinks returns the standbys in epoch order. The caller must not modify the slice.
func (g *Group) ListLinks() []*Link { return g.standbys }

// GetLink returns the standby with epoch, or nil.
func (g *Group) GetLink(epoch profile.Epoch) *Link {
	for _, link := range g.standbys {
		if link.Epoch == epoch {
			return link
		}
	}
	return nil
}

// GetLiveLink returns the first standby that holds the room and answers, or nil.
func (g *Group) GetLiveLink() *Link {
	for _, link := range g.standbys {
		if link.IsLive() {
			return link
		}
	}
	return nil
}

// IsAppointing reports whether a change of the standbys waits for the store.
func (g *Group) IsAppointing() bool { return g.appointed != nil }

// GetLossTime returns when the latest standby to fail last answered, or 0.
func (g *Group) GetLossTime() eventloop.Time { return g.lossTime }

// IsProtected reports whether a live standby can reach the client of member.
func (g *Group) IsProtected(member *wire.MemberState) bool {
	return slices.ContainsFunc(g.standbys, func(link *Link) bool { return link.IsLive() && link.CanReach(member) })
}

// GetMoveTarget returns the first of ListMoveTargets, or nil.
func (g *Group) GetMoveTarget() *Link {
	if links := g.ListMoveTargets(); len(links) > 0 {
		return links[0]
	}
	return nil
}

// ListMoveTargets returns the standbys that could take the room and keep it, or else those that could take it, in rank order.
func (g *Group) ListMoveTargets() []*Link {
	links := slices.DeleteFunc(slices.Clone(g.standbys), func(link *Link) bool { return !link.canTakeRoom() })
	if slices.ContainsFunc(links, (*Link).canKeepRoom) {
		return slices.DeleteFunc(links, func(link *Link) bool { return !link.canKeepRoom() })
	}
	return links
}

func (l *Link) canTakeRoom() bool {
	load := &l.Peer.Load
	return l.IsLive() && !l.isBeingDropped() && !load.IsDraining && !l.Peer.IsDown(detector.SuspicionTimeout) &&
		(!l.group.peers.config.IsUnserved() || load.HasGateway && !load.IsStoreIsolated)
}

func (l *Link) canKeepRoom() bool {
	return !l.Peer.Load.IsStoreIsolated && !l.Peer.Load.HasMediaFault && !l.isCutOffFromClients() && !l.isCutOffFromSections()
}

// listStagedLinks returns the standbys that the staged header names.
func (g *Group) listStagedLinks() []*Link {
	if g.appointed != nil {
		return g.appointed
	}
	return g.standbys
}

// MarkChanged schedules the replication of the member with id: at once if isUrgent, and otherwise with SendChanges.
func (g *Group) MarkChanged(id protocol.MemberID, isUrgent bool) {
	for _, link := range g.standbys {
		if link.isTransferring && !isUrgent {
			link.deferredIDs.Put(id, id)
			continue
		}
		link.changedIDs.Put(id, id)
		if isUrgent {
			link.changeDueTime = 0
			link.scheduleMessage()
		}
	}
}

// MarkSampled adds the call record of the member with id to the next message for the first standby.
func (g *Group) MarkSampled(id protocol.MemberID) {
	if len(g.standbys) > 0 {
		g.standbys[0].sampledIDs.Put(id, id)
	}
}

// AddEndedCall copies call to the standbys, with the removal of its member.
func (g *Group) AddEndedCall(call *calls.Call) {
	for _, link := range g.standbys {
		link.endedCalls = append(link.endedCalls, call)
	}
}

// SendChanges sends one message to each standby.
func (g *Group) SendChanges() {
	for _, link := range g.standbys {
		link.SendChanges()
	}
}

// RequestVersionAcks schedules a message to each standby that has not acknowledged rosterVersion.
// A restriction waits for them, and for the drop of the failed ones.
func (g *Group) RequestVersionAcks(rosterVersion uint64) {
	g.endOptionalWindow()
	for _, link := range g.standbys {
		if link.ackedVersion < rosterVersion {
			link.scheduleMessage()
		}
	}
}

// RunAfterReplication calls callback once each standby has the present state, or has
// failed. Callbacks run in the order of the calls.
func (g *Group) RunAfterReplication(callback func()) {
	pendingCount := 1
	finishOne := func() {
		if pendingCount--; pendingCount == 0 {
			callback()
		}
	}
	for _, link := range g.standbys {
		if !link.HasFailed() || len(link.waiters) > 0 {
			pendingCount++
			link.waiters = append(link.waiters, ackWaiter{link.sequence + 1, finishOne})
			link.scheduleMessage()
		}
	}
	finishOne()
}

// RunAfterReplicatedCommit is RunAfterReplication for the staged state.
// A room that was claimed empty first appoints the standbys that this state needs.
func (g *Group) RunAfterReplicatedCommit(callback func()) {
	writer := g.source.GetWriter()
	writer.RunAfterCommit(func() {
		if len(g.standbys) > 0 || g.isClosed {
			g.RunAfterReplication(callback)
			return
		}
		g.CheckStandbys()
		writer.RunAfterCommit(func() { g.RunAfterReplication(callback) })
	})
}

// Close ends the replication. The standbys that rank after successor are not released, because it continues their grants.
func (g *Group) Close(successor roster.Grant) {
	for _, link := range g.appointed {
		link.setLoad(0, 0)
	}
	links := g.standbys
	g.standbys, g.appointed, g.isClosed = nil, nil, true
	g.peers.groups.Delete(g.room)
	isAdopted := false
	for _, link := range links {
		if link.waiters = nil; isAdopted {
			link.stop()
		} else {
			link.release()
		}
		isAdopted = isAdopted || link.Grant == successor
	}
}

func (g *Group) hasMember(isMatch func(*wire.MemberState) bool) bool {
	for member := range g.source.IterateMembers() {
		if isMatch(member) {
			return true
		}
	}
	return false
}
