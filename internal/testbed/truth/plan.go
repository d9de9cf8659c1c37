// Package truth holds the ground truth of a test run: who takes part, what
// their links really carry, and the tags inside synthetic frames.
package truth

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

// Plan is everything that is known before a run. It is immutable, so every
// event loop may read it. All shards of a run hold the same Plan.
type Plan struct {
	Name string
	Seed uint64
	// Start and End bound the run. Participants that have not left stay until End.
	Start, End   eventloop.Time
	Rooms        []Room
	Participants []Participant
	// FaultTimes are the scheduled instants of the faults, in order. Recorders
	// keep per-frame detail after each.
	FaultTimes []eventloop.Time
}

// Codec is the video codec of a room's cameras.
type Codec string

// The codecs.
const (
	CodecVP8    Codec = "vp8"
	CodecVP9SVC Codec = "vp9-svc"
)

// View is the tile layout of a room's members.
type View string

// The views.
const (
	ViewGrid    View = "grid"
	ViewSpeaker View = "speaker"
)

// Room is one call.
type Room struct {
	Name string
}

// Script is what a participant does. It is the only part of the Plan that a
// synthetic client reads.
type Script struct {
	// JoinTime is the instant of the join request.
	JoinTime eventloop.Time
	// LeaveTime is the instant of the leave request, or eventloop.Never.
	LeaveTime            eventloop.Time
	HasCamera, HasScreen bool
	IsSignallingOnly     bool
	Codec                Codec
	View                 View
	// Speech is when the participant speaks.
	Speech Spans
}

// Participant is one client. Its index in Plan.Participants identifies it everywhere.
type Participant struct {
	Script
	// Identity is the identity in its token, unique within its room.
	Identity  string
	RoomIndex int
	// Profile is the name of its link profile.
	Profile string
	RTT     time.Duration
	// LossRate is the mean random loss in each direction, as a fraction.
	LossRate float64
	// Down and Up are the true link rates. Participants may share the slices.
	Down, Up Rates
}

// Fault is one fault as it happened.
type Fault struct {
	// Time is when the fault took effect. With real processes, read the clock
	// after the signal has been sent.
	Time eventloop.Time
	// RecoverTime is when the fault was undone, or eventloop.Never.
	RecoverTime eventloop.Time
	// Action and Target are spelled as in the scenario file.
	Action, Target string
	// Nodes names every process that the fault hit.
	Nodes []string
	// MediaAddresses are the media addresses of the forwarding nodes among
	// them, as clients see them.
	MediaAddresses []netip.AddrPort
}

// ActionDrain is the one Fault.Action that is a planned move, not a failure.
const ActionDrain = "drain"
