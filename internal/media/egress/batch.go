package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxBatchDelay is just over one audio frame, so that audio normally ends a
	// batch. A longer delay saves more CPU and adds half of itself to the video delay.
	maxBatchDelay = 24 * time.Millisecond
	// maxBatchedAge excludes frames that the uplink has already delayed.
	maxBatchedAge = 70 * time.Millisecond
	// maxBufferedAge replaces it in a tile with a fallback stream, whose playout delay hides the wait.
	maxBufferedAge = 150 * time.Millisecond
	// BatchHeadroom is the ratio of estimate to demand, and of the node's egress
	// limit to its demand, from which bursts and padding displace no media.
	BatchHeadroom = 1.3
)

// frameBatch holds back the frames of a receiver whose link is clean and has
// capacity to spare. They leave together, largest packets first and padded to
// equal sizes, followed by the next audio packet. The kernel takes such a run as
// one segmented datagram, which costs little more than a single packet.
// journal/media-cost.md has the gain, and the price in delay and padding.
type frameBatch struct {
	// isEnabled follows the state of the link.
	isEnabled bool
	// isHolding means that the queued frames wait for the room's next audio frame or batchTimer.
	isHolding bool
}

func (d *downlink) updateBatching() {
	r := d.receiver
	d.batch.isEnabled = r.GetShedding().SavesPackets || r.engine.HasSpareEgress && !d.IsLossy() && d.Estimate >= d.Demand.Scale(BatchHeadroom)
}

// handleQueuedFrame holds the frame that a tile has just accepted, or makes the receiver ready to send it.
func (d *downlink) handleQueuedFrame(now eventloop.Time, t *tile, f *frames.Frame) {
	sender := t.track.Sender
	isUrgent := f.IsKey || now.Sub(f.CaptureTime) > maxBatchedAge || sender == nil || sender.IsLossy()
	if t.getSharp().fallback != nil {
		isUrgent = f.IsKey || now.Sub(f.CaptureTime) > maxBufferedAge
	}
	// A backlog makes every frame old, and sending each at once would add to it.
	isUrgent = isUrgent && (f.IsKey || !d.receiver.GetShedding().SavesPackets)
	isOnlyFrame := d.receiver.view.queuedBytes == len(f.Data)
	switch batch := &d.batch; {
	case !batch.isEnabled || isUrgent || !batch.isHolding && !isOnlyFrame:
		batch.isHolding = false
		d.receiver.engine.ready.add(d.receiver)
	case !batch.isHolding:
		batch.isHolding = true
		if timer := &d.receiver.room.batchTimer; !timer.IsSet() {
			timer.SetAfter(maxBatchDelay)
		}
	}
}

func (r *Room) flushBatches() {
	for receivers := range slices.Chunk(r.receivers, prefetchGroupSize) {
		prefetchSends(receivers, nil)
		for _, receiver := range receivers {
			receiver.downlink.flushBatch()
		}
	}
}

// flushBatch sends the held frames, if any.
func (d *downlink) flushBatch() {
	if d.batch.isHolding {
		d.batch.isHolding = false
		d.chooseCuts()
		d.sendPackets()
	}
}

// chooseCuts gives a frame one more packet if its packets would otherwise be
// too large for the smallest ones to be padded to. A packet costs far less than a datagram.
func (d *downlink) chooseCuts() {
	tiles, smallestSize := d.receiver.view.pending, frames.MaxPayloadSize
	for _, t := range tiles {
		if f := t.getUnstartedFrame(); f != nil {
			smallestSize = min(smallestSize, len(f.GetPayload(frames.CutFewest, 0)))
		}
	}
	for _, t := range tiles {
		f := t.getUnstartedFrame()
		if f == nil || !f.IsCutFreely || len(f.GetPayload(frames.CutFewest, 0)) <= smallestSize+transmit.MaxPaddingSize {
			continue
		}
		if size := len(f.GetPayload(frames.CutFiner, 0)); max(size-smallestSize, smallestSize-size) <= transmit.MaxPaddingSize {
			t.queue[0].cut = frames.CutFiner
		}
	}
}

// getUnstartedFrame returns the first queued frame, or nil if there is none or some of it has left.
func (t *tile) getUnstartedFrame() *frames.Frame {
	if len(t.queue) == 0 || t.packetIndex > 0 {
		return nil
	}
	return t.queue[0].GetFrame()
}

// readyList collects the receivers that must send at the present instant, so that their cache misses overlap.
type readyList struct {
	receivers []*Receiver
	timer     *eventloop.Timer
}

// add must be followed by SendPackets within the same event.
func (l *readyList) add(r *Receiver) { l.receivers = append(l.receivers, r) }

// addAndSchedule sends after the other timers that are due.
func (l *readyList) addAndSchedule(r *Receiver) {
	l.add(r)
	if !l.timer.IsSet() {
		l.timer.SetAfter(0)
	}
}

func (l *readyList) sendPackets() {
	for receivers := range slices.Chunk(l.receivers, prefetchGroupSize) {
		prefetchSends(receivers, nil)
		for _, r := range receivers {
			r.downlink.sendPackets()
		}
	}
	clear(l.receivers)
	l.receivers = l.receivers[:0]
}
