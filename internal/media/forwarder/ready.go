package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// readyList collects the receivers that must send at the present instant, so that their cache misses overlap.
type readyList struct {
	receivers []*Participant
	timer     *eventloop.Timer
}

// add must be followed by sendPackets within the same event.
func (l *readyList) add(p *Participant) { l.receivers = append(l.receivers, p) }

// addAndSchedule sends after the other timers that are due.
func (l *readyList) addAndSchedule(p *Participant) {
	l.add(p)
	if !l.timer.IsSet() {
		l.timer.SetAfter(0)
	}
}

func (l *readyList) sendPackets() {
	for receivers := range slices.Chunk(l.receivers, prefetchGroupSize) {
		prefetchSends(receivers, nil)
		for _, p := range receivers {
			p.downlink.sendPackets()
		}
	}
	clear(l.receivers)
	l.receivers = l.receivers[:0]
}
