package client

import (
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// maxTimestampError is how far a step of the RTP timestamps can differ from that of the capture times and still be
// passed on. It exceeds the corrections of capture times, so that a stream's timestamps keep their exact steps.
const maxTimestampError = 200 * time.Millisecond

// slotTimeline keeps the timestamps of one receive slot continuous, although each node starts its own anywhere.
type slotTimeline struct {
	offset uint32
	// captureTime and timestamp are those of the latest frame. captureTime is 0 before the first.
	captureTime Time
	timestamp   uint32
}

// mapTimestamp returns the continuous timestamp of a frame. clockRate is in hertz.
func (t *slotTimeline) mapTimestamp(timestamp uint32, captureTime Time, clockRate int64) uint32 {
	if t.captureTime != 0 {
		expected := t.timestamp + uint32(rtppacket.ConvertToTicks(captureTime.Sub(t.captureTime), clockRate))
		if rtppacket.ConvertToDuration(int64(int32(timestamp+t.offset-expected)), clockRate).Abs() > maxTimestampError {
			t.offset = expected - timestamp
		}
	}
	t.captureTime, t.timestamp = captureTime, timestamp+t.offset
	return t.timestamp
}
