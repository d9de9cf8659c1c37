package checker

import (
	"testing"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestTransportSequenceGapsAreCountedAcrossTheWrap(t *testing.T) {
	for name, test := range map[string]struct {
		sequences     []uint16
		expectedCount int
	}{
		"no gap":      {[]uint16{65534, 65535, 0, 1}, 0},
		"gap":         {[]uint16{65534, 2, 3}, 3},
		"late packet": {[]uint16{65534, 0, 65535, 1}, 1},
	} {
		node := newTestNode(t, secure.ProfileAESGCM)
		sendPacket := func() {
			node.send(node.encryptRTP(rtp.Header{SSRC: testEpoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeOpus}, nil))
		}
		for node.transportSequence != test.sequences[0] {
			sendPacket()
		}
		for _, sequence := range test.sequences {
			node.transportSequence = sequence
			sendPacket()
		}
		if actual := node.recorder.record.UnobservedPackets; actual != test.expectedCount {
			t.Errorf("%s: expected %d unobserved packets, actual %d", name, test.expectedCount, actual)
		}
	}
}
