package uplink

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

func TestCameraThatIsOffSendsNoFrame(t *testing.T) {
	u := newFastUplink(Config{})
	u.SetPublishing(protocol.Publishing{})
	u.loop.RunFor(200 * time.Millisecond)
	u.SendVideo(&VideoFrame{IsKeyframe: true, CaptureTime: u.loop.Now(), SharedData: filler[:500]})
	if packets := u.collectPackets(time.Second, func(rtppacket.Packet) bool { return true }); len(packets) > 0 {
		t.Fatalf("%d packets were sent while the camera is off, expected 0", len(packets))
	}
}
