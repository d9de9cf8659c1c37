// Package lookup finds the owner of a room for a gateway. It claims a room that is new, released, or lost with all
// its holders.
//
// Invariants:
//   - A node runs at most one lookup for each room, and every gateway that asks meanwhile gets its result.
//   - A room is claimed only after each holder in its header has denied it, or disconnected or timed out on every path.
//   - A claim compares the header that the lookup has read, and is never repeated from the same header.
//   - A room is not reported as absent while its members' tokens show that the store has lost it.
package lookup

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Holder is the node on whose behalf rooms are claimed.
type Holder interface {
	// GetKnownOwner returns the owner of a room that the node owns or stands by for, and otherwise zero.
	GetKnownOwner(room string) roster.Grant
	// CanClaim reports whether the node takes rooms. isLastResort means that the room has members, and all nodes drain.
	CanClaim(isLastResort bool) bool
	// MayServeBeyondPartition reports whether owner's whole region is silent, and may only be cut off from this one.
	MayServeBeyondPartition(owner roster.Grant, hasWaitingClient bool) bool
	// ReserveCapacity admits a new room. Unless it refuses, ReleaseCapacity follows when the claim has ended.
	ReserveCapacity(sizeHint int) (expectedCount int, refusal *protocol.Error)
	ReleaseCapacity(expectedCount int)
	NewGrant(epoch profile.Epoch) roster.Grant
	// IsGrantVoid reports whether the node has given up grant while its claim was in progress.
	IsGrantVoid(room string, grant roster.Grant) bool
	// OpenRoom takes a committed claim, and returns the room's owner, which may already be a later one.
	OpenRoom(claim Claim) roster.Grant
}

// Claim is a committed claim.
type Claim struct {
	Request wire.Locate
	// Previous is the header before the claim.
	Previous roster.Header
	Grant    roster.Grant
	Writer   *roster.Writer
	// ExpectedCount is the result of Holder.ReserveCapacity, or 0 if the room needed no admission.
	ExpectedCount int
}

// Store is the store behind a generation.Guard.
type Store interface {
	store.Store
	RaiseFloor(floor roster.Floor)
	CheckEvidence(header roster.Header, id protocol.MemberID, tokenGeneration string) (mustWait bool)
	ContinueHistory(header roster.Header, done func(roster.History, error))
	// WasRecentlyLate reports whether a partition may just have healed.
	WasRecentlyLate() bool
}

// Config is the environment of a Service.
type Config struct {
	Loop   *eventloop.Loop
	Logger *slog.Logger
	Store  Store
	// LocalReader is nil unless the store's leader may be in another region. See store.Transaction.IsLocalRead.
	LocalReader store.Store
	// HasCapacity accompanies LocalReader, and reports whether Holder.ReserveCapacity would succeed.
	HasCapacity func(sizeHint int) bool
	Network     wire.Network
	Monitor     *liveness.Monitor
	Holder      Holder
	// Address is that of this node.
	Address string
	// GetRetiredEpoch returns the highest epoch that this node has seen for the room with header.
	GetRetiredEpoch func(header roster.Header) profile.Epoch
	// MustDeferRecovery, if it is set, reports whether the node leaves further rooms with members to other nodes for
	// now. lookupCount lookups are in progress.
	MustDeferRecovery func(lookupCount int) bool
	// IsInLostRegion reports whether the region of the node at address is silent, and its clients have lost their media.
	IsInLostRegion func(address string) bool
}

// Service runs the lookups of one node.
type Service struct {
	Config
	lookups map[string]*lookup
}

// NewService returns a Service without lookups.
func NewService(config Config) *Service {
	return &Service{Config: config, lookups: map[string]*lookup{}}
}

// HandleLocate replies to the gateway at address, unless address is empty.
func (s *Service) HandleLocate(address string, request *wire.Locate) {
	l := s.lookups[request.Room]
	isNew := l == nil
	if isNew {
		l = &lookup{Service: s, request: *request}
		s.lookups[request.Room] = l
	}
	if address != "" && !slices.Contains(l.gateways, address) {
		l.gateways = append(l.gateways, address)
	}
	switch {
	case !isNew || l.finishIfHeld():
	case request.IsAdmitted && s.MustDeferRecovery != nil && s.MustDeferRecovery(len(s.lookups)-1):
		l.finish(wire.Location{})
	case s.mayReadLocally(request):
		l.readHeaderLocally(true)
	default:
		l.readHeader()
	}
}

// HandleHolding takes the answer of the node at address to a Query. It ignores that of a room without a lookup.
func (s *Service) HandleHolding(address string, holding *wire.Holding) (hasLookup bool) {
	l := s.lookups[holding.Room]
	switch address = cmp.Or(holding.Relay.Holder, address); {
	case l == nil:
	case holding.Relay.Holder != "" && holding.Owner.Address == "":
		l.endQueries(func(q query) bool { return q.address == address && q.isRelayed }, roster.Grant{})
	default:
		l.hasOwnerAnswered = l.hasOwnerAnswered || address == l.header.Owner.Address
		l.endQueries(func(q query) bool { return q.address == address }, holding.Owner)
	}
	return l != nil
}

// HandleDisconnect ends every wait for a direct answer of the node at address.
func (s *Service) HandleDisconnect(address string) {
	for _, name := range slices.Sorted(maps.Keys(s.lookups)) {
		s.lookups[name].endQueries(func(q query) bool { return q.address == address && !q.isRelayed }, roster.Grant{})
	}
}

// HandleMediaLoss takes a gateway's report that the clients of rooms have no media, which rules out a partition.
func (s *Service) HandleMediaLoss(rooms []string) {
	for _, name := range rooms {
		if l := s.lookups[name]; l != nil {
			l.request.HasLostMedia, l.request.MayBePartitioned = true, false
		}
	}
}

// GetPendingGrant returns the grant with which room is being claimed, or zero.
func (s *Service) GetPendingGrant(room string) roster.Grant {
	if l := s.lookups[room]; l != nil {
		return l.grant
	}
	return roster.Grant{}
}
