package forwarder_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

func TestKeyframesNameTheirMemberAndMarkAScreen(t *testing.T) {
	call := newTestCall(t)
	camera, _ := call.addPresenter()
	call.loop.RunFor(2 * time.Second)
	for expectedCSRC, receiver := range map[uint32]*testClient{
		0:          call.addReceiver(camera.testClient, 180, goodLink, allCapabilities),
		0xffffffff: call.addScreenReceiver(camera, goodLink),
	} {
		actual := map[[2]uint32]bool{}
		receiver.dropsDownlink = func(data []byte) bool {
			var packet rtppacket.Packet
			if packet.Parse(data) == nil && packet.HasCSRC && packet.PayloadType == profile.PayloadTypeVP8 {
				actual[[2]uint32{packet.CSRC, packet.SecondCSRC}] = true
			}
			return false
		}
		call.loop.RunFor(3 * time.Second)
		receiver.receiver.RequestKeyframes()
		call.loop.RunFor(3 * time.Second)
		if expected := [2]uint32{uint32(camera.id), expectedCSRC}; !maps.Equal(actual, map[[2]uint32]bool{expected: true}) {
			t.Errorf("CSRCs are %x, expected only %x", slices.Collect(maps.Keys(actual)), expected)
		}
		if actual := receiver.slots.MarksScreens; actual != (expectedCSRC != 0) {
			t.Errorf("Slots.MarksScreens is %t for a tile with the second CSRC %x", actual, expectedCSRC)
		}
	}
}
