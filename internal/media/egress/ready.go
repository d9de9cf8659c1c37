package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// readyList collects the receivers that must send at the present instant, so that their cache misses overlap.
type readyList struct {
	receivers []*Receiver
	timer     *eventloop.Timer
}

// add makes r send at the latest after the loop's present input and the other timers that are due.
func (l *readyList) add(r *Receiver) {
	if r.downlink.isReady {
		return
	}
	r.downlink.isReady, l.receivers = true, append(l.receivers, r)
	if !l.timer.IsSet() {
		l.timer.SetAfter(0)
	}
}

// sendFullGroup sends once a longer list would overlap no more cache misses.
func (l *readyList) sendFullGroup() {
	if len(l.receivers) >= prefetchGroupSize {
		l.sendPackets()
	}
}

func (l *readyList) sendPackets() {
	for receivers := range slices.Chunk(l.receivers, prefetchGroupSize) {
		prefetchSends(receivers, nil)
		for _, r := range receivers {
			if r.downlink.isReady {
				r.downlink.sendPackets()
			}
		}
	}
	clear(l.receivers)
	l.receivers = l.receivers[:0]
}
