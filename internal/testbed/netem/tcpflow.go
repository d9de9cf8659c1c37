package netem

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// tcpFlow is a bulk transfer with NewReno congestion control that shares a
// Link's bottleneck and loss rate. Its acknowledgements return without queueing.
type tcpFlow struct {
	link  *Link
	loss  lossModel
	timer *eventloop.Timer
	// window and slowStartThreshold are in segments.
	window, slowStartThreshold float64
	inFlight                   fifo[segment]
	lastOutcome                time.Duration
	// recoverySegments counts the segments that were in flight at the last
	// window reduction; their loss does not reduce it again.
	recoverySegments int
}

// segment is a sent packet and the time at which the sender learns its outcome.
type segment struct {
	outcomeAt time.Duration
	isLost    bool
}

func newTCPFlow(link *Link) *tcpFlow {
	const initialWindow, initialThreshold = 10, 1 << 16
	flow := &tcpFlow{link: link, loss: link.loss, window: initialWindow, slowStartThreshold: initialThreshold}
	flow.timer = link.config.Loop.NewTimer(flow.handleOutcomes)
	flow.timer.SetAt(link.config.Start.Add(link.config.Link.TCPFlow.Start))
	return flow
}

func (f *tcpFlow) handleOutcomes() {
	now, config := f.link.getElapsed(), &f.link.config
	if now >= config.Link.TCPFlow.End {
		return
	}
	for f.inFlight.length > 0 && f.inFlight.getFront().outcomeAt <= now {
		f.updateWindow(f.inFlight.popFront().isLost)
	}
	roundTrip := max(2*config.Link.Delay, time.Millisecond)
	for f.inFlight.length < int(f.window) {
		departure, isAdmitted := f.link.bottleneck.admitPacket(now, fullPacketSize)
		f.lastOutcome = max(f.lastOutcome, max(now, departure)+roundTrip)
		f.inFlight.pushBack(segment{f.lastOutcome, !isAdmitted || f.loss.drawLoss(config.Random)})
	}
	f.timer.SetAt(config.Start.Add(f.inFlight.getFront().outcomeAt))
}

func (f *tcpFlow) updateWindow(isLost bool) {
	switch {
	case f.recoverySegments > 0:
		f.recoverySegments--
	case isLost:
		f.window = max(2, f.window/2)
		f.slowStartThreshold, f.recoverySegments = f.window, f.inFlight.length
	case f.window < f.slowStartThreshold:
		f.window++
	default:
		f.window += 1 / f.window
	}
}
