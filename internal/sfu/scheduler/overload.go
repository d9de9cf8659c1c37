package scheduler

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// minLag is the least lag that counts. A worker with spare CPU answers a probe within a few milliseconds.
	minLag = 20 * time.Millisecond
	// maxLag bounds the spacing of paced work, so that it ends even on a node that never catches up.
	maxLag = 250 * time.Millisecond
	// overloadMemory is how long after a backlog the clients' requests for a rejoin may be due to it.
	overloadMemory = 4 * time.Second
)

type overloadState struct {
	// lag is the longer of the latest probe's delay and the workers' backlogs.
	lag     time.Duration
	endTime eventloop.Time
}

func (p *Pool) updateOverload() {
	var backlog time.Duration
	for index := range p.replies {
		backlog = max(backlog, p.replies[index].Backlog)
	}
	p.overload.lag = max(backlog, p.config.GetRunningTime().Sub(p.probeRunningTime))
	if backlog >= minLag {
		p.overload.endTime = p.config.Loop.Now().Add(overloadMemory)
	}
}

// getOverloadSpacing returns the least time between two session starts or ICE restarts, or 0 if no worker is behind.
// That work shares the workers' cores, so it yields to the running calls.
func (p *Pool) getOverloadSpacing() time.Duration {
	if p.overload.lag < minLag {
		return 0
	}
	return min(p.overload.lag, maxLag) / time.Duration(len(p.replies))
}

// IsOverloaded reports whether packets have recently waited for a worker.
func (p *Pool) IsOverloaded() bool { return p.config.Loop.Now() < p.overload.endTime }
