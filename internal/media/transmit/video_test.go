package transmit

import (
	"testing"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestPadToSegmentEqualizesPacketsOfOneInstant(t *testing.T) {
	link := Link{client: &connection.State{Worker: &connection.Worker{}}}
	for _, step := range []struct {
		now                   eventloop.Time
		payloadSize, expected int
	}{{1, 1000, 1000}, {1, 999, 1000}, {1, 745, 1000}, {1, 744, 744}, {1, 800, 800}, {2, 799, 799}} {
		header := new(rtppacket.Header).Append(nil)
		payload := link.padToSegment(step.now, header, make([]byte, step.payloadSize))
		var packet rtppacket.Packet
		if err := packet.Parse(append(header, payload...)); err != nil || len(payload) != step.expected || len(packet.Payload) != step.payloadSize {
			t.Errorf("%+v: padded size %d, parsed size %d, error %v", step, len(payload), len(packet.Payload), err)
		}
	}
}
