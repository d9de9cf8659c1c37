package shedding

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Step is what one receiver gives up while its loop is short of CPU.
// Cost follows packets, not bits, so a lower estimate would not help.
type Step struct {
	// SavesPackets batches frames on any link, and sends no duplicates.
	SavesPackets bool
	// DroppedTemporalCount and DroppedLayerCount are taken from the top.
	DroppedTemporalCount, DroppedLayerCount int
	// IsFallbackOnly stops the sharp stream of each tile that has a fallback stream.
	IsFallbackOnly bool
	// PausedShare is the part of the tiles that is paused, last tile first.
	PausedShare float64
}

// steps is in order of the quality lost for the CPU saved. No step touches audio.
var steps = [...]Step{
	{},
	{true, 0, 0, false, 0},
	{true, 1, 0, false, 0},
	{true, 1, 1, false, 0},
	{true, 1, 2, false, 0},
	{true, 2, 2, false, 0},
	{true, 2, 2, true, 0},
	{true, 2, 2, true, 0.6},
	{true, 2, 2, true, 1},
}

const (
	// Above busyUtilization a sender stops its unused layers early.
	busyUtilization = 0.6
	// A session that a busy loop cannot afford at once stays at slowStartStep for slowStartTime, and by
	// its offset up to slowStartSpread more. Shorter times put more of a burst's cost on the running calls.
	slowStartStep   = 4
	slowStartTime   = 2 * time.Second
	slowStartSpread = 6 * time.Second
	// stepHysteresis keeps a receiver from alternating between two steps.
	stepHysteresis = 0.25
)

// Session is the step of one media session.
type Session struct {
	controller *Controller
	// stepIndex selects one of steps, and offset is the fraction of a step by which the session sheds early.
	stepIndex    int
	offset       float64
	slowStartEnd eventloop.Time
}

// AddSession counts the session with index memberIndex in the room numbered roomSerial. The members of a small room
// shed together, because a sender stops a layer only when its last receiver has left it.
func (c *Controller) AddSession(now eventloop.Time, roomSerial, memberIndex int, isInherited bool) Session {
	const memberSpacing = 0.01
	_, fraction := math.Modf(float64(roomSerial)*math.Phi + float64(memberIndex)*memberSpacing)
	s := Session{controller: c, offset: fraction * (1 - stepHysteresis)}
	if isInherited {
		c.addInheritedSession()
	} else if !c.addNewSession() {
		s.slowStartEnd = now.Add(slowStartTime + time.Duration(s.offset*float64(slowStartSpread)))
	}
	s.UpdateStep(now)
	return s
}

// Close removes the session from its controller.
func (s *Session) Close() { s.controller.SessionCount-- }

// UpdateStep follows the controller's level. Call it at each tick.
func (s *Session) UpdateStep(now eventloop.Time) {
	level := s.controller.UpdateLevel(now) + s.offset
	if now < s.slowStartEnd {
		level = max(level, slowStartStep)
	}
	s.stepIndex = min(max(s.stepIndex, int(level)), int(level+stepHysteresis), len(steps)-1)
}

// GetStep returns what the session gives up now.
func (s *Session) GetStep() *Step { return &steps[s.stepIndex] }

// HasSlowStart reports whether the loop could not afford the session at full quality when it began.
func (s *Session) HasSlowStart() bool { return s.slowStartEnd != 0 }

// IsBusy reports whether the session saves packets, or its loop is above busyUtilization.
func (s *Session) IsBusy() bool {
	return s.GetStep().SavesPackets || s.controller.utilization > busyUtilization
}

// IsCritical reports whether the session sheds layers and its loop is behind, or is about to be.
func (s *Session) IsCritical() bool {
	c := s.controller
	return s.GetStep().DroppedLayerCount > 0 && (c.HasBacklog() || c.utilization+c.pendingUtilization > 1)
}
