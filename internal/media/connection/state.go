package connection

import (
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/shedding"
	"github.com/curvato/steadycall/internal/media/sizelimit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// TickInterval paces feedback, repeated NACKs and allocation.
	TickInterval = 50 * time.Millisecond
	// StallThreshold is the shortest pause of this node after which a standby takes over.
	StallThreshold = 200 * time.Millisecond
	// LongStallThreshold is the pause after which a standby has taken over, if there is one, and the waiting media is stale.
	LongStallThreshold = 500 * time.Millisecond
)

// Config is what a session has negotiated, and what it needs to know of its room.
type Config struct {
	MemberID     protocol.MemberID
	Rights       protocol.Rights
	VideoSlots   int
	Capabilities profile.Capabilities
	// PacketOverhead is the bytes that IP, UDP and SRTP add to each packet.
	PacketOverhead int
	Epoch          profile.Epoch
	// RoomOpenTime is the origin of the outgoing timestamps.
	RoomOpenTime eventloop.Time
}

// State is what both directions of a session read. The session's owner writes it.
type State struct {
	Worker      *Worker
	Config      Config
	IsConnected bool
	// IsReachable permits RTCP, which may precede the connection.
	IsReachable bool
	Presence    Presence
	// FirstArrivalTime and ArrivalTime are those of the client's first and latest packet.
	FirstArrivalTime, ArrivalTime eventloop.Time
	TickCount                     int
	// TickTime is that of the latest tick, and stallEndTime that of the latest very late one.
	TickTime, stallEndTime eventloop.Time
	stallDuration          time.Duration
	// ConnectionTime is when the session was first connected on this node, or 0.
	ConnectionTime eventloop.Time
	// TakeoverTime is 0 unless the session continues a previous owner's.
	TakeoverTime eventloop.Time
	Shedding     shedding.Session
	SizeLimits   sizelimit.Path
}

// NewState returns a session that is not connected. replica is nil unless it continues a previous owner's.
func NewState(worker *Worker, config Config, replica *Replica) State {
	s := State{
		Worker: worker, Config: config, TickTime: worker.Loop.Now(), SizeLimits: sizelimit.NewPath(&worker.LargePacketTimes),
	}
	if replica != nil {
		s.TakeoverTime = s.TickTime
		s.Presence = Presence{IsOffline: replica.IsOffline, IsUnreachable: replica.IsUnreachable, WasCameraSilent: replica.IsCameraSilent}
	}
	return s
}

// GetShedding returns what the session gives up for lack of CPU.
func (s *State) GetShedding() *shedding.Step { return s.Shedding.GetStep() }

// RecordTick counts a tick, and reports whether it was over StallThreshold late.
func (s *State) RecordTick(now eventloop.Time) (hasStalled bool) {
	if hasStalled = now.Sub(s.TickTime) > StallThreshold; hasStalled {
		s.stallEndTime, s.stallDuration = now, now.Sub(s.TickTime)
	}
	s.TickTime = now
	s.TickCount++
	return hasStalled
}

// HasJustStalled reports whether the loop has just woken from a pause of over threshold,
// during which a standby may have taken over. If so, the room is about to be closed.
func (s *State) HasJustStalled(now eventloop.Time, threshold time.Duration) bool {
	return now.Sub(s.TickTime) > threshold || now.Sub(s.stallEndTime) < TickInterval && s.stallDuration > threshold
}
