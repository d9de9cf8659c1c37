package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// replayWindowLength is the most base-layer frames that a replay sends from its oldest unacknowledged one. It is under
// half the range of VP8's 8-bit TL0PICIDX. A receiver that gets two frames further apart in succession unwraps that
// index in the wrong direction, and then decodes frames against the wrong reference.
const replayWindowLength = 100

// replayWindow is a sliding window over the replay of a cached chain that is longer than replayWindowLength.
type replayWindow struct {
	// pending holds the base-layer packets that transport feedback has not acknowledged, oldest first.
	pending []replayedPacket
	// frameCount is the number of base-layer frames that were sent in full.
	frameCount int
	// advanceTime is when the oldest pending packet was last acknowledged.
	advanceTime eventloop.Time
	// isReplaying lasts until the stream's queue is empty, so it covers the live frames that waited behind the chain.
	isReplaying bool
}

type replayedPacket struct {
	frameIndex        int
	transportSequence uint16
}

func (w *replayWindow) isFull() bool {
	return len(w.pending) > 0 && w.frameCount-w.pending[0].frameIndex >= replayWindowLength
}

// addPacket records the first transmission of a packet of f, which ends the frame if isLast.
func (w *replayWindow) addPacket(f *ingest.Frame, transportSequence uint16, isLast bool) {
	if f.Temporal > 0 {
		return
	}
	if w.isReplaying {
		w.pending = append(w.pending, replayedPacket{w.frameCount, transportSequence})
	}
	if isLast {
		w.frameCount++
	}
}

// handleDelivery takes the acknowledgement of any copy of the packet that was first sent as transportSequence.
func (w *replayWindow) handleDelivery(now eventloop.Time, transportSequence uint16) {
	index := slices.IndexFunc(w.pending, func(p replayedPacket) bool { return p.transportSequence == transportSequence })
	if index == 0 {
		w.advanceTime = now
	}
	if index >= 0 {
		w.pending = slices.Delete(w.pending, index, index+1)
	}
}
