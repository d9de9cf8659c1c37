// Package replication keeps a room's standbys able to take it over. On the owner, a Group appoints
// them among the node's PeerSet, and a Link sends each the room's changes. On a standby, a Replica applies them.
package replication

import (
	"log/slog"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

const (
	// GrantLifetime is how long after its last contact with the owner a standby may take over.
	GrantLifetime = 3 * time.Second
	// SerialBits is the width of the counter in session IDs and data indexes. The
	// epoch above it makes both rise across owners without a write to the store.
	SerialBits = 30
)

// Config configures a Group.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Logger  *slog.Logger
	Peers   *PeerSet
	// Archive has the roster of a room whose claim has not committed.
	Archive  *restoration.Archive
	RoomName string
	Room     *room.Room
	Owner    roster.Grant
	// HandleNewStandby is called when a standby has acknowledged its first snapshot.
	HandleNewStandby func()
}

// Group is the standbys of one room that this node owns.
type Group struct {
	// Links is in epoch order. The caller must not modify it.
	Links []*Link
	// GrantExpiryTime is when the last replaced standby can no longer take over.
	GrantExpiryTime eventloop.Time

	config Config
	// appointed replaces Links once the new grants are committed.
	appointed     []*Link
	reservedCount int
	ownership     ownershipCheck
	sections      *wire.SectionList
	// handoverTarget is the standby that has been told to take over, or nil.
	handoverTarget       *Link
	isDraining, isClosed bool
	// rotationTime is when RotateStandbys last replaced a standby.
	rotationTime eventloop.Time
}

// NewGroup returns a Group without standbys.
func NewGroup(config Config) *Group { return &Group{config: config} }

// FindLink returns the first standby that matches, or nil.
func (g *Group) FindLink(isMatch func(*Link) bool) *Link {
	if index := slices.IndexFunc(g.Links, isMatch); index >= 0 {
		return g.Links[index]
	}
	return nil
}

// GetLiveStandby returns the first standby that holds the room and answers, or nil.
func (g *Group) GetLiveStandby() *Link { return g.FindLink((*Link).IsLive) }

// IsProtected reports whether a live standby has a checked path to the member.
func (g *Group) IsProtected(member *wire.MemberState) bool {
	return slices.ContainsFunc(g.Links, func(link *Link) bool { return link.IsLive() && link.CanReach(member) })
}

// MarkChanged schedules a member's replication: at once if isUrgent, and otherwise for a later SendChanges.
func (g *Group) MarkChanged(id protocol.MemberID, isUrgent bool) {
	for _, link := range g.Links {
		link.markChanged(id, isUrgent)
	}
}

// SetSections replicates what the owner knows of the room's other sections.
func (g *Group) SetSections(sections *wire.SectionList) {
	g.sections = sections
	for _, link := range g.Links {
		link.timer.SetNoLaterThan(g.config.Loop.Now())
	}
}

// AppendData queues a data message for the next replication.
func (g *Group) AppendData(message protocol.Data) {
	for _, link := range g.Links {
		link.appendData(message)
	}
}

// SendChanges replicates now. The caller must call it at least every second.
func (g *Group) SendChanges() {
	for _, link := range g.Links {
		link.sendChanges()
	}
}

// HandleReconnection replicates now to the standby at address, if the room has one there.
func (g *Group) HandleReconnection(address string) {
	if link := g.FindLink(func(link *Link) bool { return link.Address == address }); link != nil {
		link.sendChanges()
	}
}

// RunAfterReplication calls callback once each standby has the room's present state, or has
// failed. Callbacks run in the order of the calls.
func (g *Group) RunAfterReplication(callback func(isAcknowledged bool)) {
	pendingCount, hasEveryAck := 1, true
	handleResult := func(isAcknowledged bool) {
		hasEveryAck = hasEveryAck && isAcknowledged
		pendingCount--
		if pendingCount == 0 {
			callback(hasEveryAck)
		}
	}
	for _, link := range g.Links {
		pendingCount++
		if link.hasFailed() && len(link.waiters) == 0 {
			handleResult(false)
			continue
		}
		link.waiters = append(link.waiters, ackWaiter{link.sequence + 1, handleResult})
		link.timer.SetNoLaterThan(g.config.Loop.Now())
	}
	handleResult(true)
}

// GetHandoverTarget returns the standby that has been told to take over, or nil.
func (g *Group) GetHandoverTarget() *Link { return g.handoverTarget }

// RequestHandover tells target to take the room over, now and in every replication
// until CancelHandover. It does nothing while an appointment is being committed.
func (g *Group) RequestHandover(target *Link, isDraining bool) {
	if g.appointed == nil {
		g.handoverTarget, g.isDraining = target, isDraining
		target.sendChanges()
	}
}

// CancelHandover stops repeating the request.
func (g *Group) CancelHandover() { g.handoverTarget = nil }
