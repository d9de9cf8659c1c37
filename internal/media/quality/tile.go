package quality

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// MaxFrameGap is the longest gap between timely frames that is no stall, with a margin for their capture times.
	MaxFrameGap = 205 * time.Millisecond
	// maxFrameAge is the age beyond which a frame cannot be timely.
	maxFrameAge = 400 * time.Millisecond
)

// SenderVote is a weighted Boyer-Moore majority vote. Lead is a lower bound of the time that is due to MemberID.
type SenderVote struct {
	MemberID protocol.MemberID
	Lead     Millis
}

func (v *SenderVote) addVote(other SenderVote) {
	switch {
	case other.MemberID == v.MemberID:
		v.Lead += other.Lead
	case other.Lead > v.Lead:
		*v = SenderVote{other.MemberID, other.Lead - v.Lead}
	default:
		v.Lead -= other.Lead
	}
}

// TileState is one observation of a camera tile.
type TileState struct {
	SenderID protocol.MemberID
	IsPaused bool
	// FirstTime and LastTime are the capture times of the earliest known and the latest timely frame
	// since the previous observation. Both are 0 if there is none.
	FirstTime, LastTime eventloop.Time
	// Cause explains the pause, or the lack of a timely frame.
	Cause Cause
}

// TileMeter finds the gaps between the timely frames of one tile. The zero value is ready.
type TileMeter struct {
	// gapTime starts the present gap, of which the part before chargedTime has been counted.
	gapTime, chargedTime eventloop.Time
	// cause is the first that was known in the gap.
	cause Cause
	// countedTime ends the latest stall or pause that has been counted.
	countedTime eventloop.Time
}

// GetGapTime returns the capture time of the latest timely frame, or the end of the latest pause, or 0.
func (m *TileMeter) GetGapTime() eventloop.Time { return m.gapTime }

// AddObservation adds the elapsed time before now, and any stall in it, to sample.
func (m *TileMeter) AddObservation(sample *Sample, now eventloop.Time, elapsed time.Duration, state TileState) {
	sample.TileTime += ToMillis(elapsed)
	if m.gapTime == 0 {
		m.gapTime = now.Add(-elapsed)
	}
	if m.cause == CauseUnknown && state.LastTime == 0 {
		m.cause = state.Cause
	}
	switch {
	case state.IsPaused:
		// The notice of the pause replaces the frames that could still have been timely.
		m.chargeGap(sample, now.Add(-maxFrameAge), state.SenderID)
		sample.PausedTime += ToMillis(elapsed)
		sample.chargeCause(state.Cause, ToMillis(elapsed), state.SenderID)
		*m = TileMeter{gapTime: now, countedTime: now}
	case state.LastTime != 0:
		m.chargeGap(sample, state.FirstTime, state.SenderID)
		*m = TileMeter{gapTime: state.LastTime, countedTime: m.countedTime}
	default:
		m.chargeGap(sample, now.Add(-maxFrameAge), state.SenderID)
	}
}

// AddLatePeriod counts the capture times from start to end, whose frames were observed as timely and then lost, unless they are counted.
func (m *TileMeter) AddLatePeriod(sample *Sample, start, end eventloop.Time) {
	newStart, newEnd := max(start, m.countedTime), min(end, m.gapTime)
	if end.Sub(start) <= MaxFrameGap || newEnd <= newStart {
		return
	}
	duration := ToMillis(newEnd.Sub(newStart))
	m.countedTime = newEnd
	sample.StalledTime += duration
	sample.CauseTimes[CauseDownlink] += duration
}

// chargeGap counts the present gap until endTime, if it is a stall by then.
func (m *TileMeter) chargeGap(sample *Sample, endTime eventloop.Time, senderID protocol.MemberID) {
	if endTime.Sub(m.gapTime) <= MaxFrameGap || endTime <= m.chargedTime {
		return
	}
	duration := ToMillis(endTime.Sub(max(m.gapTime, m.chargedTime)))
	m.chargedTime, m.countedTime = endTime, max(m.countedTime, endTime)
	sample.StalledTime += duration
	sample.chargeCause(m.cause, duration, senderID)
}

// AddReducedTile counts elapsed time in which the uplink of senderID has reduced a playing tile.
func (s *Sample) AddReducedTile(senderID protocol.MemberID, elapsed time.Duration, isCoarse bool) {
	if s.ReducedTime += ToMillis(elapsed); isCoarse {
		s.CoarseTime += ToMillis(elapsed)
	}
	s.Sender.addVote(SenderVote{senderID, ToMillis(elapsed)})
}

// AddSessionlessTile notes the elapsed time of a paused tile whose sender has no session. Only the roster knows whether its camera is on.
func (s *Sample) AddSessionlessTile(senderID protocol.MemberID, elapsed time.Duration) {
	if s.SessionlessTimes == nil {
		s.SessionlessTimes = map[protocol.MemberID]Millis{}
	}
	s.SessionlessTimes[senderID] += ToMillis(elapsed)
}

// ResolveSessionlessTiles counts the tiles of AddSessionlessTile as paused by their sender if its camera is on.
func (s *Sample) ResolveSessionlessTiles(isCameraOn func(protocol.MemberID) bool) {
	if s.SessionlessTimes == nil {
		return
	}
	for _, senderID := range slices.Sorted(maps.Keys(s.SessionlessTimes)) {
		if duration := s.SessionlessTimes[senderID]; isCameraOn(senderID) {
			s.TileTime += duration
			s.PausedTime += duration
			s.chargeCause(CauseSender, duration, senderID)
		}
	}
	s.SessionlessTimes = nil
}

func (s *Sample) chargeCause(cause Cause, duration Millis, senderID protocol.MemberID) {
	if s.CauseTimes[cause] += duration; cause == CauseSender {
		s.Sender.addVote(SenderVote{senderID, duration})
	}
}
