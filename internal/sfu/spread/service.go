// Package spread connects the sections of a room that spans nodes.
//
// Section 0 is the room itself, and its owner is the room's one writer. Any further section is held, stored and moved
// as a room of its own. The writer's [Hub] assigns joins to sections, and feeds each its part of the roster.
// The section's [Follower] commits that part to the section's own roster, and reports back. The Hub also passes each
// section's state to the others, from which they derive their relay.Topology.
//
// Invariants:
//   - A member never changes its section. The room's header lists a section no later than its first member.
//   - A section's stored roster never returns to an earlier roster.FeedPosition.
//   - A restriction is enforced only once each section that may serve one of its members has stored it, and its own
//     ledger says so.
//   - A section is unlisted only after it has committed an empty roster without an unacknowledged leave.
//   - Each message makes up for the earlier ones, and silence changes no answer. A silent section's members do not time out.
//   - A section moves for a broken path only to a standby with strictly more working paths to the other sections.
//   - A room that has never had a further section sends nothing.
package spread

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/section"
)

const (
	// messageInterval is the longest time between two messages to an owner. Those after a change are at least
	// minMessageInterval apart, which bounds the cost of a burst of joins.
	messageInterval, minMessageInterval = 200 * time.Millisecond, 10 * time.Millisecond
	// After suspicionTimeout of an owner's silence its standbys get the messages too, since one may have taken over.
	suspicionTimeout = 300 * time.Millisecond
	// After lookupTimeout the owner is looked up in the store, and one with a lower epoch is believed again.
	lookupTimeout = time.Second
)

// Config is the environment of a node's sections.
type Config struct {
	Loop *eventloop.Loop
	// Random must be a CSPRNG in production.
	Random *rand.Rand
	// Address is the node's cluster address, and Send also accepts that.
	Address string
	Send    func(address string, envelope *wire.Envelope)
	// Region and RelayAddress are as in relay.Endpoint.
	Region       string
	RelayAddress netip.AddrPort
	Store        store.Store
	Peers        *replication.Peers
	// GetRoundTrip returns that to the peer at address.
	GetRoundTrip func(address string) time.Duration
	Prober       *Prober
	GetLimits    func() placement.SectionLimits
}

// Service is what a node's sections share.
type Service struct {
	Config
	// key is zero until a room spans nodes.
	key relay.Key
	// directoryVersion is the latest of any Hub.
	directoryVersion uint64
}

func (s *Service) getKey() relay.Key {
	if s.key == (relay.Key{}) {
		for index := range s.key {
			s.key[index] = byte(s.Random.Uint32())
		}
	}
	return s.key
}

// Term is one owner's term of a section.
type Term struct {
	// Name is from schema.FormatSectionName.
	Name     string
	Grant    roster.Grant
	Logger   *slog.Logger
	Roster   *room.Room
	Media    *section.Section
	Standbys *replication.Group
	// GetCapacity returns the number of members that the node admits to the section, the present ones included.
	GetCapacity func() int
}

// Coordinator is a Term's Hub or Follower.
type Coordinator interface {
	// Inherit takes the directory of the replica from which the Term has come. It may be nil.
	Inherit(directory *wire.SectionDirectory)
	// GetDirectory returns nil unless the room spans nodes.
	GetDirectory() *wire.SectionDirectory
	// RunTick must be called every liveness.TickInterval, and after a takeover, a claim or a change of speakers.
	RunTick()
	// IsNeeded reports whether the section must keep its owner although it may be empty.
	IsNeeded() bool
	// HandleOverdueSections takes the indexes of a mediaplane.SectionsOverdue.
	HandleOverdueSections(indexes []int)
	// GetRepairTarget returns the address of the standby to which a move would repair a path to another section, or "".
	GetRepairTarget() string
	// TestDestination reports whether the node at address reaches every section that this one does. It is Prober.TestPath.
	TestDestination(address string) bool
	Close()
}

// base is the common part of Hub and Follower.
type base struct {
	Term
	service   *Service
	loop      *eventloop.Loop
	room      string
	index     int
	directory *wire.SectionDirectory
	repair    repairState
	// lacksMessages reports whether this owner expects messages of the section with index, and gets none.
	lacksMessages func(index int) bool
	isClosed      bool
}

func (s *Service) newBase(term Term) base {
	name, index := schema.ParseSectionName(term.Name)
	return base{Term: term, service: s, loop: s.Loop, room: name, index: index}
}

// GetDirectory implements Coordinator.
func (b *base) GetDirectory() *wire.SectionDirectory { return b.directory }

// Close implements Coordinator.
func (b *base) Close() { b.isClosed = true }

func (b *base) getEndpoint() relay.Endpoint {
	s := b.service
	return relay.Endpoint{Index: b.index, Epoch: b.Grant.Epoch, Region: s.Region, Address: s.RelayAddress, Key: s.getKey()}
}

func (b *base) describeSelf() wire.SectionState {
	state := wire.SectionState{Section: b.Media.DescribeSenders(b.getEndpoint()), Owner: b.Grant}
	for _, link := range b.Standbys.ListLinks() {
		state.StandbyAddresses = append(state.StandbyAddresses, link.Address)
	}
	return state
}

// setDirectory passes directory to the media plane and the standbys, unless it equals the present one.
func (b *base) setDirectory(directory *wire.SectionDirectory) (isChanged bool) {
	if reflect.DeepEqual(directory, b.directory) {
		return false
	}
	b.directory = directory
	topology := relay.Topology{Name: b.room, Own: b.getEndpoint()}
	for _, state := range directory.States {
		if state.Index != b.index {
			topology.Others = append(topology.Others, state.Section)
		}
	}
	b.Media.SetTopology(topology)
	b.Standbys.SendChanges()
	return true
}

// contact is the way to another section's owner.
type contact struct {
	state wire.SectionState
	// inputTime is that of the owner's latest message, or 0 if this term has had none.
	inputTime, sendTime, lookupTime eventloop.Time
}

func (c *contact) isSilent(now eventloop.Time, timeout time.Duration) bool {
	return c.inputTime == 0 || now.Sub(c.inputTime) >= timeout
}

// acceptState takes state unless a later owner is heard. That one may never commit its claim.
func (c *contact) acceptState(now eventloop.Time, state wire.SectionState) (isAccepted bool) {
	if state.Owner.Epoch < c.state.Owner.Epoch && !c.isSilent(now, lookupTimeout) {
		return false
	}
	c.state, c.inputTime = state, now
	return true
}

// listRecipients returns the addresses at which the section's owner may be. candidates are from a lookup.
func (c *contact) listRecipients(now eventloop.Time, candidates []string) []string {
	addresses := []string{c.state.Owner.Address}
	if c.isSilent(now, suspicionTimeout) {
		addresses = slices.Concat(addresses, c.state.StandbyAddresses, candidates)
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}
