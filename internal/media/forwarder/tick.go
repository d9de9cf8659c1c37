package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Ticks are due at multiples of tickResolution, so that several run together and their cache misses overlap.
	tickResolution = 5 * time.Millisecond
	// The state of more than tickGroupSize participants would not fit the cache.
	tickGroupSize = 8
	// A tick that would follow a late one within minTickGap is skipped, which saves an overloaded worker its cost.
	minTickGap = 30 * time.Millisecond
)

func (p *Participant) scheduleTick(deadline eventloop.Time) {
	p.tickTime = deadline
	p.timer.SetAt(deadline)
}

// queueTick runs the participant's tick after the other timers that are due.
func (p *Participant) queueTick() {
	e := p.engine
	now := e.worker.Loop.Now()
	p.scheduleTick(getNextTickTime(p.tickTime, now))
	e.dueTicks = append(e.dueTicks, p)
	e.tickTimer.SetNoLaterThan(now)
}

// getNextTickTime keeps the phase of a tick that was due at deadline. If a late tick moved its phase, the ticks of a
// worker would merge over time, and each merged tick would delay its packets by several milliseconds.
func getNextTickTime(deadline, now eventloop.Time) eventloop.Time {
	next := deadline.Add(connection.TickInterval - 2*time.Millisecond).RoundUp(tickResolution)
	return next.Add((now.Add(minTickGap).Sub(next) + connection.TickInterval).Truncate(connection.TickInterval))
}

func (e *Engine) runDueTicks() {
	for group := range slices.Chunk(e.dueTicks, tickGroupSize) {
		prefetchTicks(group, e.worker.Loop.Now())
		for _, p := range group {
			p.handleTick()
		}
	}
	clear(e.dueTicks)
	e.dueTicks = e.dueTicks[:0]
}
