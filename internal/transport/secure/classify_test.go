package secure

import "testing"

func TestClassifyPacket(t *testing.T) {
	for _, testCase := range []struct {
		first, second byte
		size          int
		expected      PacketKind
	}{
		{0x00, 0x01, 20, PacketSTUN}, {22, 0xFE, 13, PacketDTLS}, {0x90, 111, 12, PacketRTP}, {0x90, 0x80 | 96, 12, PacketRTP},
		{0x81, 205, 12, PacketRTCP}, {0x40, 0, 12, PacketUnknown}, {0x80, 96, 11, PacketUnknown},
	} {
		packet := make([]byte, testCase.size)
		packet[0], packet[1] = testCase.first, testCase.second
		if actual := ClassifyPacket(packet); actual != testCase.expected {
			t.Errorf("ClassifyPacket(% x): expected %d, actual %d", packet, testCase.expected, actual)
		}
	}
}
