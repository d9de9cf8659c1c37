// Package control is the sans-IO control plane of a forwarding node: admission,
// rosters, session signalling, replication and takeover.
package control

import (
	"log/slog"
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// Config configures a Node.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Store   store.Store
	Workers mediaplane.Workers
	// Random supplies ICE passwords and resume secrets, so it must be a CSPRNG in
	// production. It must differ for each start of the process.
	Random *rand.Rand
	Logger *slog.Logger
	// Name is the operator's name for the node.
	Name string
	// Address is the advertised cluster address. It is unique in the cluster.
	Address string
	// Zone is the failure zone. A standby is in another zone whenever one exists.
	Zone       string
	Candidates []mediaplane.Candidate
	// Fingerprint is that of the DTLS certificate: "sha-256 AB:CD:...".
	Fingerprint string
	// MaxParticipants is the admission limit; 0 derives it from the worker count.
	MaxParticipants int
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
}

// Node is the control plane of one process. All its methods run on Config.Loop.
type Node struct{}

// New starts a Node, which registers itself in the store.
func New(config Config) *Node { return &Node{} }

// HandleEnvelope implements wire.Handler.
func (n *Node) HandleEnvelope(address string, envelope *wire.Envelope) {}

// HandleDisconnect implements wire.Handler.
func (n *Node) HandleDisconnect(address string) {}

// HandleEvent takes an event from a media worker.
func (n *Node) HandleEvent(event mediaplane.Event) {}

// Drain refuses new rooms, moves the live calls to other nodes, unregisters the
// node and calls done, after at most 20 s. The process may then exit.
func (n *Node) Drain(done func()) {}

// Status is a snapshot of a Node.
type Status struct {
	// IsReady means that the node is registered and is not draining.
	IsReady    bool
	IsDraining bool
	// ParticipantCount counts the members of OwnedRooms.
	ParticipantCount int
	// OwnedRooms and StandbyRooms are in name order.
	OwnedRooms   []RoomStatus
	StandbyRooms []RoomStatus
	// TakeoverCount counts the rooms taken from a suspected owner, and
	// HandoverCount those received in a planned move.
	TakeoverCount uint64
	HandoverCount uint64
	// RecentTakeovers holds the latest 1,024 takeovers and handovers, oldest first.
	RecentTakeovers []Takeover
	// Workers holds the latest cumulative counters of each worker.
	Workers []mediaplane.ProbeReply
}

// RoomStatus describes one room on a node.
type RoomStatus struct {
	Name  string
	Epoch profile.Epoch
	// OwnerAddress and StandbyAddress are cluster addresses. StandbyAddress is empty if there is no standby.
	OwnerAddress     string
	StandbyAddress   string
	ParticipantCount int
	// ProtectedCount counts the participants whose standby path is checked.
	ProtectedCount int
}

// Takeover records that a node became the owner of a room.
type Takeover struct {
	Time          eventloop.Time
	Room          string
	Epoch         profile.Epoch
	PreviousOwner string
	IsPlanned     bool
}

// GetStatus returns a snapshot.
func (n *Node) GetStatus() Status { return Status{} }
