package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// journal/fallback-parity.md has the effect of each of these.
const (
	// parityWindowTime is how long a frame stays covered. A longer window keeps the frames that a full queue
	// has dropped, and no frame can be restored until all of those are.
	parityWindowTime = 200 * time.Millisecond
	// Each frame earns minParityShare of a parity packet, and parityLossFactor times the loss rate more.
	minParityShare   = 0.1
	parityLossFactor = 1.5
	// A parity packet follows the frame that has earned it by paritySpacing, and any frame within maxParityWait.
	paritySpacing = 8 * time.Millisecond
	maxParityWait = 60 * time.Millisecond
	// Behind maxParityQueue, parity waits so that the queue drains sooner.
	maxParityQueue = 90 * time.Millisecond
)

// parityWindow holds the fallback frames that the next parity packet covers.
type parityWindow struct {
	// sequences are the transport sequence numbers of the frames' first transmissions.
	sequences []uint16
	// credit is the number of parity packets that are earned and not sent.
	credit float64
	// dueTime is that of the next parity packet, or 0 if every frame has been covered.
	dueTime eventloop.Time
	encoder parity.Encoder
}

func (w *parityWindow) isDue(now eventloop.Time) bool { return w.dueTime != 0 && w.dueTime <= now }

// getDeadline returns the time after start at which a parity packet is due.
func (w *parityWindow) getDeadline(start eventloop.Time) eventloop.Time {
	if w.dueTime > start {
		return w.dueTime
	}
	return eventloop.Never
}

// findRestorableFrame returns the frame of a video packet if the client may lack it, and can restore it from parity.
func (d *downlink) findRestorableFrame(now eventloop.Time, record *transmit.Record) *frames.Frame {
	if record == nil || int(record.Slot) < d.receiver.Config.VideoSlots || record.Temporal > 0 || record.IsKey ||
		record.Timestamp&profile.HiddenTimestampBit != 0 {
		return nil
	}
	f := d.getUsefulFrame(now, record)
	if f == nil || f.GetPacketCount(record.Cut) > 1 || len(f.Data) > parity.MaxFrameSize {
		return nil
	}
	return f
}

// planParity takes a video packet that was just sent for the first time, on a lossy link.
func (d *downlink) planParity(now eventloop.Time, transportSequence uint16) {
	r, w := d.receiver, &d.parity
	if !r.view.acceptsParity || r.GetShedding().SavesPackets ||
		d.findRestorableFrame(now, d.FindPacket(transportSequence)) == nil {
		return
	}
	if len(w.sequences) == parity.MaxFrameCount {
		w.sequences = slices.Delete(w.sequences, 0, 1)
	}
	w.sequences = append(w.sequences, transportSequence)
	w.credit = min(w.credit+minParityShare+parityLossFactor*d.Estimator.GetLossRate(), 2)
	w.dueTime = cmp.Or(w.dueTime, now.Add(maxParityWait))
	if w.credit >= 1 {
		w.dueTime = min(w.dueTime, now.Add(paritySpacing))
	}
}

// pollParity sends the due parity packet if it may leave, and returns when to call it again.
func (d *downlink) pollParity(now eventloop.Time) eventloop.Time {
	if sendTime := max(d.getSendTime(now, true), now.Add(d.GetBacklog(now)-maxParityQueue)); sendTime > now {
		return sendTime
	}
	r, w := d.receiver, &d.parity
	w.credit, w.dueTime = max(w.credit-1, 0), 0
	// No budget covers parity, so on a slow link it would starve a screen, which has no fallback stream.
	if covered := d.collectParityFrames(now); len(covered) > 0 && !r.view.isScreenDelayed(now) {
		d.SendParity(now, &w.encoder, covered)
	}
	return now
}

// collectParityFrames advances the window, and returns its frames in the engine's scratch space.
func (d *downlink) collectParityFrames(now eventloop.Time) []parity.Frame {
	engine := d.receiver.engine
	engine.parityFrames = engine.parityFrames[:0]
	d.parity.sequences = slices.DeleteFunc(d.parity.sequences, func(sequence uint16) bool {
		record := d.FindPacket(sequence)
		f := d.findRestorableFrame(now, record)
		if f == nil || now.Sub(record.SendTime) > parityWindowTime {
			return true
		}
		prefetch.Slice(f.Data)
		engine.parityFrames = append(engine.parityFrames, parity.Frame{
			ID: parity.NewFrameID(int(record.Slot), record.Timestamp), Timestamp: record.Timestamp, Data: f.Data,
			Sequence: record.Sequence, PictureID: record.Numbering.PictureID, TL0Index: record.Numbering.Tl0Index,
		})
		return false
	})
	return engine.parityFrames
}

// isScreenDelayed reports whether a screen's frame has waited for the link for over maxScreenWait.
// A replay is exempt, since it uses only the bitrate that other packets leave.
func (v *view) isScreenDelayed(now eventloop.Time) bool {
	const maxScreenWait = 100 * time.Millisecond
	return slices.ContainsFunc(v.pending, func(t *tile) bool {
		return len(t.queue) > 0 && !t.queue[0].isCached && now.Sub(t.queue[0].queueTime) > maxScreenWait && t.track.IsScreen()
	})
}
