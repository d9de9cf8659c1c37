package downlink

import "testing"

func TestLateRetransmissionIsKeptBehindManyNewerPackets(t *testing.T) {
	const lost, count = 1000, 4 * minPacketCapacity
	var buffer packetBuffer
	header := payloadHeader{isFrameStart: true, isFrameEnd: true}
	for sequence := int64(lost + 1); sequence <= lost+count; sequence++ {
		buffer.insertPacket(sequence, &header, []byte{1}, 0)
		buffer.assembleFrame(buffer.findFrameEnd(sequence), &frame{})
	}
	if isNew, _ := buffer.insertPacket(lost, &header, []byte{1}, 0); !isNew {
		t.Error("the retransmission was discarded")
	}
	if isNew, _ := buffer.insertPacket(lost+1, &header, []byte{1}, 0); isNew {
		t.Error("a duplicate was taken for a new packet")
	}
}
