package forwarder_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// Two owners that start from one replica use the same transport sequence numbers. The second then gets reports with
// the arrival times of the first one's packets, after which its own seem to have queued.
func TestVideoContinuesAfterFeedbackWithTooEarlyArrivalTimes(t *testing.T) {
	// The reference time is a 24-bit count of 64 ms units.
	const referenceTimeOffset, referenceTimeStep = 4, 16
	sender, receiver := startSteeredCall(t, goodLink, 180)
	sender.call.loop.RunFor(2 * time.Second)
	receiver.up = sender.call.newLink(goodLink, receiver.participant.HandleRTP, func(compound []byte) {
		for remaining := compound; len(remaining) > 0; {
			packet, rest, err := rtppacket.ParseRTCP(remaining)
			if err != nil {
				t.Fatal(err)
			}
			if packet.Kind == rtppacket.KindTransportFeedback {
				field := packet.Body[referenceTimeOffset:]
				binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+referenceTimeStep<<8)
			}
			remaining = rest
		}
		receiver.participant.HandleRTCP(compound)
	})
	sender.call.loop.RunFor(500 * time.Millisecond)
	if pictureCount := len(receiver.collectPictures(2 * time.Second)); pictureCount < 55 {
		t.Errorf("pictures in 2 s after a step of 1,024 ms: expected at least 55, actual %d", pictureCount)
	}
}
