package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
)

const (
	// Ticks are due at multiples of tickResolution, so that several run together and their cache misses overlap.
	tickResolution = 5 * time.Millisecond
	// The state of more than tickGroupSize participants would not fit the cache.
	tickGroupSize = 8
)

// queueTick runs the participant's tick after the other timers that are due.
func (p *Participant) queueTick() {
	e := p.engine
	now := e.worker.Loop.Now()
	p.timer.SetAt(now.Add(connection.TickInterval - 2*time.Millisecond).RoundUp(tickResolution))
	e.dueTicks = append(e.dueTicks, p)
	e.tickTimer.SetNoLaterThan(now)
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
