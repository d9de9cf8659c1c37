package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A burst is work for more than backlogThreshold members at once. Fewer cannot delay the node's replies.
	backlogThreshold = 16
	// recoveryPeriod is how long the work of a takeover, or of a burst of new sessions, may last.
	recoveryPeriod = 3 * time.Second
	// steadyStartSpacing is the spacing of new sessions, on one worker, that is not a burst. A longer
	// one gives the longer takeover timeout to the nodes of an ordinary surge.
	steadyStartSpacing = 16 * time.Millisecond
)

// startMeter notices a burst of new sessions, as when the clients of many rooms rejoin.
type startMeter struct {
	// budgetTime is when the sessions so far would have started at steadyStartSpacing.
	budgetTime, burstEndTime eventloop.Time
}

func (n *Node) recordSessionStart() {
	meter, now := &n.startMeter, n.loop.Now()
	spacing := steadyStartSpacing / time.Duration(n.config.Workers.GetCount())
	if meter.budgetTime = max(meter.budgetTime, now).Add(spacing); meter.budgetTime.Sub(now) > backlogThreshold*spacing {
		meter.burstEndTime = now.Add(recoveryPeriod)
	}
}

func (n *Node) hasRecentTakeover() bool { return n.loop.Now().Sub(n.takeoverTime) < recoveryPeriod }

// isSaturated reports whether the node's sessions may be what keeps delaying its control loop or a worker.
func (n *Node) isSaturated() bool {
	return n.participantCount > backlogThreshold && n.monitor.HasRepeatedStalls()
}

// isRecovering reports whether a burst may delay the node's replies, so that its standbys must use the longer timeout.
// That includes a takeover that it is preparing: afterwards the report would wait behind the work that it announces.
func (n *Node) isRecovering() bool {
	return len(n.restarts.sessions) > backlogThreshold || n.hasRecentTakeover() && n.inheritedCount > backlogThreshold ||
		n.loop.Now() < n.startMeter.burstEndTime ||
		slices.ContainsFunc(n.ownerWatches.ListValues(), func(w *ownerWatch) bool {
			return w.reservedCount > backlogThreshold && w.peer.IsDown(suspicionTimeout/2)
		})
}
