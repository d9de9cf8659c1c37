// Package lookup finds the owner of a room for a gateway, and claims a room that has none.
package lookup

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// QueryTimeout is how long an owner and its standbys may take to answer before
// their room is claimed, which makes every client rejoin. It outlasts the pauses
// of a throttled node, and still lets the rejoin be announced within a second.
const QueryTimeout = 350 * time.Millisecond

// maxPeerSilence is how long the silence of further peers postpones a claim. It covers TCP's third retransmission.
// A longer one covers longer partitions, and delays a room that has lost its nodes together with those peers.
const maxPeerSilence = 1700 * time.Millisecond

// lookup answers Locate for a room that this node does not hold. It reads the
// header, and claims the room if it is new, released, or lost with all its nodes.
type lookup struct {
	*Resolver
	request wire.Locate
	// gateways are the addresses that wait for the result.
	gateways []string
	header   roster.Header
	// queried are the addresses whose Holding is outstanding.
	queried   []string
	queryTime eventloop.Time
	// busy are those of them that have answered a heartbeat since, and so are merely slow.
	busy  []string
	timer *eventloop.Timer
}

// Host is the node on which a Resolver runs.
type Host interface {
	// GetKnownOwner returns the owner of a room that the node owns or stands by for, and otherwise zero.
	GetKnownOwner(name string) roster.Grant
	IsDraining() bool
	// WasRecentlyCutOff reports whether the node's connections may still be retransmitting after a partition.
	WasRecentlyCutOff() bool
	// ReserveRoom sets capacity aside for a new room until ReleaseReservation, or refuses the room.
	ReserveRoom(sizeHint int) (reservedCount int, refusal *protocol.Error)
	ReleaseReservation(reservedCount int)
	// OpenRoom takes a committed claim. GetKnownOwner then returns its grant, or a later one.
	OpenRoom(claim Claim)
}

// Claim is the ownership of a room without any session.
type Claim struct {
	// Previous is the header before the claim.
	Previous roster.Header
	Grant    roster.Grant
	Writer   *roster.Writer
	// ExpectedCount is the size that a new room should reach, and IsHinted means that a token has named it.
	ExpectedCount int
	IsHinted      bool
}

// Store is a store with the logical clock that dates new rooms.
type Store interface {
	store.Store
	AdvanceLogicalTime() eventloop.Time
}

// Config configures a Resolver.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Store   Store
	Monitor *liveness.Monitor
	Logger  *slog.Logger
	Self    registry.Node
}

// Resolver runs a node's lookups, at most one for each room.
type Resolver struct {
	config  Config
	host    Host
	lookups sorted.Map[string, *lookup]
}

// NewResolver returns a Resolver without lookups.
func NewResolver(config Config, host Host) *Resolver { return &Resolver{config: config, host: host} }

// HandleHolding takes the answer of the node at address to a wire.Query.
func (r *Resolver) HandleHolding(address string, holding *wire.Holding) {
	if l := r.lookups.Get(holding.Room); l != nil {
		l.handleHolding(address, holding.Owner)
	}
}

// HandleDisconnect takes the failure of the connection to address.
func (r *Resolver) HandleDisconnect(address string) {
	for _, l := range r.lookups.ListValues() {
		l.handleHolding(address, roster.Grant{})
	}
}

// HandleHeartbeatReply takes the reply of the node at address to the heartbeat of sendTime.
func (r *Resolver) HandleHeartbeatReply(address string, sendTime eventloop.Time) {
	for _, l := range r.lookups.ListValues() {
		if sendTime >= l.queryTime && slices.Contains(l.queried, address) {
			l.busy = append(l.busy, address)
		}
	}
}

// HandleLocate replies to the gateway at address, unless address is empty.
func (r *Resolver) HandleLocate(address string, request *wire.Locate) {
	l := r.lookups.Get(request.Room)
	isNew := l == nil
	if isNew {
		l = &lookup{Resolver: r, request: *request}
		r.lookups.Put(request.Room, l)
	}
	// One gateway's clients suffice to show that the holders' silence is not a partition.
	if request.HasLostMedia && request.LostEpoch == l.request.LostEpoch {
		l.request.HasLostMedia, l.request.MayBePartitioned = true, false
	}
	if address != "" && !slices.Contains(l.gateways, address) {
		l.gateways = append(l.gateways, address)
	}
	if isNew && !l.finishIfHeld() {
		l.readHeader()
	}
}

func (l *lookup) finishIfHeld() bool {
	owner := l.host.GetKnownOwner(l.request.Room)
	if owner.Address != "" {
		l.finish(wire.Location{Owner: owner})
	}
	return owner.Address != ""
}

func (l *lookup) readHeader() {
	roster.ReadHeader(l.config.Store, l.request.Room, func(header roster.Header, err error) {
		l.header = header
		switch owner := header.Owner; {
		case l.finishIfHeld():
		case err != nil:
			l.config.Logger.Debug("room lookup failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		case owner.Address != "" && owner.Epoch > l.request.LostEpoch && !l.hasRestarted(owner):
			l.finish(wire.Location{Owner: owner})
		default:
			l.queryHolders()
		}
	})
}

// hasRestarted reports whether another process now answers at the address of holder.
// Naming that holder would cost the gateway a denial and a second lookup.
func (l *lookup) hasRestarted(holder roster.Grant) bool {
	if holder.Address == l.config.Self.Address {
		return holder.Incarnation != l.config.Self.Incarnation
	}
	peer := l.config.Monitor.GetPeer(holder.Address)
	return peer != nil && peer.IsUp(QueryTimeout) && peer.Incarnation != holder.Incarnation
}

// queryHolders checks the gateway's suspicion, so that one cut-off gateway cannot move a room.
func (l *lookup) queryHolders() {
	var responseTime time.Duration
	l.queryTime, l.busy = l.config.Loop.Now(), nil
	for _, holder := range l.header.ListHolders() {
		if address := holder.Address; address != l.config.Self.Address {
			l.queried = append(l.queried, address)
			l.config.Network.Send(address, &wire.Envelope{Query: &wire.Query{Room: l.request.Room}})
			l.config.Network.Send(address, &wire.Envelope{Heartbeat: &wire.Heartbeat{SendTime: l.queryTime}})
			responseTime = max(responseTime, l.config.Monitor.GetResponseTime(address))
		}
	}
	if len(l.queried) == 0 {
		l.claimRoom()
		return
	}
	l.timer = l.config.Monitor.RunAfter(QueryTimeout+responseTime, func() {
		if len(l.busy) > 0 || l.request.MayBePartitioned || l.mayBeCutOff() {
			l.finish(wire.Location{Owner: l.header.Owner})
		} else {
			l.claimRoom()
		}
	})
}

// mayBeCutOff reports whether the holders may be silent because of this node. After a
// partition the store can answer at once, while the connections to peers are still retransmitting.
func (l *lookup) mayBeCutOff() bool {
	silentCount, answeringCount := 0, 0
	for _, peer := range l.config.Monitor.ListPeers() {
		switch delay := peer.GetDelay(); {
		case peer.IsClosed || slices.Contains(l.queried, peer.Address):
		case delay < QueryTimeout:
			answeringCount++
		case delay < maxPeerSilence:
			silentCount++
		}
	}
	// A node that still hears most of its peers is not cut off, however many others have failed.
	return !l.request.HasLostMedia && l.host.WasRecentlyCutOff() || silentCount > 0 && silentCount >= answeringCount
}

// handleHolding takes a queried node's answer; owner is zero if it is dead or does not hold the room.
func (l *lookup) handleHolding(address string, owner roster.Grant) {
	index := slices.Index(l.queried, address)
	if index < 0 {
		return
	}
	l.queried = slices.Delete(l.queried, index, index+1)
	l.busy = slices.DeleteFunc(l.busy, func(other string) bool { return other == address })
	switch {
	case owner.Address != "":
		l.timer.Stop()
		l.finish(wire.Location{Owner: owner})
	case len(l.queried) == 0:
		l.timer.Stop()
		l.claimRoom()
	}
}

func (l *lookup) claimRoom() {
	l.queried = nil
	if l.host.IsDraining() || l.header.Version < l.request.MinVersion {
		l.finish(wire.Location{})
		return
	}
	expectedCount := 0
	if l.header.MemberCount == 0 && !l.request.IsAdmitted {
		var refusal *protocol.Error
		expectedCount, refusal = l.host.ReserveRoom(l.request.SizeHint)
		if refusal != nil {
			l.finish(wire.Location{Refusal: refusal})
			return
		}
	}
	// A claim is never repeated from the same header: by then the suspicion behind it is stale.
	self := &l.config.Self
	grant := roster.Grant{Address: self.Address, Incarnation: self.Incarnation, Epoch: l.header.LastEpoch + 1}
	if !l.header.IsStored() {
		l.header.CreationTime = l.config.Store.AdvanceLogicalTime()
	}
	roster.Claim(l.config.Loop, l.config.Store, l.header, grant, func(writer *roster.Writer, err error) {
		l.host.ReleaseReservation(expectedCount)
		switch {
		case errors.Is(err, roster.ErrConflict):
			l.readHeader()
		case err != nil:
			l.config.Logger.Debug("room claim failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		default:
			l.host.OpenRoom(Claim{l.header, grant, writer, expectedCount, l.request.SizeHint > 0})
			l.finishIfHeld()
		}
	})
}

func (l *lookup) finish(location wire.Location) {
	location.Room = l.request.Room
	l.lookups.Delete(location.Room)
	for _, address := range l.gateways {
		l.config.Network.Send(address, &wire.Envelope{Location: &location})
	}
}
