package ingest

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestRetransmittedFramePrecedesTakeoverIfSenderReachesNewOwnerLate(t *testing.T) {
	const firstTimestamp, frameTicks = 900_000, 9000
	for _, senderDelay := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		loop := eventloop.New(1)
		u := &Uplink{engine: &Engine{Loop: loop, Counters: new(Counters)}, takeoverTime: loop.Now()}
		loop.RunFor(senderDelay)
		u.HandlePacket((&rtppacket.Header{SSRC: 1}).Append(nil), true)
		stream := newVideoStream(u, new(Track), 0, 2)
		stream.recordFirstPacket(loop.Now(), stream.Clock.handlePacket(loop.Now(), firstTimestamp))
		for offset, expected := range map[int64]bool{-frameTicks: true, 0: false} {
			if actual := stream.precedesTakeover(stream.firstTimestamp + offset); actual != expected {
				t.Errorf("senderDelay %s, timestamp offset %d: expected precedesTakeover %t, actual %t",
					senderDelay, offset, expected, actual)
			}
		}
	}
}
